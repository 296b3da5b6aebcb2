#pragma once

#include <stop_token>

#include "adapters/media/catalogue.h"
#include "adapters/uploads/objects.h"
#include "app/studio/kept_figures.h"

namespace convoy::studio {

// Teachers' figures and the summaries of viewings, in the library (docs/studio.md). Any number of
// threads and studios may use it, and any step may be repeated. Every method blocks, and throws on
// failure. Times are in seconds since 1970.
class ViewingArchive {
 public:
  ViewingArchive(const uploads::Objects& objects, std::uint32_t summary_days)
      : objects_(objects), summary_days_(summary_days) {}

  // Returns once it is durable. A sender's batches must come in order.
  void receive(viewings::Batch batch, std::int64_t now) const;
  // Moves what was received into the lectures' figures and the students' summaries. True if it
  // has left some for the next call. What cannot be filed waits, and it then throws at the end.
  bool file_batches(std::int64_t now, const std::stop_token& stop = {}) const;
  // Gives the figures that release 0.5.0 left to their lectures' present recordings and owners.
  void attribute_figures(const media::Catalogue& catalogue) const;

  // As far as the batches are filed.
  viewings::LectureFigures figures_of(LectureId lecture) const;
  // The same, once it has stored what the course's teachers may now see of them.
  viewings::LectureFigures disclose_figures(LectureId id, const media::Lecture& lecture,
                                            const std::string& course) const;
  // All that are stored, however old.
  std::vector<viewings::Row> rows_of(std::uint64_t student) const;
  // Their rows, and their marks in every lecture's figures. Also what edges send later about
  // connections from before now. If it throws, it has erased all that it could.
  void erase(std::uint64_t student, std::int64_t now) const;
  // The same for earlier erasures, which a restore may have undone. Later rows stay.
  void repeat(const Erasures& erased) const;
  // A bucket with versions keeps what was erased or has expired. Both of the above end with this.
  void forget_earlier_versions() const;

 private:
  Erasures erasures() const;
  void file_rows(const std::string& key, const std::vector<std::string>& more,
                 const Erasures& known) const;

  const uploads::Objects& objects_;
  const std::uint32_t summary_days_;
};

}  // namespace convoy::studio
