#pragma once

#include "tools/player/edge_link.h"

namespace convoy::player {

// Times what the present edge owes, and says when to doubt it and when to leave it. A slow link is
// as silent as a dead edge, so a doubted edge gets a rival and stays.
class EdgeWatch {
 public:
  explicit EdgeWatch(Context& context) : context_(context) {}

  bool doubted() const { return doubted_; }
  bool expects_answer() const { return expects_answer_; }
  Time loss_deadline(const EdgeLink& link) const;
  // For an edge that owes frames or an answer.
  Time doubt_deadline(const EdgeLink& link, bool flowing) const;
  // When to see to the standby, if the edge has asked for one: now and then, and once in each
  // silence. There, screens that will stall go first.
  Time standby_deadline(const EdgeLink& link, bool flowing, bool will_stall) const;

  void want_standby(Time now, bool wanted);
  bool wants_standby() const { return standby_due_ != kNever; }
  void on_standing_by(Time now);
  void on_heard() { standing_by_ = expects_answer_ = false; }
  void doubt();
  void trust() { doubted_ = false; }
  void on_link_changed();
  // The edge owes one even if a rival's refusal ends the request first.
  void expect_answer(bool expected) { expects_answer_ = expected; }
  void on_save_sent(Time now, std::uint64_t sequence);
  void on_save_answered(Time now, std::uint64_t sequence);
  // `due` is kNever if it is not to be timed, and `answer_by` if no action waits for it.
  void expect_first_frame(Time now, Time due, Time answer_by);
  // The edge may put off the first frame until then.
  void be_patient(Time until) { patient_until_ = until; }
  // A part of the first frame's lead-in shows how fast the link is.
  void on_lead_in(Time now);
  void on_frames();
  void excuse_silence(Time now);

 private:
  Time after(Time since, Duration limit) const;
  Time silence_deadline(const EdgeLink& link, bool flowing) const;

  Context& context_;
  Time standby_due_ = kNever;
  Duration turn_{};  // Spreads the dials of one silence.
  Time admitted_;
  Time patient_until_ = Time::min();
  Time first_frame_due_ = kNever;
  Duration first_frame_hedge_{};
  // Until then answers may queue behind a lead-in, or behind the frames that it has held up.
  Time backlog_until_ = Time::min();
  Time save_sent_ = kNever;  // Since then the edge has owed a save's answer, and given none.
  std::uint64_t last_save_ = 0;
  // Each lengthens the wait, so that even one frame that takes seconds gets through in the end.
  int doubts_in_a_row_ = 0;
  bool standing_by_ = false;
  bool doubted_ = false;
  bool expects_answer_ = false;
};

}  // namespace convoy::player
