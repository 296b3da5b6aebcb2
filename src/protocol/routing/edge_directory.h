#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "base/core/types.h"
#include "protocol/routing/allowance.h"
#include "protocol/routing/pass_claim.h"
#include "protocol/routing/reserve.h"
#include "protocol/routing/route_key.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

struct StreamServerEntry {
  std::string name;
  Address address;
  bool draining = false;
  bool in_other_zone = false;
  bool resting = false;  // As NodeInfo has it.
};

// What an edge reports to the director about one of its streams.
struct StreamSample {
  GroupKey group;
  Frame lecture_frames = 0;
  StreamId stream = 0;
  double position = 0;
  double drift = 0;
  std::uint32_t viewers = 0;
  Duration age = Duration::max();
  bool running = true;    // False while it waits for a stream server.
  ZoneName zone;          // Of the route that its viewers follow.
  bool arriving = false;  // See Arrivals.

  RouteKey route_key() const { return {group, zone}; }
};

// What one edge needs from the map. It answers from the last map heard and never waits.
class EdgeDirectory {
 public:
  virtual ~EdgeDirectory() = default;
  // Rises whenever an answer below may have changed, other than by the passing of time.
  virtual std::uint64_t revision() const = 0;
  // Rises whenever this group's route has changed, other than by the passing of time.
  virtual std::uint64_t route_revision(const RouteKey& group) const = 0;
  // The subset of stream servers that this edge uses.
  virtual std::vector<StreamServerEntry> stream_servers() const = 0;
  // No node of the map has this name. It may be only the director that cannot hear it.
  virtual bool lacks(const std::string& /*node*/) const { return false; }
  virtual bool draining() const = 0;
  // It drains, and takes no newcomers. One that is told to stop while no other edge has room still
  // does.
  virtual bool turns_newcomers_away() const { return draining(); }
  // Only an operator's order or its sickness keeps it from serving, so it takes victims whom no
  // other edge does.
  virtual bool is_last_resort() const { return false; }
  // It drains because it is sick.
  virtual bool taken_out() const { return false; }
  // It drains because it cannot save, while other edges can and have room.
  virtual bool stranded() const = 0;
  // It cannot save, and has heard nothing from most zones, or from anybody, for a second. Either
  // they are dead, or they go on without this one. Only viewers can find out which, by trying their
  // edges.
  virtual bool severed() const { return false; }
  // It is severed for no other reason than that it hears nobody: no zone is silent.
  virtual bool alone() const { return false; }
  // While its last save was failing it reached no quorum, and another edge did, or most zones fell
  // silent. It is known before `stranded` or `severed`.
  virtual bool others_can_save(Time now) const = 0;
  // Another edge reached the store when it last got a word through, however long that took.
  virtual bool others_lately_saved(Time /*now*/) const { return false; }
  // An edge that has not been cut off itself has just said that it reaches no quorum either.
  virtual bool outage_confirmed(Time /*now*/) const { return false; }
  // In an outage of the store, what has lately become of the edge that viewers dial there, or of
  // this one if that is empty. Only a word from after `since` counts. The first call has that edge
  // asked, and there is no verdict until it has answered or has had its time.
  virtual std::optional<wire::EdgeHealth> health_of(Time /*now*/, const Address& /*edge*/,
                                                    Time /*since*/) const {
    return wire::EdgeHealth::kUnknown;
  }
  virtual bool has_director() const { return true; }
  // Has every edge told, or with no director those in reach. False if that cannot be done just now.
  virtual bool claim(const PassClaim& /*claim*/) { return false; }
  // Those heard since the last call. None are kept for an edge that has stopped asking.
  virtual std::vector<PassClaim> take_claims(Time /*now*/) { return {}; }
  // Before the first map, a route to this edge alone.
  virtual wire::Route route(Time now, const RouteKey& group, Frame lecture_frames) const = 0;
  // The edge where a stream at `position` belongs, if that is another and has room for it.
  virtual std::optional<Address> better_edge(Time now, const RouteKey& group, Frame lecture_frames,
                                             double position) const = 0;
  // An edge that could take such a stream, if this one must get rid of it and so many offers
  // have failed.
  virtual std::optional<Address> refuge(Time /*now*/, const RouteKey& /*group*/,
                                        Frame /*lecture_frames*/, double /*position*/,
                                        std::size_t /*failed*/) const {
    return std::nullopt;
  }
  // One of the other edges, picked by `hash`. The map cannot say which of them has a place left.
  virtual std::optional<Address> spare_edge(std::uint64_t /*hash*/) const { return std::nullopt; }
  // If this edge holds far more than its share of the viewers, how many it should hand over.
  virtual std::size_t surplus() const { return 0; }
  // With this many viewers it is too crowded to take a seek from another edge's viewer, who has a
  // connection to fall back on.
  virtual std::size_t crowded_from() const { return SIZE_MAX; }
  virtual std::string_view own_zone() const { return {}; }
  // Whether this edge's students of the `home` zone follow that zone's routes, as Router has it.
  virtual bool routes_home(const ZoneName& /*home*/) const { return false; }
  // The group is busy enough for the map to place it.
  virtual bool is_placed(const RouteKey& /*group*/) const { return false; }
  // As Router has it.
  virtual bool is_stray(Time /*now*/, const RouteKey& /*group*/, Frame /*lecture_frames*/,
                        double /*position*/, bool /*suspected*/) const {
    return false;
  }
  // False if the map says that every other edge that takes viewers is at its newcomer level.
  virtual bool others_have_room() const { return true; }
  // The share of this edge's room that newcomers may fill. The rest is the cluster's reserve.
  virtual double newcomer_level() const { return 1; }
  // The reserve covers this many times the largest node of a role.
  virtual double reserve_nodes() const { return 1; }
  virtual ZoneLevel zone_level() const { return {}; }
  virtual Allowance allowance(Time /*now*/) const { return {}; }
  // It and most other edges keep having their packets held, so a newcomer would add to that.
  virtual bool network_fails() const { return false; }
  // Time since 1970 as the director counts it.
  virtual Duration cluster_clock(Time now) const { return now.time_since_epoch(); }
  // Until a director has been heard, this machine's wall clock stands in for that.
  virtual bool knows_clock() const { return true; }
  std::optional<Duration> known_clock(Time now) const {
    return knows_clock() ? std::optional(cluster_clock(now)) : std::nullopt;
  }
};

}  // namespace convoy
