#pragma once

#include <condition_variable>
#include <thread>

#include "adapters/ingest/crew.h"
#include "adapters/uploads/uploads.h"
#include "app/studio/shelves.h"
#include "app/studio/workshop.h"
#include "base/core/time.h"

namespace convoy::studio {

// Makes lectures of the library's uploads, on threads of its own. Studios share the work by claims,
// and take over one whose beat has stood still. That only saves work: two that convert the same
// upload publish under the same id, which the library gives to the first. A studio with no upload
// of its own makes pieces for another.
class Converter {
 public:
  Converter(const std::string& studio, const Config::Studio& settings,
            const media::Storage& storage, const uploads::Uploads& uploads, Shelves& shelves);

  // An upload may have become whole.
  void wake();

  // Whether a conversion has not run for so long that other studios take it over.
  bool hangs() const { return hanging_ > 0; }
  std::uint64_t converting() const { return converting_; }
  std::uint64_t converted() const { return converted_; }
  std::uint64_t failures() const { return failures_; }
  std::uint64_t pieces_made() const { return pieces_made_; }

 private:
  using Upload = uploads::Upload;
  struct Seen {
    std::uint64_t beat = 0;
    std::chrono::steady_clock::time_point since;
  };

  struct Failure {
    // An upload fails for its file's fault, or after a few that are unclear, and never for a
    // studio's.
    enum class Fault : std::uint8_t { kFile, kUnclear, kStudio };
    Fault fault;
    std::string problem;
  };
  // After a failure, an upload is left to other studios for ever longer.
  struct Pause {
    Duration length{};
    std::chrono::steady_clock::time_point end;
  };

  void work(const std::stop_token& stop);
  std::optional<Upload> claim_next();
  // Another studio's, which is made in pieces. It gives each only once, unless the help was broken
  // off for other work.
  std::optional<Upload> next_to_help();
  void help(const Upload& upload, const std::stop_token& stop);
  // These two require `claiming_`.
  bool is_abandoned(const Upload& upload);
  bool can_claim(const Upload& upload);
  bool has_own_work();
  void attempt(const Upload& upload, const std::stop_token& stop);
  // Renews the claim while the `worker` runs, and ends that one's work if it is lost.
  void keep_claim(const Upload& upload, clockid_t worker, const std::atomic<double>& progress,
                  std::stop_source& ended, const std::stop_token& over);
  // Whether the last attempt found no room on a disk that the library's pieces share.
  bool lacks_room_for_pieces(const std::string& problem) const;
  // Of the exception that is being handled.
  static Failure failure_of(const Upload& upload);
  void give_back(const Upload& upload, const Failure& failure);
  void delete_pieces(const Upload& upload) const;
  // Returns the hash of what it has fetched.
  std::string fetch_original(const Upload& upload, const Workshop& workshop,
                             const std::stop_token& stop) const;
  void convert(const Upload& upload, const std::stop_token& stop, std::atomic<double>& progress);
  // 0 if it has not become one.
  LectureId lecture_made_of(const Upload& upload) const;
  // Waits a while for an answer that no node can know better. Throws without one.
  Editions hear_cluster(const std::stop_token& stop) const;
  // False, and no change, if the claim has been lost.
  bool change_own(const Upload& claimed, const std::function<void(Upload&)>& edit) const;

  const std::string studio_;  // Every claim of a studio begins with this,
  const std::string run_;     // and those of this process with this.
  const std::uint32_t memory_mib_;
  const media::Crew crew_;
  const media::Storage& storage_;
  const uploads::Uploads& uploads_;
  Shelves& shelves_;
  std::mutex claiming_;
  std::map<std::string, Seen> seen_;
  std::optional<std::set<std::string>> claims_at_start_;
  std::map<std::string, Pause> pauses_;
  std::set<std::string> helped_;
  std::uint64_t claims_ = 0;
  std::mutex resting_;
  std::condition_variable_any woken_;
  bool news_ = false;
  std::atomic<std::uint64_t> converting_ = 0;
  std::atomic<std::uint64_t> hanging_ = 0;
  std::atomic<std::uint64_t> converted_ = 0;
  std::atomic<std::uint64_t> failures_ = 0;
  std::atomic<std::uint64_t> pieces_made_ = 0;
  std::vector<std::jthread> workers_;
};

}  // namespace convoy::studio
