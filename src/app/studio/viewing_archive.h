#pragma once

#include <stop_token>

#include "adapters/uploads/objects.h"
#include "protocol/viewings/figures.h"

namespace convoy::studio {

// Teachers' figures and the summaries of viewings, in the library (docs/studio.md). Any number of
// threads and studios may use it, and any step may be repeated. Every method blocks, and throws on
// failure. Times are in seconds since 1970.
class ViewingArchive {
 public:
  ViewingArchive(const uploads::Objects& objects, std::uint32_t summary_days)
      : objects_(objects), summary_days_(summary_days) {}

  // Returns once it is durable. A sender's batches must come in order.
  void receive(const viewings::Batch& batch) const;
  // Moves what was received into the lectures' figures and the students' summaries. True if it
  // has left some for the next call.
  bool file_batches(std::int64_t now, const std::stop_token& stop = {}) const;
  void forget_expired(std::int64_t now) const;
  void forget_lectures(const media::Storage::Removed& removed) const;

  // As far as the batches are filed.
  viewings::LectureFigures figures_of(LectureId lecture) const;
  std::vector<viewings::Row> rows_of(std::uint64_t student, std::int64_t now) const;
  // Their rows, and their marks in every lecture's figures. Also what edges send later about
  // connections from before now.
  void erase(std::uint64_t student, std::int64_t now) const;

 private:
  // When each student was last erased.
  using Erasures = std::map<std::uint64_t, std::int64_t>;

  Erasures erasures() const;
  bool is_expired(std::int64_t time, std::int64_t now) const;
  void file_rows(const std::map<std::string, std::vector<std::string>>& by_key,
                 const Erasures& known) const;
  void scrub(std::uint64_t student, std::int64_t time) const;

  const uploads::Objects& objects_;
  const std::uint32_t summary_days_;
};

}  // namespace convoy::studio
