#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "protocol/stream_link/kept_slots.h"
#include "roles/edge/deadlines.h"
#include "roles/edge/denial.h"
#include "roles/edge/figures/edge_stats.h"
#include "roles/edge/sources/server_links.h"
#include "roles/edge/streams/schedule.h"
#include "roles/frame_memory/frame_memory.h"

namespace convoy {

// Gives each of the edge's streams a source: finds a slot, passes on rate orders, and moves the
// source with no gap off a server that drains, cannot read the lecture, or is needlessly in another
// zone. Never calls its listener from open, pace or close.
//
// With a memory, it feeds a stream from that wherever it can. The stream's server then stands by:
// it keeps the slot, vouches for the recording, and sends again where the memory ends.
class SourcePool : ServerLinks::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Frames follow, from this server. May be repeated when the source moves.
    virtual void on_source(Time now, StreamId stream, const std::string& server) = 0;
    // Only a hint, for prefetching.
    virtual void expect_frames(StreamId stream) = 0;
    // Each frame once, in order. They may be moved away.
    virtual void on_frames(Time now, StreamId stream, Frame first, std::span<Slice> payloads) = 0;
    virtual void on_frames_done(Time now, StreamId stream) = 0;
    // After either of these two, the stream is closed.
    virtual void on_denied(Time now, StreamId stream, const Denial& denial) = 0;
    virtual void on_source_lost(Time now, StreamId stream) = 0;
    // When the earliest of its viewers was admitted. The newest streams are given up first.
    virtual Duration watched_since(StreamId stream) = 0;
  };

  // Those who are overdue have stood for longer than a recovery takes, as when their own network
  // failed. Their slots have been given away.
  enum class Victims : std::uint8_t { kNone, kInTime, kOverdue };

  struct Request {
    GroupKey group;
    LectureInfo lecture;
    Frame first = 0;
    bool lead_in = false;
    Demand demand = Demand::kNew;
    Time deadline;     // For `first` to arrive.
    Time queue_until;  // If every server is full. Owed demand queues until its deadline anyway.
    std::size_t viewers = 1;
    bool can_wait = false;  // A refusal stops nobody who is playing.
    Victims victims = Victims::kNone;
  };

  struct Waiter {
    GroupKey group;
    const LectureInfo* lecture = nullptr;
    Want want;
  };

  SourcePool(Network& network, const EdgeDirectory& directory, const Library& library,
             Random& random, Listener& listener)
      : network_(network),
        links_(network, directory, library, random, *this),
        listener_(listener) {}

  // Before the first stream is opened.
  void use_memory(std::uint64_t bytes);
  // The memory should then hear of the viewers who wait for a stream.
  bool wants_waiters(Time now) const { return now >= next_memory_round_; }
  void foresee(Time now, std::span<const Waiter> waiters);

  void open(Time now, StreamId stream, const Request& request);
  void pace(StreamId stream, const Schedule& schedule);
  void close(StreamId stream);
  // Bandwidth that streams not yet opened will need. The servers keep it from newcomers.
  void set_promised(std::uint64_t millislots) { promised_millislots_ = millislots; }
  std::uint64_t promised_millislots() const { return promised_millislots_; }
  // Streams that this edge is closing will be asked for again at other edges.
  void keep_for_victims(Time now, std::uint64_t millislots) { kept_.keep(now, millislots); }
  // For a viewer who may ask for the slot again by then, here or at another edge.
  void keep(LinkId viewer, Time until, std::uint64_t millislots) {
    left_[viewer] = {until, millislots};
  }
  void stop_keeping(LinkId viewer) { left_.erase(viewer); }
  void set_congested(bool congested) { links_.set_congested(congested); }
  void set_watched(bool has_viewers) { links_.set_watched(has_viewers); }
  // Its server both speaks and listens, or it needs none any more.
  bool in_touch(Time now, StreamId stream) const;
  const ServerLinks& links() const { return links_; }
  const ServerRoom& room() const { return links_.room(); }
  void describe(EdgeStats& stats) const;
  void drop_links(Time now) { links_.drop_all(now); }
  Time poll(Time now);

 private:
  // A stream as opened on one server. Its id is new each time, so a late answer is never mistaken.
  struct Tap {
    StreamId id = 0;
    ServerLinks::Server* server = nullptr;
    // What this edge added to the server's load for it, which stands until the next report.
    std::uint64_t millislots = 0;
    std::uint64_t reports = 0;
  };
  struct Source {
    Request request;
    Frame next = 0;
    Time yields_until;
    Time stays_away_until = Time::min();  // After a try to bring it into this edge's zone.
    Tap active;  // Until the stream starts, one that is slow and that the trial may overtake.
    Tap trial;
    std::vector<LinkId> tried;
    std::vector<LinkId> starved_on;  // Servers that could not read what it needs next.
    // A server that cannot carry it, and those that have been asked to take it since.
    std::vector<LinkId> evicted_from;
    Time starving_since = kNever;
    std::optional<Schedule> schedule;
    bool pace_owed = false;
    bool stuck = false;        // A server could not read it when it was to move.
    bool met_no_room = false;  // While it was opening, no server was left to ask.
    std::unique_ptr<FrameMemory::Cursor> memory;
    Time next_feeding = kNever;

    bool started() const { return next > request.first; }
    // The first frame that a server must send.
    Frame lacks() const { return memory ? std::max(next, memory->claimed_until()) : next; }
    double position(Time now) const { return schedule ? schedule->position(now) : request.first; }
  };

  void on_delivery(Time now, ServerLinks::Server& server, const stream_link::Delivery& delivery,
                   std::span<const stream_link::RunOfSlices> runs) override;
  void on_server_lost(Time now, const std::set<StreamId>& taps) override;
  std::uint64_t millislots_to_keep(Time now) override;
  void before_orders(Time now, ServerLinks::Server& server) override;

  void relieve(Time now, const ServerLinks::Server& server, double share);
  // Asks one more server to take an evicted stream, or gives the stream up.
  void rehouse(Time now, StreamId stream, Source& source);
  void take_refusal(Time now, StreamId tap, bool lacking);
  void prefetch_for(std::span<const stream_link::RunOfSlices> runs);
  void take_run(Time now, const stream_link::RunOfSlices& run);
  // After frames have gone to the listener, which may close the stream.
  void end_frames(Time now, StreamId stream, Source& source, bool had_started);
  void feed_until(Time now, StreamId stream, Source& source, Frame end);
  // Claims what the memory has next, and passes on what is due of that.
  void feed(Time now, StreamId stream, Source& source);
  void plan_feeding(StreamId stream, Source& source);
  void feed_due(Time now);
  static void note_starved(Source& source, const Tap& tap);
  void take_starving(Time now, StreamId tap);
  void adopt_trial(Time now, StreamId stream, Source& source);
  ServerLinks::Server* pick(Time now, const Source& source, Demand demand);
  stream_link::Open& ask(Time now, StreamId stream, Source& source, ServerLinks::Server* server,
                         Demand demand);
  bool try_server(Time now, StreamId stream, Source& source);
  void tend_opening(Time now, StreamId stream);
  Denial lack_of_room() const;
  void close_tap(Tap& tap);
  void owe_pace(StreamId stream, Source& source);
  void move_some(Time now, const ServerLinks::Server& from);
  void bring_some_home(Time now, const ServerLinks::Server& from);

  const Network& network_;
  ServerLinks links_;
  Listener& listener_;
  std::optional<FrameMemory> memory_;
  Time next_memory_round_ = kNever;
  Deadlines<StreamId> feedings_;
  std::vector<Slice> remembered_;  // Reused, to keep its room.
  std::uint64_t bytes_from_memory_ = 0;
  boost::unordered_flat_map<StreamId, std::unique_ptr<Source>> sources_;
  boost::unordered_flat_map<StreamId, StreamId> stream_of_tap_;
  std::vector<StreamId> owed_paces_;
  std::set<StreamId> opening_;
  StreamId next_tap_ = 1;
  std::uint64_t promised_millislots_ = 0;
  stream_link::KeptSlots kept_;
  std::map<LinkId, std::pair<Time, std::uint64_t>> left_;
  Time next_opening_round_ = kNever;
  Time next_homecoming_ = Time::min();
  double seconds_from_other_zones_ = 0;
  std::uint64_t bytes_from_other_zones_ = 0;
};

}  // namespace convoy
