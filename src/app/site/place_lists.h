#pragma once

#include <unordered_map>

#include "adapters/media/disk_library.h"
#include "adapters/net/http.h"
#include "base/core/grant.h"
#include "protocol/positions/position_store.h"

namespace convoy {

// Tells a course's page how far its student is in each lecture, and takes the saves of a page that
// has no WebSocket. Each is a request to the store, which those who have one need more, so past the
// edge's allowance or the student's it answers 429. For the loop's thread.
class PlaceLists {
 public:
  static constexpr std::size_t kReadsASecond = 1000;

  PlaceLists(const media::DiskLibrary& library, PositionStore& store)
      : library_(library), store_(store) {}

  void answer(Time now, const Grant& grant, net::HttpFields query, const net::HttpReply& reply);
  void save(Time now, const Grant& grant, LectureId lecture, const net::HttpRequest& request,
            const net::HttpReply& reply);

 private:
  bool charge_student(Time now, const StudentId& student, std::size_t lectures);
  void keep_watched(Time now, const PositionKey& key, const PositionRecord& record,
                    const LectureCut& cut);

  const media::DiskLibrary& library_;
  PositionStore& store_;
  Time spent_until_ = Time::min();
  Time saves_spent_until_ = Time::min();
  std::unordered_map<StudentId, Time> students_spent_until_;
  Time next_sweep_ = Time::min();
};

}  // namespace convoy
