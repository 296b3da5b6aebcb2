#pragma once

#include <map>
#include <set>

#include "base/core/network.h"
#include "protocol/routing/edge_directory.h"
#include "protocol/stream_link/link_rules.h"

namespace convoy {

// What an edge knows of one stream server.
struct LinkedServer {
  StreamServerEntry entry;
  LinkId link = 0;
  bool listed = true;
  // One that has left the map, and not just this edge's subset, is dialled and used as before.
  bool off_the_map = false;
  Time last_known;  // When it was last listed or lost.
  bool answering = false;
  bool asleep = false;  // By its last word. It then owes nothing but answers.
  Time heard;
  Duration next_within{};    // By its own word, from `heard` to its next delivery.
  Time awaited = kNever;     // The stamp of orders that the server has not yet echoed.
  Time owes_since = kNever;  // By then those orders had left this process.
  // The same two for orders that open a stream or find it asleep, whose answer waits for no beat.
  Time asked = kNever;
  Time owes_answer_since = kNever;
  Time silence_ended = Time::min();
  Time stalled = Time::min();  // When it had last been out of touch for over the covered delay.
  PathState path;              // As of the last opening.
  Time next_beat;
  std::int64_t echo = 0;
  Time next_dial;
  Duration back_off{};
  std::uint64_t used_millislots = 0;  // As last reported, plus what was asked for since.
  std::uint64_t reports = 0;          // How often it has been reported.
  std::uint64_t total_millislots = 0;
  std::uint64_t margin_millislots = 0;
  std::uint64_t promised_millislots = 0;
  std::uint64_t promised_by_this_edge = 0;  // As last sent.
  double newcomer_level = 0;                // The share of its room that new demand may fill.
  double zone_reserve_share = 0;
  wire::Shortage tightest = wire::Shortage::kSlots;
  bool congested = false;
  bool guarded = false;
  bool unready = false;        // It has lost its library, or has none while this edge has.
  bool passed_over = false;    // It is unready and another is not, so it has no room for anybody.
  std::set<StreamId> streams;  // Open or opening here, by their ids on this link.
  stream_link::Orders orders;
  bool urgent = false;  // The orders should not wait for the next beat.

  bool wanted() const { return listed || off_the_map; }
  bool retiring() const { return entry.draining || !wanted() || unready; }
  // A sick one is let back when the others have no room, and victims may use it before.
  bool backs_reserve() const { return (!entry.draining || entry.resting) && wanted() && !unready; }
  bool usable() const { return answering && !passed_over; }
  std::uint64_t taken_millislots() const { return used_millislots + promised_millislots; }
  std::uint64_t millislots_for_newcomers() const {
    const auto room = static_cast<std::uint64_t>(newcomer_level * total_millislots);
    return room - std::min(taken_millislots(), room);
  }
  // Until when it is known to have both spoken and listened.
  Time in_touch() const { return asleep ? owes_since : std::min(heard, owes_since); }
};

using LinkedServers = std::map<Address, LinkedServer>;

}  // namespace convoy
