#pragma once

#include "tools/player/context.h"

namespace convoy::player {

// One connection to an edge, closed when this is destroyed.
class EdgeLink {
 public:
  EdgeLink(Context& context, Time now, Address address, const wire::PlayerMessage& first);
  EdgeLink(const EdgeLink&) = delete;
  EdgeLink& operator=(const EdgeLink&) = delete;
  ~EdgeLink() { context_.network.close(id_); }

  LinkId id() const { return id_; }
  const Address& address() const { return address_; }
  Time opened() const { return opened_; }
  Time heard() const { return heard_; }
  bool is_open() const { return opened_ != kNever; }

  void on_open(Time now);
  // Silence counts from `now`.
  void hear(Time now) { heard_ = now; }
  void on_frames(const wire::Frames& frames);
  // An admission `ends_run`: the frames that were due will not come.
  void on_control(Time now, bool ends_run);
  // Before it is open, one message can wait.
  void send(Time now, const wire::PlayerMessage& message);
  void beat_if_due(Time now);

  // From the last message to when the next is due.
  Duration gap() const { return gap_; }
  // When it will have been silent for `limit`.
  Time silent_at(Duration limit) const { return heard_ + limit + context_.reading_lag; }
  // When its next message will be overdue by more than a stall.
  Time overdue_at() const { return silent_at(gap_ + timing::kSilence); }
  Time beat_due() const;

  // An admission, and what has followed it, while it waits to be proved by a frame.
  std::vector<wire::EdgeMessage> unproven;

 private:
  Context& context_;
  Address address_;
  LinkId id_;
  Time dialled_;
  Time opened_ = kNever;
  Bytes waiting_;
  Time heard_;
  Time sent_;
  Time frames_due_;
  Duration gap_ = timing::kEdgeBeat;
};

}  // namespace convoy::player
