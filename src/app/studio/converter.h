#pragma once

#include <condition_variable>
#include <thread>

#include "adapters/uploads/uploads.h"
#include "app/studio/shelves.h"

namespace convoy::studio {

// Makes lectures of the library's uploads, on threads of its own. Studios share the work by claims,
// and take over one whose beat has stood still. That only saves work: two that convert the same
// upload publish under the same id, which the library gives to the first.
class Converter {
 public:
  Converter(const std::string& studio, const Config::Studio& settings,
            const media::Storage& storage, const uploads::Uploads& uploads, Shelves& shelves);

  // An upload may have become whole.
  void wake();

  std::uint64_t converting() const { return converting_; }
  std::uint64_t converted() const { return converted_; }
  std::uint64_t failures() const { return failures_; }

 private:
  using Upload = uploads::Upload;
  struct Seen {
    std::uint64_t beat = 0;
    std::chrono::steady_clock::time_point since;
  };

  void work(const std::stop_token& stop);
  std::optional<Upload> claim_next();
  bool is_abandoned(const Upload& upload);
  // False after a failure that may be this machine's.
  bool attempt(const Upload& upload, const std::stop_token& stop);
  void convert(const Upload& upload, const std::stop_token& stop, std::atomic<double>& progress);
  // 0 if it has not become one.
  LectureId lecture_made_of(const Upload& upload) const;
  bool is_published(LectureId id) const;
  // False, and no change, if the claim has been lost.
  bool change_own(const Upload& claimed, const std::function<void(Upload&)>& edit) const;

  const std::string studio_;  // Every claim of a studio begins with this,
  const std::string run_;     // and those of this process with this.
  const std::uint32_t memory_mib_;
  const media::Storage& storage_;
  const uploads::Uploads& uploads_;
  Shelves& shelves_;
  std::mutex claiming_;
  std::map<std::string, Seen> seen_;
  std::uint64_t claims_ = 0;
  std::mutex resting_;
  std::condition_variable_any woken_;
  bool news_ = false;
  std::atomic<std::uint64_t> converting_ = 0;
  std::atomic<std::uint64_t> converted_ = 0;
  std::atomic<std::uint64_t> failures_ = 0;
  std::vector<std::jthread> workers_;
};

}  // namespace convoy::studio
