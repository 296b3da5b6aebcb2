#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/core/prefetch.h"
#include "merging/planner/merge_group.h"
#include "roles/edge/deadlines.h"
#include "roles/edge/edge_rules.h"
#include "roles/edge/sources/source_pool.h"
#include "roles/edge/streams/shared_stream.h"

namespace convoy {

// One that has not begun counts as beginning now.
inline Copies copies_of(Time now, const SharedStream& stream) {
  return {stream.lecture(), stream.group().speed,
          stream.scheduled() ? stream.schedule().position(now) : stream.next(),
          stream.audience_size()};
}

// The edge's streams from opening to closing: releases their frames on time and carries out their
// merge groups' orders. A stream is destroyed only inside poll, once nobody needs it.
class StreamTable : SourcePool::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_running(Time now, SharedStream& stream) = 0;
    // The listener must move everyone off the stream.
    virtual void on_denied(Time now, SharedStream& stream, const Denial& denial) = 0;
    virtual void on_source_lost(Time now, SharedStream& stream) = 0;
    // Only waiters are left, and far ahead. The listener must move them off the stream.
    virtual void on_deserted(Time now, SharedStream& stream) = 0;
    // Whether this process has just woken from a freeze, so that every held frame is stale.
    virtual bool stalled(Time now) const = 0;
  };

  StreamTable(Network& network, const EdgeDirectory& directory, const Library& library,
              const PlannerSettings& planner, Sender& sender, LastHop& last_hop, Random& random,
              Listener& listener);

  // The stream has no source yet. Seat someone or add an applicant before the next poll.
  SharedStream& create(Time now, GroupKey group, const LectureInfo& lecture, Frame first,
                       Time start_time = {});
  void open_source(Time now, SharedStream& stream, bool lead_in, Demand demand, Time deadline,
                   Time queue_until = {}, bool can_wait = false,
                   SourcePool::Victims victims = SourcePool::Victims::kNone);
  SharedStream* find(StreamId id);
  SharedStream* next_to_pass(Time now, GroupKey group, Frame frame, Duration within,
                             StreamId except = 0);
  const std::map<StreamId, SharedStream>& streams() const { return streams_; }

  void seat(Time now, Viewer& viewer, SharedStream& stream, Frame first);
  // For a viewer whose first frame the stream has sent already, and still holds.
  void seat_behind(Time now, Viewer& viewer, SharedStream& stream, Frame first);
  void unseat(Viewer& viewer);
  // For a stream that has just got its first frames: it begins at this later one instead.
  void skip_to(Time now, SharedStream& stream, Frame first);
  // Has the next poll look at the stream's audience again.
  void review(const SharedStream& stream) { to_review_.push_back(stream.id()); }
  // Runs the stream unsteered, outside its merge group, until `until`.
  void hold_steady(Time now, SharedStream& stream, Time until);
  // The same for a stream that has not started.
  static void start_steady(SharedStream& stream, Time until) { stream.upkeep_.plan_from = until; }
  // Moves every schedule, so that no frame leaves for so long.
  void postpone_all(Time now, Duration by);
  Time postponed_until() const { return postponed_until_; }
  // While it is kept apart, it comes no nearer to any other stream.
  void keep_apart(Time now, SharedStream& stream, bool apart);

  void brake(Time now, Viewer& viewer, const wire::Late& late);
  // The share of lone viewers that may go in small messages. The rest steer only in full batches.
  void set_steering_share(double share) { steering_share_ = share; }
  // As the edge's Room has it.
  void set_busy_for(Duration time) { busy_for_ = time; }

  LinkDebt& debt() const { return sender_.pacer().debt(); }
  SourcePool& sources() { return sources_; }
  const SourcePool& sources() const { return sources_; }
  Time poll(Time now);

 private:
  struct Group {
    Group(const PlannerSettings& settings, Frame frames, SpeedPercent speed)
        : planner(settings, frames, speed) {}
    MergeGroup planner;
    std::size_t streams = 0;
    Time wake = kNever;
  };

  void on_source(Time now, StreamId id, const std::string& server) override;
  void on_frames(Time now, StreamId id, Frame first, std::span<Slice> payloads) override;
  void expect_frames(StreamId id) override { fetch_early(*find(id)); }
  void on_frames_done(Time now, StreamId id) override;
  void on_denied(Time now, StreamId id, const Denial& denial) override;
  void on_source_lost(Time now, StreamId id) override;
  Duration watched_since(StreamId id) override;

  void note_delay(Time now);
  void count_held_up(Time now);
  void release_due(Time now);
  // Fills `due_` with the next few streams that are due. False if there is none.
  bool gather_due(Time now);
  // Moves the schedule back to the frame that is overdue.
  void slip(Time now, SharedStream& stream);
  void release(Time now, SharedStream& stream, Time due);
  void follow_planners(Time now);
  void obey(Time now, const Steer& steer);
  void obey(Time now, const Merge& merge);
  void review_audiences(Time now);
  bool waiters_fit_apart(const SharedStream& stream) const;
  void plan(Time now, SharedStream& stream);
  void unplan(Time now, SharedStream& stream);
  Needs needs_of(Time now, const SharedStream& stream) const;
  void care_for(Time now, SharedStream& stream);
  // Call it after a release, whose writes the advice then shares.
  void advise(Time now, SharedStream& stream);
  PlannerSettings settings_for(const SharedStream& stream) const;
  // Sets the course of a stream that nobody steers.
  void run_steady(Time now, SharedStream& stream, Time from);
  void pace(Time now, SharedStream& stream);
  void name_server(Time now, Viewer& viewer);
  void schedule_release(SharedStream& stream);

  const Network& network_;
  PlannerSettings planner_settings_;
  Sender& sender_;
  LastHop& last_hop_;
  Listener& listener_;
  SourcePool sources_;
  std::map<StreamId, SharedStream> streams_;
  boost::unordered_flat_map<StreamId, SharedStream*> index_;  // For each message's lookup.
  std::map<GroupKey, Group> groups_;
  Deadlines<StreamId> stream_wakes_;
  Deadlines<GroupKey> group_wakes_;
  std::vector<SharedStream*> due_;
  std::vector<StreamId> to_review_;
  std::vector<MergeOrder> orders_;
  StreamId next_id_;
  Time postponed_until_;
  Time poll_due_ = kNever;
  OwnDelays own_delays_;
  Time next_count_;
  Duration busy_for_{};
  double steering_share_ = 1;
};

}  // namespace convoy
