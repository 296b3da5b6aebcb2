#pragma once

#include <atomic>
#include <mutex>

#include "adapters/media/read_ahead.h"
#include "adapters/media/storage.h"
#include "adapters/media/threads.h"

namespace convoy::media {

// Counts failed reads, and logs few enough of them that a crowd on a damaged lecture is harmless.
class Failures {
 public:
  void report(LectureId lecture, std::string_view problem);
  // Asks the storage first: the files of a lecture that was just removed or replaced are no damage.
  void report_if_current(const Storage& storage, const Lecture& lecture, std::string_view problem);
  std::uint64_t count() const { return count_; }

  // A store that gives no frames says nothing of any lecture.
  void report_outage(const std::string& problem);
  // The latest, if it is recent.
  std::optional<std::string> outage() const;

 private:
  std::atomic<std::uint64_t> count_ = 0;
  mutable std::mutex mutex_;
  std::map<LectureId, std::chrono::steady_clock::time_point> reported_;
  std::string outage_;
  std::chrono::steady_clock::time_point outage_until_;
};

// Reads a storage that is a disk. It keeps a thread free, so files that hang hold up no others.
class DiskSource : public BlockSource {
 public:
  DiskSource(const Storage& storage, Failures& failures);
  void read(Place place, std::optional<Duration> delay, std::weak_ptr<void> wanter,
            Done done) override;

 private:
  struct Reading {
    int threads = 0;
    std::chrono::steady_clock::time_point since;  // None has finished since then.
  };

  Block read_now(const Place& place);
  bool take_turn(LectureId lecture);
  void end_turn(LectureId lecture);

  const Storage& storage_;
  Failures& failures_;
  std::mutex mutex_;
  std::map<LectureId, Reading> reading_;
  std::size_t free_threads_;
  Threads threads_;
};

}  // namespace convoy::media
