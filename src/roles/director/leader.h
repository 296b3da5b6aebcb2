#pragma once

#include <map>

#include "protocol/routing/router.h"
#include "roles/director/edition_relay.h"
#include "roles/director/health.h"
#include "roles/director/machine_budgets.h"
#include "roles/director/monitor.h"
#include "roles/director/placement.h"
#include "roles/director/roster.h"
#include "roles/director/strandings.h"

namespace convoy {

namespace control {
class Hello;
class Report;
class ToDirector;
}  // namespace control

// The elected director's work for one term: it serves the members' links and keeps the map. It
// first listens for a moment, and takes over the newest map that any node holds, with its clock.
class Leader : public LinkHandler {
 public:
  // `map` and `clock` are what this director knew as a member.
  Leader(Network& network, Time now, NodeName name, ClusterMap map, Duration clock,
         double reserve_nodes);
  void close_links();

  const NodeName& name() const { return name_; }
  bool has_taken_over() const { return taken_over_; }
  Duration clock(Time now) const { return now.time_since_epoch() + clock_offset_; }
  const Router& router() const { return router_; }
  Roster& roster() { return roster_; }
  Monitor& monitor() { return monitor_; }
  const Health& health() const { return health_; }
  EditionRelay& editions() { return editions_; }
  // For an operator who has mended a sick node.
  void pardon(Time now, const NodeName& name);
  // Whether that node's library goes by the editions with this receipt.
  bool has_learned(const Roster::Entry& node, std::uint64_t receipt) const;

  // Call it every 100 ms or so. Changes of membership are sent in one delta a call.
  void tick(Time now);
  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  struct Peer {
    Time opened{};
    NodeName name;  // Empty until its hello.
    NodeRole role = NodeRole::kEdge;
    bool reported = false;
    bool welcomed = false;
    std::uint64_t learned = 0;
    // Of a writer's inquiry, which is answered once etcd has the news with this receipt.
    std::optional<std::uint64_t> awaits_keeping;

    bool gets_editions() const { return !name.empty() && role != NodeRole::kStore; }
    bool gets_map() const { return role == NodeRole::kEdge || role == NodeRole::kDirector; }
  };

  Monitor::Census take_census(Time now) const;
  bool take(Time now, LinkId link, Peer& peer, const control::ToDirector& message);
  bool take_hello(Time now, LinkId link, Peer& peer, const control::Hello& hello);
  bool take_report(Time now, const Peer& peer, const control::Report& message);
  void take_over(Time now);
  void review_ailments(Time now);
  void answer(Time now, LinkId link, Peer& peer);
  const Bytes& encoded_map();
  void publish(const MapDelta& delta);
  void answer_inquiry(Time now, LinkId link, std::string_view question);
  void answer_writers();
  void send_editions(const Bytes& bytes);
  void pass_claims_on();
  void drop(Time now, LinkId link);

  Network& network_;
  NodeName name_;
  Router router_;
  Duration clock_offset_;
  double reserve_nodes_;
  Roster roster_;
  MachineBudgets budgets_;
  Strandings strandings_;
  Placement placement_;
  Monitor monitor_;
  Health health_{roster_};
  EditionRelay editions_;
  std::map<LinkId, Peer> peers_;
  std::map<NodeName, LoadReport> edge_reports_;
  std::string claims_;  // For the edges, at the next tick. Messages that are joined read as one.
  Bytes encoded_map_;   // Null when out of date.
  std::uint64_t newest_map_asked_for_ = 0;
  Time takeover_;
  Time next_round_{};
  bool taken_over_ = false;
};

}  // namespace convoy
