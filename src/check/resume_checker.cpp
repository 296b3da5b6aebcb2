#include "check/resume_checker.h"

#include <fmt/format.h>

namespace convoy::check {
namespace {

// For the player's timer. Between two saves it also covers a stream that is steered 5% fast.
constexpr Duration kLateness = 500ms;

}  // namespace

void ResumeChecker::on_play(Duration time, bool continues) {
  check_deadlines(time);
  ++viewing_;
  superseded_ = false;
  played_unsaved_ = {};
  may_continue_from_.reset();
  const bool none_acknowledged = !acknowledged(witness_.lecture);
  const Rules& rules = witness_.rules;
  if (!continues || rules.other_devices || (none_acknowledged && !rules.fresh_store)) return;
  may_continue_from_.emplace(none_acknowledged ? 1 : 0, 0);
  for (const Save& save : saves_) {
    if (save.lecture == witness_.lecture) may_continue_from_->push_back(save.position);
  }
}

void ResumeChecker::on_continued(Duration time, Frame frame, Frame lecture_frames) {
  if (!may_continue_from_) return;
  ++witness_.findings.continues;
  const auto matches = [&](Frame saved) { return frame == (saved < lecture_frames ? saved : 0); };
  if (std::ranges::none_of(*may_continue_from_, matches)) {
    witness_.violation(Promise::kResume, time,
                       fmt::format("continued from frame {}, but the saved position was {}", frame,
                                   fmt::join(*may_continue_from_, " or ")));
  }
  may_continue_from_.reset();
}

void ResumeChecker::on_played(Duration time, Duration played) {
  if (save_owed_since_) check_deadlines(time);
  played_unsaved_ += played;
  if (played_unsaved_ <= kSaveInterval + kLateness || superseded_) return;
  played_unsaved_ = {};
  witness_.suspicion(Promise::kResume, time, "5 s of play went by without a save",
                     time - kRecoveryLimit, time);
}

void ResumeChecker::owe_save(Duration time, Frame position) {
  check_deadlines(time);
  const bool sent = !saves_.empty() && saves_.back().lecture == witness_.lecture &&
                    saves_.back().position == position;
  if (sent || superseded_) {
    save_owed_since_.reset();
  } else if (!save_owed_since_) {
    save_owed_since_ = time;
  }
}

bool ResumeChecker::on_save_sent(Duration time, std::uint64_t sequence, Frame position) {
  check_deadlines(time);
  const auto earlier = find_save(sequence);
  if (earlier != saves_.end() && earlier->position == position && !earlier->acknowledged) {
    return false;
  }
  saves_.push_back({time, sequence, witness_.lecture, position, viewing_});
  save_owed_since_.reset();
  played_unsaved_ = {};
  return true;
}

void ResumeChecker::on_saved(Duration time, std::uint64_t sequence, Frame position) {
  check_deadlines(time);
  const auto save = find_save(sequence);
  // An answer may come after that to a newer save.
  if (save == saves_.end() || save->acknowledged) return;
  if (save->position != position) {
    return witness_.violation(
        Promise::kResume, time,
        fmt::format("a save of frame {} was acknowledged as frame {}", save->position, position));
  }
  witness_.findings.acknowledgement.add(time - save->sent);
  save->acknowledged = true;
  save->awaited = false;
  const auto same_lecture = [lecture = save->lecture](auto& s) { return s.lecture == lecture; };
  saves_.erase(std::remove_if(saves_.begin(), save, same_lecture), save);
}

void ResumeChecker::on_superseded(Duration time, std::uint64_t sequence) {
  const auto refused = find_save(sequence);
  if (refused == saves_.end()) return;
  for (Save& save : saves_) save.awaited = save.awaited && save.viewing != refused->viewing;
  if (refused->viewing != viewing_ || superseded_) return;
  superseded_ = true;
  if (witness_.rules.other_devices) return;
  witness_.violation(Promise::kResume, time, "the student's newest viewing lost to an older one");
}

void ResumeChecker::finish(Duration time) { check_deadlines(time); }

std::optional<Frame> ResumeChecker::acknowledged(LectureId lecture) const {
  for (const Save& save : saves_) {
    if (save.lecture == lecture && save.acknowledged) return save.position;
  }
  return std::nullopt;
}

std::vector<ResumeChecker::Save>::iterator ResumeChecker::find_save(std::uint64_t sequence) {
  // From the back, as a student's next player counts from 1 again.
  const auto found = std::find_if(saves_.rbegin(), saves_.rend(),
                                  [&](const Save& save) { return save.sequence == sequence; });
  return found == saves_.rend() ? saves_.end() : std::prev(found.base());
}

void ResumeChecker::check_deadlines(Duration time) {
  if (save_owed_since_ && time - *save_owed_since_ > kLateness) {
    const Duration since = *save_owed_since_;
    save_owed_since_.reset();
    witness_.suspicion(Promise::kResume, since, "a pause, seek or stop was not saved",
                       since - kRecoveryLimit, since + kLateness);
  }
  for (Save& save : saves_) {
    if (!save.awaited || time - save.sent <= kSaveInterval) continue;
    save.awaited = false;
    witness_.suspicion(Promise::kResume, save.sent,
                       fmt::format("a save of frame {} was not acknowledged in 5 s", save.position),
                       save.sent - kRecoveryLimit, save.sent + kSaveInterval, true);
  }
}

}  // namespace convoy::check
