#pragma once

#include <map>
#include <set>
#include <utility>

#include "roles/edge/streams/cadence.h"
#include "roles/edge/streams/held_frames.h"
#include "roles/edge/streams/last_hop.h"
#include "roles/edge/streams/schedule.h"

namespace convoy {

// One stream as it crosses the edge: its few held frames, their schedule, and who gets a copy.
//
// Members who are in step have been sent the frames before next(). One whose brake holds a frame
// back falls behind, and gets held frames apart from the others until they are in step again. A
// waiter needs one particular frame first, and becomes a member when that is due. Merging, joining,
// meeting again after a crash and handing over all come down to seating a waiter.
class SharedStream {
 public:
  SharedStream(Time now, StreamId id, GroupKey group, const LectureInfo& lecture, Frame first,
               Time start);

  StreamId id() const { return id_; }
  GroupKey group() const { return group_; }
  const LectureInfo& lecture() const { return lecture_; }
  const Schedule& schedule() const { return schedule_; }
  int batch() const { return batch_; }
  Frame next() const { return next_; }
  Frame first_missing() const { return held_.end(); }
  // It has skipped frames that have not come yet.
  bool lacks_lead_in() const { return !lead_in_.empty() && lead_in_end_ < next_; }
  // The members who have been sent the lecture's last frame.
  std::vector<Viewer*> finished() const;
  // From the moment it has its frames until its source is lost.
  bool running() const { return running_; }
  // From that same moment, for good.
  bool scheduled() const { return scheduled_; }
  // It is in its merge group.
  bool planned() const { return upkeep_.planned; }
  // It would be, if its audience were not as large as the link allows.
  bool kept_apart() const { return upkeep_.kept_apart; }

  const std::vector<Viewer*>& members() const { return members_; }
  std::size_t audience_size() const { return members_.size() + waiters_.size(); }
  std::vector<Viewer*> audience() const;
  Frame next_for(const Viewer& viewer) const;
  // The viewer halts before any frame that is missing.
  bool holds_all_for(const Viewer& viewer) const;
  // The earliest frame that a waiter or a member in step needs. Requires an audience.
  Frame earliest_needed() const;
  Needs needs(Time now) const;
  // Owed if anyone in its audience is.
  Demand demand() const;
  // Whether a viewer who needs `frame` can safely be seated: it has not gone by, and the source
  // is keeping up.
  bool can_serve(Time now, Frame frame) const;

  // Applicants have requests that wait for its first frames.
  bool has_applicants() const { return !applicants_.empty(); }
  void add_applicant(Viewer& viewer) { applicants_.push_back(&viewer); }
  void remove_applicant(Viewer& viewer) { std::erase(applicants_, &viewer); }
  std::vector<Viewer*> take_applicants() { return std::exchange(applicants_, {}); }

  void seat(Viewer& viewer, Frame first);
  // For a viewer who has been getting frames from a stream that this one has absorbed.
  void seat_merged(Viewer& viewer, Frame next);
  void unseat(Viewer& viewer);
  // Takes over what the other stream's viewers need from its past, before they are seated.
  void absorb(SharedStream& other);
  // The viewer's brake has new holds.
  void notice_brake(const Viewer& viewer);
  // No message will span this frame, so that a viewer can leave just before it.
  void cut_before(Frame frame) { cuts_.emplace(frame, kNoViewer); }
  // Until then it holds each frame for a while after sending it.
  void keep_sent_frames(Time until) { keeps_sent_until_ = until; }
  // Replaces the viewer's earlier halt.
  void halt_before(Viewer& viewer, Frame frame);

  // For a stream that holds nothing: it is to begin at `first`.
  void move_to(Frame first);
  // For a stream that has sent nothing: the frames before `first` become its lead-in.
  void skip_to(Frame first);
  // Frames come in order. Those before the stream's first are its lead-in. Moves them away.
  void receive(Time now, Frame first, std::span<Slice> payloads);
  // Puts the first frame not sent at `when`, at nominal rate.
  void start(Time when, int batch);
  void steer(Time at, double position, double drift, int batch);
  void set_margins(const Margins& margins) { cadence_.set_margins(margins); }
  // What it holds goes on leaving on schedule.
  void lose_source() { running_ = false; }

  // By when a message is to leave for a waiter or those in step, or kNever until more frames
  // arrive.
  Time next_due() const;
  // When any message may leave.
  Time next_release() const;
  // Sends one round of what is due, and adds the viewers who have halted to `halted`.
  void release(Time now, LastHop& hop, std::vector<Viewer*>& halted);

  // What a release will read beyond the stream itself. The second needs what the first fetches.
  void prefetch_parts() const;
  void prefetch_members() const;

  const Time created;
  // It starts no sooner: to go on with an old edge's schedule, or to wait for more viewers.
  const Time start_time;

 private:
  // The stream table's notes. They lie here, as it reads them with each release.
  struct Upkeep {
    std::string server;
    Time wake = kNever;
    Time plan_from;  // Until then it runs at nominal, outside its merge group.
    Time paced;
    Time next_care;
    Time next_advice;
    Time held_up_until;                  // A window of the rate after it was last too late.
    std::optional<Needs> planned_needs;  // As its merge group was last told.
    bool planned = false;
    bool kept_apart = false;
  };
  friend class StreamTable;
  static constexpr LinkId kNoViewer = 0;

  wire::OutgoingFrames message(Frame first, Frame end, Time stamp) const;
  std::span<const Slice> next_batch() const;
  void admit_waiters(Time now, Frame up_to, LastHop& hop);
  void add_to_lead_in(Frame frame, Slice payload);
  void send_lead_in(Time now, std::span<Viewer* const> viewers, LastHop& hop);
  void send_batch(Time now, Time planned, LastHop& hop);
  void send_to_those_behind(Time now, LastHop& hop, std::vector<Viewer*>& halted);
  Time next_message() const;
  Time ready(const Viewer& behind) const;
  std::span<Viewer* const> behind() const { return std::span(members_).subspan(in_step_); }

  void take_on(Viewer& viewer);
  void forget_halt(const Viewer& viewer);
  void make_member(Viewer& viewer, Frame next);
  void swap_members(std::size_t one, std::size_t other);
  void bring_into_step(Viewer& viewer);
  void leave_behind(Viewer& viewer);

  Upkeep upkeep_;
  std::vector<Viewer*> applicants_;
  StreamId id_;
  GroupKey group_;
  LectureInfo lecture_;
  Schedule schedule_;
  int batch_ = 1;
  Cadence cadence_;
  HeldFrames held_;
  std::vector<Slice> lead_in_;
  Frame lead_in_end_ = 0;  // The frame after its last.
  Frame next_;
  std::vector<Viewer*> members_;  // Those in step come first.
  std::size_t in_step_ = 0;
  Frame first_braked_ = Brake::kNoFrame;  // No member in step has a hold before this frame.
  std::map<std::pair<Frame, LinkId>, Viewer*> waiters_;
  std::set<std::pair<Frame, LinkId>> cuts_;  // Each with the viewer who halts there.
  Time keeps_sent_until_;
  bool scheduled_ = false;
  bool running_ = false;
};

}  // namespace convoy
