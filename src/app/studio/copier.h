#pragma once

#include <atomic>
#include <thread>

#include "app/studio/shelves.h"
#include "base/core/time.h"

namespace convoy::studio {

// Keeps the lectures' copies up to date, one at a time, on a thread of its own. Studios make no
// claims: each picks at random, and of two that copy one lecture the first is kept.
class Copier {
 public:
  Copier(const media::Storage& storage, Shelves& shelves, std::uint32_t memory_mib);

  std::uint64_t failures() const { return failures_; }

 private:
  void work(const std::stop_token& stop);
  std::shared_ptr<const media::Lecture> pick();
  void copy(const media::Lecture& lecture, const std::stop_token& stop);

  const media::Storage& storage_;
  Shelves& shelves_;
  const std::uint32_t memory_mib_;
  std::map<std::pair<LectureId, EditionNumber>, Time> failed_at_;
  std::atomic<std::uint64_t> failures_ = 0;
  std::jthread thread_;
};

}  // namespace convoy::studio
