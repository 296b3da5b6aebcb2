#pragma once

#include "roles/edge/streams/stream_table.h"

namespace convoy {

// Finds each request a stream: one of its own at once, one that is about to pass if it is patient
// or no slot is free, or the one that its companions in a handover share.
class Plays {
 public:
  // Answers a viewer's request, and so clears it.
  class Answers {
   public:
    virtual ~Answers() = default;
    // Just before `admit`, when the slot is sure. False if it has refused the request after all.
    virtual bool confirm(Time now, Viewer& viewer) = 0;
    // `due_in` is the time to the first frame.
    virtual void admit(Time now, Viewer& viewer, Duration due_in) = 0;
    virtual void refuse(Time now, Viewer& viewer, const Denial& denial) = 0;
  };

  Plays(StreamTable& table, Sender& sender, Random& random, Answers& answers)
      : table_(table), sender_(sender), random_(random), answers_(answers) {}

  // The viewer's request has its frame, and wants frames.
  void place(Time now, Viewer& viewer);
  void withdraw_request(Viewer& viewer);
  // Takes the viewer off their stream, or out of the wait for one.
  void release(Viewer& viewer);
  // The same at the viewer's wish, who may be about to ask for what follows their buffer.
  void halt(Time now, Viewer& viewer);
  void detach(Time now, Viewer& viewer, wire::DetachReason reason, Duration retry);
  // Detaches a viewer for whom there is no room, or no stream.
  void let_go(Time now, Viewer& viewer, const Denial& denial, Duration retry);
  // For an admitted viewer who needs `frame` by the end of their patience.
  void wait_for(Time now, Viewer& viewer, Frame frame, StreamId except = 0);
  void end_patience(Time now, Viewer& viewer);

  void on_running(Time now, SharedStream& stream);
  void on_denied(Time now, SharedStream& stream, const Denial& denial);
  void on_deserted(Time now, SharedStream& stream);
  void poll(Time now);
  Time next_look() const { return looks_.next(); }

 private:
  // Requests that agree on all of this share one stream while it has not begun.
  struct Meeting {
    GroupKey group;
    Frame frame = 0;
    Demand demand = Demand::kNew;
    std::optional<StreamId> switches_from;
    std::optional<std::pair<StreamId, Time>> handover;  // The old stream, and the frame's time.
    auto operator<=>(const Meeting&) const = default;
  };
  struct Spot {
    GroupKey group;
    Frame frame = 0;
    LinkId link = 0;
    auto operator<=>(const Spot&) const = default;
  };
  struct Parked {
    Viewer* viewer = nullptr;
    Time next_look = kNever;
  };

  static Spot spot_of(const Viewer& viewer);
  void send_off(Time now, Viewer& viewer, const wire::Detached& word);
  static Time handover_time(const Viewer::Request& request);
  // The stream of those whom the request meets, or 0.
  StreamId& meeting_for(const Viewer& viewer);
  void apply(Time now, Viewer& viewer);
  SharedStream& open_for_request(Time now, const Viewer& viewer, bool popular);
  void admit_onto(Time now, Viewer& viewer, SharedStream& stream);
  bool join_passing_stream(Time now, Viewer& viewer);
  // For more streams like theirs.
  std::size_t free_slots(const Copies& copies) const;
  // Of the parked viewers, for a stream that begins there.
  std::size_t least_audience(const Spot& spot, const Copies& copies) const;
  bool may_gather(const Copies& copies) const;
  void gather(Time now, Viewer& viewer, SharedStream& stream, Frame frame);
  Frame unpark(Viewer& viewer);
  void open_for(Time now, Viewer& viewer, Frame frame);
  void look_again(Time now, Viewer& viewer);
  // What the parked viewers will need when their video runs out.
  void count_promises(Time now);
  void name_waiters(Time now);
  // A booking needs no further slot, or there are plenty.
  bool can_promise(Time now, const Viewer& viewer);
  // A promised stream begins here, or near enough to pass in time.
  bool is_promised(const Spot& spot, Duration patience) const;
  bool lacks_promise(Time now, const Viewer& parked) const;
  // Returns what the stream will take.
  std::uint64_t note_promise(const Viewer& parked);
  // A player may overtake an action that is being admitted. If the next one is refused, it goes on
  // with the old video, and is owed a stream for that.
  static void keep_way_back(Time now, Viewer& viewer);
  SharedStream* way_back(Time now, const Viewer& viewer);
  void admit_patient(Time now, Viewer& viewer);

  StreamTable& table_;
  Sender& sender_;
  Random& random_;
  Answers& answers_;
  std::map<Meeting, StreamId> meetings_;
  std::map<Spot, Parked> parked_;
  std::vector<Spot> promises_;           // Where each promised stream begins, in order.
  std::uint64_t booked_millislots_ = 0;  // In this second.
  Deadlines<Spot> looks_;
  Time short_of_slots_until_ = Time::min();
  Time next_count_;
  Time next_tidy_;
};

}  // namespace convoy
