#pragma once

#include "base/core/gauges.h"
#include "protocol/wire/viewer_messages.h"
#include "roles/room/capacity.h"
#include "roles/room/link_watch.h"
#include "roles/room/work.h"

namespace convoy {

using wire::Shortage;

// What an edge or a stream server can carry. Bookings against a steady capacity decide who is
// admitted. A guard keeps newcomers out during trouble, and only trouble that lasts lowers the
// capacity.
class Room {
 public:
  static constexpr Duration kReadEvery = 250ms;

  // A share of the room. At 1 the resource is as full as it can be with nobody noticing.
  struct Load {
    double processor = 0;
    double link = 0;

    double share() const { return std::max(processor, link); }
    Shortage tightest() const { return link > processor ? Shortage::kLink : Shortage::kProcessor; }
  };
  struct Carried {
    Work flowing;
    std::uint64_t frames = 0;  // Sent so far.
    bool late = false;         // Much of its work leaves behind schedule.
    // What multicast saves of `flowing` for now. Any viewer may need their copy again.
    double spared_processor = 0;
    std::uint64_t requests = 0;  // Answered so far.
  };

  // With no gauges, only trouble limits the node.
  Room(const Network& network, Gauges* gauges, const LinkWatch::Tolerance& tolerance);

  Load load(const Work& work, Demand demand, double spare_bytes = 0) const;
  // What handshakes take of the processor's room just now. They are not booked.
  double greeting_load() const;
  // Against what got through in lasting trouble. Above 1, work must go.
  Load overload(const Work& work) const;
  // Until its gauges have been read, it sets no limit.
  bool measured() const { return measured_; }
  bool troubled() const;
  // Its own work explains a turn that has just been up to this long. A longer one was a stall.
  Duration busy_for() const { return busy_for_; }
  // It has been short of processor time in the last few seconds, by whoever's doing.
  bool strained() const { return totals_ && totals_->time < strained_until_; }
  // Why newcomers are kept out whatever the load, or kNone.
  Shortage guard() const;
  // The trouble is the link's, and has not just ended.
  bool jammed() const { return guard() == Shortage::kLink && links_.backlogged(); }
  // How long the work that had piled up by the last verdict would take alone.
  Duration time_for_backlog() const { return time_for_backlog_; }
  // Peers should allow for long delays before they take this node for dead, and it for them.
  bool congested(Time now) const { return now < congested_until_; }
  // What it sends is held up at this moment, so a peer's silence says nothing of the peer.
  bool backlogged() const;

  // Its room has been lowered by what may have been a hiccup.
  bool in_doubt() const { return link_.in_doubt(); }
  // In the bytes of Work. Infinite until it is stated or found.
  double link_rate() const;

  LinkWatch& links() { return links_; }
  const LinkWatch& links() const { return links_; }
  // Their handshakes are a burst that will pass, so trouble that follows gets more time.
  void expect_victims(Time now);
  // Ends what trouble has found out about the link.
  void forget_link();
  // Call it every few tens of milliseconds. True if the node must now shed its overload.
  bool look(Time now, const Carried& carried);

 private:
  // Rising from the start, so that two of them describe the time between.
  struct Totals {
    Time time;
    Work expected;
    double frames = 0;
    LinkWatch::Bytes bytes;
    double requests = 0;
  };

  // The node's latest turns, as far as each has kept it busy for longer than a viewer can cover.
  struct LongTurns {
    Time since;
    int count = 0;
    double most_work = 0;  // That flowed, in cores.
  };

  // In each second since then, by the frames that were really moved.
  Work done_since(const Totals& then) const;
  void calibrate(double spared_processor);
  void start_afresh();
  // Lowers the capacity, and says so, once a backlog has lasted and still grows.
  bool judge_backlog(const Work& flowing);
  // The same once turn after turn has been too long.
  bool judge_turns(Duration turn, const Work& flowing);

  Gauges* gauges_;
  LinkWatch links_;
  Capacity processor_;
  Capacity link_;
  Usage usage_;
  bool measured_ = false;
  Duration busy_for_{};
  std::optional<Totals> totals_;
  Totals at_reading_;
  Totals before_trouble_;
  LongTurns long_turns_;
  Duration trouble_{};      // How long it has lasted, less the time since in which it has not.
  double most_behind_ = 0;  // In seconds of work, during it.
  Work offered_;            // The most that flowed during it, in each second,
  Work fits_;               // and what got through.
  Duration time_for_backlog_{};
  Shortage short_of_ = Shortage::kNone;
  Time queue_matters_until_ = Time::min();
  Time strained_until_ = Time::min();
  Time calm_from_ = Time::min();
  Time patient_until_ = Time::min();
  Time congested_until_ = Time::min();
};

}  // namespace convoy
