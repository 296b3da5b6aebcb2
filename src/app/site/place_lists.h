#pragma once

#include <unordered_map>

#include "adapters/media/disk_library.h"
#include "adapters/net/http.h"
#include "base/core/grant.h"
#include "protocol/positions/position_store.h"

namespace convoy {

// Tells a course's page how far its student is in each lecture. Each is a read of the store, which
// starts and saves need more, so past the edge's allowance or the student's it answers 429. For the
// loop's thread.
class PlaceLists {
 public:
  static constexpr std::size_t kReadsASecond = 1000;

  PlaceLists(const media::DiskLibrary& library, PositionStore& store)
      : library_(library), store_(store) {}

  void answer(Time now, const Grant& grant, net::HttpFields query, const net::HttpReply& reply);

 private:
  bool charge_student(Time now, const StudentId& student, std::size_t lectures);

  const media::DiskLibrary& library_;
  PositionStore& store_;
  Time spent_until_ = Time::min();
  std::unordered_map<StudentId, Time> students_spent_until_;
  Time next_sweep_ = Time::min();
};

}  // namespace convoy
