#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/core/types.h"
#include "protocol/positions/entry.h"

namespace convoy::store {

namespace pb {
class Layout;
}

inline constexpr std::size_t kFewestReplicas = 3;
inline constexpr std::size_t kMostReplicas = 5;
inline constexpr std::size_t kMaxShards = 64;

// A shard grows in three layouts, in which its two new members take these roles from last to first.
enum class Role : std::uint8_t {
  kSettled,
  kNewcomer,  // It votes, but a quorum needs a majority of the settled members too.
  kLearner,   // It only copies.
};

struct Member {
  Address address;
  // The layout that seated it. An address that leaves and comes back is a new member.
  std::uint64_t since = 0;
  Address replaced;  // Whose seat it took.
  Role role = Role::kSettled;
  bool operator==(const Member& other) const {
    return address == other.address && since == other.since;
  }
};

using Shard = std::vector<Member>;
// Some members of one shard, by index.
using Seats = std::bitset<kMostReplicas>;

constexpr bool is_shard_size(std::size_t size) {
  return size == kFewestReplicas || size == kMostReplicas;
}
inline bool is_growing(const Shard& shard) { return shard.back().role != Role::kSettled; }
std::vector<Address> addresses_of(const Shard& shard);

Seats seats_where(const Shard& shard, const auto& holds) {
  Seats seats;
  for (std::size_t index = 0; index < shard.size(); ++index) seats[index] = holds(shard[index]);
  return seats;
}

struct Seat {
  std::size_t shard = 0;
  std::size_t index = 0;
  bool operator==(const Seat&) const = default;
};

// The shards that must each give a quorum for a key. They differ only while the key moves.
struct Route {
  std::size_t source = 0;
  std::size_t target = 0;
  auto operator<=>(const Route&) const = default;
};

// Which replicas hold which keys. A number stands for one content for ever.
struct Layout {
  std::uint64_t store = 0;   // Drawn at random when the store is founded.
  std::uint64_t number = 0;  // 0 while no layout is known.
  std::vector<Shard> shards;
  bool moving = false;  // The last shard is still receiving its keys.
  // Seated after the last shard, and with no keys yet. They begin to move once all of them serve.
  std::optional<Shard> joining;
  bool operator==(const Layout&) const = default;

  bool known() const { return number != 0; }
  // Whether `this` should take the place of `current`.
  bool supersedes(const Layout& current) const;
  // These four, and the ranges, include the shard that is joining.
  const Shard& shard_of(Seat seat) const {
    return joining && is_joining(seat) ? *joining : shards[seat.shard];
  }
  const Member& at(Seat seat) const { return shard_of(seat)[seat.index]; }
  std::optional<Seat> seat_of(const Address& address) const;
  std::vector<Address> addresses() const;
  bool is_joining(Seat seat) const { return seat.shard == shards.size(); }

  Route route(Slot slot) const;
  // The keys that a shard must hold, in pieces of at most `max_slots`, and the others.
  std::vector<KeyRange> ranges_held(std::size_t shard, Slot max_slots = kSlots) const;
  std::vector<KeyRange> ranges_not_held(std::size_t shard) const;
};

// Layout 1, with a hash of the addresses in place of `store`. Throws std::invalid_argument unless
// each shard has three or five addresses, all different.
Layout first_layout(const std::vector<std::vector<Address>>& shards);

void to_message(const Layout& layout, pb::Layout& message);
// An unknown layout if the message is empty or malformed.
Layout from_message(const pb::Layout& message);

}  // namespace convoy::store
