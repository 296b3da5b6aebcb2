#pragma once

#include "base/core/gauges.h"
#include "protocol/routing/reserve.h"
#include "protocol/wire/viewer_messages.h"
#include "roles/room/congestion.h"
#include "roles/room/work.h"

namespace convoy {

using wire::Shortage;

// How much one node can carry. It sets what its work should cost against what the gauges show, and
// remembers how much it carried when a bottleneck that nobody stated began to fill.
class Room {
 public:
  // Longer than it takes to find that some work was too much.
  static constexpr Duration kJustAdded = 3s;

  // A share of the room. At 1 the resource is as full as it can be with nobody noticing.
  struct Load {
    double processor = 0;
    double link = 0;

    double share() const { return std::max(processor, link); }
    Shortage tightest() const { return link > processor ? Shortage::kLink : Shortage::kProcessor; }
  };
  // The node carries more than it can.
  struct Excess {
    double share = 0;  // Of the flowing work. It must go.
    Shortage short_of = Shortage::kNone;
    bool just_added = false;  // The node has taken too much, and has lost no capacity.
  };
  struct Carried {
    Work flowing;
    Work booked;            // That, and what those who were admitted may ask for without warning.
    bool late = false;      // Since the last poll, the node has sent much of its work late.
    bool shedding = false;  // The last excess has not gone yet.
  };

  // With no gauges, only congestion limits the node.
  Room(const Network& network, Gauges* gauges, const Congestion::Tolerance& tolerance)
      : gauges_(gauges), congestion_(network, tolerance) {}

  // Owed demand is judged by the best recent reading, as the greeting of victims is itself work
  // that soon ends. It may also use half of the margin, in case the reserve was measured too large.
  Load load(const Work& work, Demand demand) const;
  // How many more times `each` fits beside `booked`. Negative if the node is over, and infinite if
  // nothing limits it.
  double spare(const Work& booked, const Work& each, Demand demand) const;
  // Whatever the load, a queue on the link says that no more bytes fit just now.
  bool closed_to(Demand demand, Time now) const;
  // Peers should allow for long delays before they take this node for dead, and it for them.
  bool congested(Time now) const { return now < congested_until_; }

  Congestion& congestion() { return congestion_; }
  const Congestion& congestion() const { return congestion_; }
  Time next_poll() const { return next_look_; }
  // Call it at next_poll().
  std::optional<Excess> poll(Time now, const Carried& carried);

 private:
  struct Reading {
    Usage usage;
    Work flowing;
    bool late = false;
    Time began;
  };
  struct Point {
    double work = 0;
    double share = 0;  // Of the resource.
  };
  // A share of the resource, as a function of the expected work.
  struct Line {
    double base = 0;
    double slope = 0;
    double at(double work) const { return std::max(base + slope * work, 0.0); }
  };
  struct Estimate {
    Line typical;
    Line best;
    // As a share of the room that this demand may use.
    Line line(Demand demand, double usable) const;
  };
  // The most work that went well. It is trusted for a while, and then tested ever faster.
  class Ceiling {
   public:
    void set(Time now, double work, Duration trust);
    void age(Time now);
    bool vouches_for(double work) const { return work <= work_; }
    double share(double work) const { return work_ > 0 ? work / (work_ * growth_) : 0; }

   private:
    double work_ = 0;
    double growth_ = 1;
    Time since_;
    Duration trust_{};
  };

  bool has_just_grown(double flowing_bytes) const;
  bool works_off_a_burst(const Work& flowing) const;
  bool sends_a_burst(double flowing_bytes) const;
  std::optional<Excess> find_link_excess(Time now, double flowing);
  void read_gauges(Time now, const Carried& carried);
  static Line fit(std::span<const Point> points, double expected_slope);
  static Estimate estimate(std::span<const Point> newest_first, double expected_slope, double work);
  std::optional<Excess> find_processor_excess(Time now, double flowing);

  Gauges* gauges_;
  Congestion congestion_;
  std::deque<Reading> readings_;  // Newest first.
  Estimate processor_;
  Estimate link_;
  double slowness_ = 1;  // What work cost when the node was last busy, over what was expected.
  Ceiling processor_ceiling_;
  Ceiling link_ceiling_;
  Work flowing_sum_;  // Over the looks since the last reading.
  int looks_ = 0;
  bool late_ = false;
  Time late_until_ = Time::min();
  Time next_look_;
  Time last_reading_;
  std::deque<double> recent_bytes_;  // Flowing, at each look.
  double peak_bytes_ = 0;
  Time peak_at_;
  Time closed_until_ = Time::min();
  Time congested_until_ = Time::min();
  Time next_excess_ = Time::min();
};

}  // namespace convoy
