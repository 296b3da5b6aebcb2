#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/core/network.h"
#include "base/core/random.h"
#include "protocol/routing/claim_exchange.h"
#include "protocol/routing/condition.h"
#include "protocol/routing/director_calls.h"
#include "protocol/routing/edge_directory.h"
#include "protocol/routing/edition_exchange.h"
#include "protocol/routing/edition_inquiry.h"
#include "protocol/routing/load_report.h"
#include "protocol/routing/member_memory.h"
#include "protocol/routing/newcomer_limits.h"
#include "protocol/routing/router.h"
#include "protocol/routing/stall_watch.h"
#include "protocol/routing/witnesses.h"

namespace convoy {

namespace control {
class Report;
class Standing;
class ToDirector;
class ToMember;
}  // namespace control

struct MemberConfig {
  NodeInfo self;
  std::vector<Address> directors;        // All of them, elected or not.
  const Condition* condition = nullptr;  // If set, it outlives the member.
  // Time since 1970 less the monotonic clock. It stands in until a director is heard.
  Duration clock_offset{};
  std::uint32_t seed = 1;
  double reserve_nodes = 1;
  MemberMemory memory;                                // Of the process before this one.
  std::function<void(const MemberMemory&)> remember;  // If set, it is told each change.
  std::function<MachineUse(Time)> machine;            // If set, it is read for each report.
};

// Read for reports and beats. Any may be empty.
struct LoadSource {
  std::function<NodeLoad(Time)> load;
  std::function<std::vector<StreamSample>(Time)> streams;  // Edges alone.
  Witnesses::StoreReached store_reached;
  Witnesses::CutOff cut_off_at;
  // As `load` would give it. A change is reported at once.
  std::function<std::uint64_t(Time)> shards_reached;
  EditionFollower* library = nullptr;  // If set, it outlives the member.
};

// A node's link to the elected director: it registers, reports load and keeps the last map heard.
// Only edges and directors are sent the map.
class Member : public Actor, public LinkHandler, public EdgeDirectory {
 public:
  Member(Network& network, MemberConfig config, LoadSource source = {});

  // Whether an elected director knows this node, and has been heard lately.
  bool joined() const { return joined_; }
  // Another process has this node's name. It drains until a director accepts it.
  bool turned_away() const { return turned_away_; }
  // It drains for another reason than sickness. A sick node is still ready, as it may be needed.
  bool withdrawn() const { return leaving_ || stranded_ || turned_away_ || drain_ordered(); }
  // The name of that director, or of the last one.
  const NodeName& director() const { return director_; }
  // Asks for this node to be emptied, until the process ends. The caller watches its own load.
  void drain_self();
  // The share of a drain's time after which this node should stop, empty or not. Edges that have
  // nowhere to drain to stop in turn, so that the first can be back to take the others' viewers.
  double drain_share() const;
  const Router& router() const { return router_; }
  const Editions& editions() const { return editions_.known(); }
  std::string map_json(Time now) const;
  // Nodes that may reach the store when this edge does not: its stream servers and other edges in
  // turn, as either may be cut off with it. One may be listed more than once.
  std::vector<Address> relays() const;
  // For the links on which others ask this node about the library, or an edge about the store,
  // and on which edges with no director claim passes.
  LinkHandler& witness() { return questions_; }

  std::uint64_t revision() const override { return revision_; }
  std::uint64_t route_revision(const RouteKey& group) const override;
  std::vector<StreamServerEntry> stream_servers() const override { return stream_servers_; }
  bool lacks(const NodeName& node) const override { return !router_.map().nodes.contains(node); }
  bool draining() const override { return withdrawn() || taken_out_; }
  bool taken_out() const override { return taken_out_; }
  bool turns_newcomers_away() const override;
  bool is_last_resort() const override;
  bool stranded() const override { return stranded_; }
  bool severed() const override { return beyond_.has_value(); }
  bool alone() const override { return witnesses_.alone() && !witnesses_.most_zones_are_silent(); }
  bool others_can_save(Time now) const override { return witnesses_.others_can_save(now); }
  bool others_lately_saved(Time now) const override { return witnesses_.others_lately_saved(now); }
  bool outage_confirmed(Time now) const override { return witnesses_.outage_confirmed(now); }
  std::optional<wire::EdgeHealth> health_of(Time now, const Address& edge,
                                            Time since) const override {
    return witnesses_.health_of(now, edge, since);
  }
  bool has_director() const override { return joined_; }
  bool claim(const PassClaim& claim) override { return claims_.add(claim, joined_); }
  std::vector<PassClaim> take_claims(Time now) override { return claims_.take(now); }
  wire::Route route(Time now, const RouteKey& group, Frame lecture_frames) const override;
  std::optional<Address> better_edge(Time now, const RouteKey& group, Frame lecture_frames,
                                     double position) const override;
  std::optional<Address> refuge(Time now, const RouteKey& group, Frame lecture_frames,
                                double position, std::size_t failed) const override;
  std::size_t surplus() const override { return surplus_; }
  std::size_t crowded_from() const override {
    return joined_ && crowded_from_ > 0 ? crowded_from_ : SIZE_MAX;
  }
  std::string_view own_zone() const override { return config_.self.zone; }
  bool routes_home(const ZoneName& home) const override {
    return router_.routes_home(home, config_.self.zone);
  }
  bool is_placed(const RouteKey& group) const override {
    return router_.map().placements.contains(group);
  }
  bool is_stray(Time now, const RouteKey& group, Frame lecture_frames, double position,
                bool suspected) const override {
    return router_.is_stray(config_.self.name, cluster_clock(now), group, lecture_frames, position,
                            suspected);
  }
  std::optional<Address> spare_edge(std::uint64_t hash) const override;
  bool others_have_room() const override;
  double newcomer_level() const override { return limits_.level(); }
  double reserve_nodes() const override { return config_.reserve_nodes; }
  ZoneLevel zone_level() const override { return limits_.zone_level(); }
  Allowance allowance(Time now) const override { return limits_.allowance(now); }
  bool network_fails() const override { return limits_.network_fails(); }
  Duration cluster_clock(Time now) const override { return now.time_since_epoch() + clock_offset_; }
  bool knows_clock() const override { return !director_.empty(); }

  Time poll(Time now) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  struct Questions final : LinkHandler {
    explicit Questions(Member& asked) : member(asked) {}
    void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
    void on_close(Time now, LinkId link) override;

    Member& member;
  };

  bool has_refuge() const;
  bool drain_ordered() const { return drain_ordered_.value_or(config_.memory.drain_ordered); }
  Time consult_witnesses(Time now);
  Time tend_link(Time now);
  Time learn_without_director(Time now);
  Time recall_map(Time now);
  void remember(Time now);
  void choose(Time now, LinkId link);
  void lose_director();
  void give_up_link(Time now, Duration pause = {});
  void send(control::ToDirector& message);
  control::Report make_report(Time now);
  bool follow(Time now, const control::ToMember& message);
  void take_standing(Time now, const control::Standing& standing);
  void choose_stream_servers();

  Network& network_;
  MemberConfig config_;
  LoadSource source_;
  EditionExchange editions_;
  EditionInquiry inquiry_{network_};
  Time inquiry_ends_{};
  Questions questions_{*this};
  Random random_;
  Router router_;
  ClaimExchange claims_{network_, config_.self.name, router_.map()};
  Witnesses witnesses_{network_, config_.self, router_.map(), source_.store_reached,
                       source_.cut_off_at};
  std::optional<Router> beyond_;  // While it is severed: with the silent zones' edges alone.
  std::vector<StreamServerEntry> stream_servers_;
  std::map<NodeName, Time> missed_since_;  // Nodes of the memory that the map lacks.
  std::vector<LectureId> watched_;
  NodeName director_;
  Duration clock_offset_;
  NewcomerLimits limits_;
  StallWatch stalls_{config_.self.role};
  std::uint32_t crowded_from_ = 0;
  std::uint32_t surplus_ = 0;
  std::uint64_t revision_ = 1;
  std::optional<bool> drain_ordered_;  // Absent until a director has said.
  bool leaving_ = false;
  bool stranded_ = false;
  bool taken_out_ = false;
  bool turned_away_ = false;
  bool joined_ = false;
  DirectorCalls calls_{network_, config_.directors, *this, random_};
  LinkId link_ = 0;  // To the chosen director.
  std::uint64_t beats_ = 0;
  Time poll_due_ = kNever;
  Time first_poll_ = kNever;
  Time memory_due_{};  // When it may next differ from what is remembered.
  Time last_heard_{};
  Time next_beat_{};
  std::uint64_t shards_reached_ = 0;
  Condition reported_;
  std::uint64_t order_version_ = 0;
};

}  // namespace convoy
