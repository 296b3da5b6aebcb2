#include "tools/check/resume_checker.h"

#include <fmt/format.h>

namespace convoy::check {
namespace {

// For the player's timer. Between two saves it also covers a stream that is steered 5% fast.
constexpr Duration kLateness = 500ms;
constexpr Duration kStallReach = 1s;
constexpr std::size_t kMostLastPlaces = 16;

}  // namespace

void ResumeChecker::on_play(Duration time, bool continues) {
  check_deadlines(time);
  ++viewing_;
  on_press();
  screen_.reset();
  of_viewing_.reset();
  played_unsaved_ = {};
  may_continue_from_.reset();
  const bool none_acknowledged = !acknowledged(witness_.lecture);
  const Rules& rules = witness_.rules;
  if (!continues || rules.other_devices || (none_acknowledged && !rules.fresh_store)) return;
  std::vector<Frame>& frames = may_continue_from_.emplace(none_acknowledged ? 1 : 0, 0);
  for (const auto* list : {&saves_, &last_places_}) {
    for (const Save& save : *list) {
      if (save.lecture == witness_.lecture) frames.push_back(save.position);
    }
  }
}

void ResumeChecker::on_viewing_began(Duration time, std::optional<Frame> frame,
                                     Frame lecture_frames) {
  const auto allowed = std::exchange(may_continue_from_, std::nullopt);
  if (!allowed || !frame) return;
  ++witness_.findings.continues;
  const auto matches = [&](Frame saved) {
    return frame == std::max(saved < lecture_frames ? saved : 0, witness_.first_frame());
  };
  if (std::ranges::any_of(*allowed, matches)) return;
  witness_.violation(Promise::kResume, time,
                     fmt::format("continued from frame {}, but the saved position was {}", *frame,
                                 fmt::join(*allowed, " or ")));
}

void ResumeChecker::on_played(Duration time, Frame frame, Duration length) {
  if (owed_) check_deadlines(time);
  screen_ = frame + 1;
  frame_length_ = length;
  played_unsaved_ += length;
  if (played_unsaved_ <= kSaveInterval + kLateness || erased_) return;
  played_unsaved_ = {};
  witness_.suspicion(Promise::kResume, time, "5 s of play went by without a save of the position",
                     time - kRecoveryLimit, time);
}

void ResumeChecker::owe_save(Duration time, std::optional<Frame> position) {
  check_deadlines(time);
  const bool sent =
      !saves_.empty() && saves_.back().viewing == viewing_ && saves_.back().position == position;
  if (sent || erased_) return owed_.reset();
  owed_ = Owed{owed_ ? owed_->since : time, position};
}

void ResumeChecker::on_screen_moving() {
  if (owed_) owed_->position.reset();
}

void ResumeChecker::on_rewound(Frame frame) {
  if (screen_) screen_ = std::min(*screen_, frame);
}

void ResumeChecker::on_stop(Duration time, Frame position) {
  owe_save(time, position);
  if (last_places_.size() == kMostLastPlaces) last_places_.erase(last_places_.begin());
  last_places_.push_back({time, 0, witness_.lecture, position, viewing_});
}

bool ResumeChecker::is_on_screen(Frame position, std::optional<Frame> stall) const {
  if (!screen_) return false;
  const Duration behind = (std::int64_t{*screen_} - position) * frame_length_;
  return behind >= 0s ? behind <= played_unsaved_
                      : stall && position >= *stall && -behind <= kStallReach;
}

void ResumeChecker::on_save_sent(Duration time, LectureId lecture, std::uint64_t sequence,
                                 Frame position, std::optional<Frame> stall) {
  check_deadlines(time);
  if (!waits_since_) waits_since_ = time;
  // The student's next player counts from 1 again, and gets no answers to the last one's saves.
  if (sequence < std::exchange(last_sequence_, sequence)) {
    for (Save& earlier : saves_) earlier.sequence = 0;
  }
  Save save{time, sequence, lecture, position, viewing_};
  const bool on_screen = lecture == witness_.lecture && is_on_screen(position, stall);
  if (owed_ && (owed_->position ? owed_->position == position : on_screen)) owed_.reset();
  if (on_screen) {
    played_unsaved_ = (std::max(screen_.value_or(0), position) - position) * frame_length_;
  } else {
    for (const Save& place : last_places_) {
      if (place.lecture == lecture && place.position == position) save.viewing = place.viewing;
    }
  }
  saves_.insert(std::ranges::upper_bound(saves_, save.viewing, {}, &Save::viewing), save);
}

void ResumeChecker::on_saved(Duration time, std::uint64_t sequence, Frame position) {
  check_deadlines(time);
  const auto found = find_save(sequence);
  // A routine save may take over a second. One that needed no other shows no break in saving.
  end_wait(time, /*routine=*/found != saves_.end() && found->sent == waits_since_ &&
                     time - found->sent <= kRecoveryLimit);
  // An answer may come after that to a newer save.
  if (found == saves_.end() || found->acknowledged) return;
  found->awaited = false;
  if (found->position != position) {
    return witness_.violation(
        Promise::kResume, time,
        fmt::format("a save of frame {} was acknowledged as frame {}", found->position, position));
  }
  found->acknowledged = true;
  const Save save = *found;
  if (save.viewing == viewing_) of_viewing_ = position;
  witness_.findings.acknowledgement.add(time - save.sent);
  witness_.last_quorum = std::max(witness_.last_quorum, save.sent);
  const auto same_lecture = [&](const Save& other) { return other.lecture == save.lecture; };
  saves_.erase(std::remove_if(saves_.begin(), found, same_lecture), found);
  // The player goes on sending its last place until the latest save of it is answered.
  const bool latest = std::ranges::none_of(saves_, [&](const Save& other) {
    return other.viewing == save.viewing && other.sequence > sequence;
  });
  std::erase_if(last_places_, [&](const Save& place) {
    const bool settled = latest && place.viewing == save.viewing && place.position == position;
    return same_lecture(place) && (place.viewing < save.viewing || settled);
  });
}

void ResumeChecker::on_superseded(Duration time, std::uint64_t sequence) {
  end_wait(time);
  const auto refused = find_save(sequence);
  if (refused == saves_.end()) return;
  const bool erased = !refused->acknowledged;
  for (Save& save : saves_) save.awaited &= !erased || save.viewing != refused->viewing;
  if (refused->viewing != viewing_) return;
  erased_ = erased;
  if (erased) owed_.reset();
  if (std::exchange(superseded_, true)) return;
  if (witness_.rules.other_devices) return;
  witness_.violation(Promise::kResume, time, "the student's newest viewing lost to an older one");
}

void ResumeChecker::finish(Duration time) {
  check_deadlines(time);
  end_wait(time);
}

void ResumeChecker::end_wait(Duration time, bool routine) {
  const Duration since = std::exchange(waits_since_, std::nullopt).value_or(time);
  if (time - since <= kInFlight) return;
  witness_.findings.slow_saves.raise(since, time.count());
  if (!routine) witness_.findings.breaks_in_saving.raise(since, time.count());
}

std::optional<Frame> ResumeChecker::acknowledged(LectureId lecture) const {
  const auto last = std::find_if(saves_.rbegin(), saves_.rend(), [&](const Save& save) {
    return save.lecture == lecture && save.acknowledged;
  });
  return last == saves_.rend() ? std::nullopt : std::optional(last->position);
}

std::vector<ResumeChecker::Save>::iterator ResumeChecker::find_save(std::uint64_t sequence) {
  // From the back, as a resend may repeat a number.
  const auto found = std::find_if(saves_.rbegin(), saves_.rend(),
                                  [&](const Save& save) { return save.sequence == sequence; });
  return found == saves_.rend() ? saves_.end() : std::prev(found.base());
}

void ResumeChecker::check_deadlines(Duration time) {
  if (owed_ && time - owed_->since > kLateness) {
    const Duration since = owed_->since;
    owed_.reset();
    witness_.suspicion(Promise::kResume, since, "a pause, seek or stop was not saved",
                       since - kRecoveryLimit, since + kLateness);
  }
  for (Save& save : saves_) {
    if (!save.awaited || time - save.sent <= kSaveInterval) continue;
    save.awaited = false;
    witness_.suspicion(Promise::kResume, save.sent,
                       fmt::format("a save of frame {} was not acknowledged in 5 s", save.position),
                       save.sent - kRecoveryLimit, save.sent + kSaveInterval,
                       NoQuorum::kExcusesAlone);
  }
}

}  // namespace convoy::check
