#pragma once

#include "tools/player/context.h"
#include "tools/player/pacing.h"
#include "tools/player/play_log.h"

namespace convoy::player {

// One viewing's saves. Only the latest position matters, so nothing queues: it is sent again until
// it is acknowledged or a newer one replaces it.
class Saver {
 public:
  Saver(Context& context, LectureId lecture) : context_(context), lecture_(lecture) {}

  // At first, the stored place from which the viewing continued.
  std::optional<Frame> acknowledged() const { return acknowledged_; }
  // The least that can end up acknowledged, as a save of an earlier frame may be on its way.
  Frame secured() const;
  // Another viewing's place is first, or the student was erased, until the next `press`.
  bool superseded() const { return superseded_; }
  // As the latest answer said.
  bool lacks_quorum() const { return lacks_quorum_; }
  // And that answer is no older than the latest stall.
  bool cannot_save() const { return lacks_quorum_ && refused_in_stall_; }
  bool sent_since_silence(std::uint64_t sequence) const { return sequence > stalled_after_; }
  // The viewing has not played since that place was acknowledged. Another may have replaced it.
  bool rests_at(Frame position) const { return resting_ && !wanted_ && acknowledged_ == position; }
  // The position that is still to be acknowledged, if any.
  std::optional<Frame> unsettled() const { return wanted_; }
  Time periodic_due() const;
  // When `take` should next be called.
  Time send_due() const;

  // The student has asked this device to play, which entitles it to the first place.
  void press(Time now);
  void release(Time now) { paused_at_ = paused_at_.value_or(now); }
  // The viewing takes the place of another's, which is stored at that frame.
  void replace(Frame stored) { from_ = stored; }
  void continue_from(Frame stored) { acknowledged_ = stored; }
  // An edge has given the store's time, by which later saves are dated. 0 is none.
  void on_stamp(Time now, std::uint64_t stamp);
  void on_shown(Frame first, Frame end) { played_.on_shown(first, end); }
  // Answers that were held up in a `silence` are as old as those from before it.
  void on_stall(bool silence);
  void want(Time now, Frame position);
  // Brings the next periodic save forward by a random time. A failure makes all its victims save
  // at once, and they would otherwise stay in step for good.
  void fall_out_of_step();
  void abandon() { wanted_.reset(); }
  // The wanted position as a message, which the caller sends. Requires unsettled().
  wire::Save take(Time now);
  // The answer to a save that is on its way will not come.
  void on_link_changed(Time now);
  void on_saved(Time now, const wire::Saved& saved);
  void on_unsaved(Time now, const wire::Unsaved& unsaved);
  void on_ticket(Time now, const wire::Ticket& ticket);

 private:
  using Sent = std::pair<std::uint64_t, Frame>;  // A sequence and its position.

  // Playing, and not acknowledged since that press.
  bool claims() const { return pressed_at_ && !paused_at_; }

  Context& context_;
  LectureId lecture_;
  std::optional<Frame> wanted_;
  Time wanted_at_;
  Time send_at_;
  std::uint64_t awaited_sequence_ = 0;  // 0 while the wanted position has not been sent.
  std::uint64_t acknowledged_sequence_ = 0;
  std::optional<Frame> acknowledged_;
  std::vector<Sent> on_their_way_;  // Sent since that one.
  std::uint64_t epoch_ = 0;
  std::uint64_t rank_ = 0;
  std::uint64_t pressed_after_ = 0;  // The last sequence that was sent before the latest press.
  std::optional<Time> pressed_at_;   // Until a save from after it is stored.
  std::optional<Frame> from_;
  PlayLog played_;
  bool superseded_ = false;
  bool erased_ = false;  // Nothing is saved until the next press.
  bool lacks_quorum_ = false;
  bool refused_in_stall_ = false;
  std::uint64_t stalled_after_ = 0;  // The last sequence that was sent before the latest silence.
  std::optional<Time> paused_at_;
  std::uint64_t stamp_ = 0;
  Time stamped_at_;
  bool resting_ = false;         // The latest position was wanted in the present pause.
  bool moved_in_pause_ = false;  // So the pause does not date that position.
  RateLimit limit_{20, timing::kSaveGap};
  Backoff backoff_;
};

}  // namespace convoy::player
