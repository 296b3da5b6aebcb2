#include "app/studio/viewing_desk.h"

#include <spdlog/spdlog.h>

#include "app/studio/disk_room.h"
#include "app/studio/rest.h"
#include "base/core/clock.h"

namespace convoy::studio {
namespace {

constexpr Duration kLongestRest = 5min;
// Filing many batches takes no more writes than filing one, so a busy studio does it less often.
constexpr int kRestForEachOfWork = 9;

}  // namespace

ViewingDesk::ViewingDesk(const media::Storage& storage, const uploads::Objects& objects,
                         Shelves& shelves, std::uint32_t summary_days)
    : storage_(storage),
      shelves_(shelves),
      archive_(objects, summary_days),
      expiry_(objects, summary_days),
      leftovers_(storage.remote() && exists(storage.local_folder() / uploads::kViewings)
                     ? std::make_unique<Leftovers>(storage, summary_days)
                     : nullptr),
      clerk_(std::bind_front(&ViewingDesk::keep_filing, this)) {}

viewings::Answer ViewingDesk::answer(const viewings::Question& question) const try {
  storage_.require_own();  // One that is not mounted would seem to hold nothing.
  if (question.has_batch()) {
    require_disk_room(storage_.local_folder());
    archive_.receive(question.batch(), std::time(nullptr));
    return {};
  }
  const auto catalogue = shelves_.look();
  for (const std::uint64_t student : question.erase()) {
    archive_.erase(student, std::time(nullptr));
    if (leftovers_) leftovers_->archive.erase(student, std::time(nullptr));
  }
  Erasures earlier;
  for (const auto& [student, time] : question.erased()) earlier[student].time = time;
  if (!earlier.empty()) archive_.repeat(earlier);
  viewings::Answer answer;
  for (const std::uint64_t student : question.find()) {
    for (viewings::Row& row : archive_.rows_of(student)) *answer.add_rows() = std::move(row);
  }
  for (const viewings::Row& row : answer.rows()) {
    const auto found = catalogue->lectures.find(row.lecture());
    if (found == catalogue->lectures.end()) continue;
    auto& lecture = (*answer.mutable_lectures())[row.lecture()] = {};
    lecture.set_title(found->second->title);
    for (const auto& rendition : found->second->recording.renditions)
      lecture.add_heights(rendition.height);
  }
  return answer;
} catch (const std::exception& error) {
  viewings::Answer answer;
  answer.set_error(error.what());
  return answer;
}

void ViewingDesk::tidy() try {
  const auto catalogue = shelves_.look();
  expiry_.forget_summaries();
  if (leftovers_) leftovers_->expiry.forget_summaries();
  expiry_.forget_lectures(storage_.removed(), *catalogue);
  if (!attributed_) archive_.attribute_figures(*catalogue);
  attributed_ = true;
  archive_.forget_earlier_versions();
} catch (const std::exception& error) {
  spdlog::error("cannot tidy the notes on viewings: {}", error.what());
}

void ViewingDesk::keep_filing(const std::stop_token& stop) {
  Time next_forgetting = monotonic_now();
  bool failing = false;
  for (Duration pause = kLookEvery; rest(stop, pause);) {
    Time began = monotonic_now();
    bool more = false;
    try {
      storage_.require_own();
      if (monotonic_now() >= next_forgetting) {
        next_forgetting = monotonic_now() + 1h;
        tidy();
        began = monotonic_now();
      }
      more = archive_.file_batches(std::time(nullptr), stop);
      failing = false;
    } catch (const std::exception& error) {
      if (!std::exchange(failing, true))
        spdlog::error("cannot file the notes on viewings: {}", error.what());
    }
    const Duration earned = more ? 0s : kRestForEachOfWork * (monotonic_now() - began);
    pause = std::clamp(earned, kLookEvery, kLongestRest);
  }
}

}  // namespace convoy::studio
