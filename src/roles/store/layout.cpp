#include "roles/store/layout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <set>
#include <stdexcept>

#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

using Owners = std::array<std::uint8_t, kSlots>;

// Each added shard takes the last slots of every other. So shards are equal to within one slot,
// keys move only to the new shard, and a shard's keys form few ranges. Part of the stored format.
std::size_t owner(Slot slot, std::size_t shards) {
  static const std::vector<Owners> tables = [] {
    std::vector<Owners> tables(kMaxShards + 1);
    for (std::size_t count = 2; count <= kMaxShards; ++count) {
      std::vector<Slot> kept(count);
      for (Slot each = 0; each < kSlots; ++each) {
        const std::size_t before = tables[count - 1][each];
        const Slot share = kSlots / count + (before < kSlots % count ? 1 : 0);
        tables[count][each] = ++kept[before] <= share ? before : count - 1;
      }
    }
    return tables;
  }();
  return tables[shards][slot];
}

std::vector<KeyRange> ranges(const Layout& layout, std::size_t shard, bool held, Slot max_slots) {
  const auto wanted = [&](Slot slot) {
    if (layout.is_joining({shard})) return (owner(slot, shard + 1) == shard) == held;
    const Route route = layout.route(slot);
    return (route.source == shard || route.target == shard) == held;
  };
  std::vector<KeyRange> found;
  for (Slot first = 0; first < kSlots;) {
    Slot end = first;
    while (end < kSlots && end - first < max_slots && wanted(end)) ++end;
    if (end > first) found.push_back({slot_boundary(first), slot_boundary(end)});
    first = std::max(end, first + 1);
  }
  return found;
}

bool is_sound(const Shard& shard) {
  const Role added = std::min(shard.empty() ? Role::kSettled : shard.back().role, Role::kLearner);
  for (std::size_t index = 0; index < shard.size(); ++index) {
    if (shard[index].role != (index < kFewestReplicas ? Role::kSettled : added)) return false;
  }
  return is_shard_size(shard.size());
}

bool is_well_formed(const Layout& layout) {
  const std::vector<Address> addresses = layout.addresses();
  return layout.shards.size() >= (layout.moving ? 2 : 1) &&
         layout.shards.size() + (layout.joining ? 1 : 0) <= kMaxShards &&
         std::ranges::all_of(layout.shards, is_sound) &&
         (!layout.joining || (!layout.moving && is_sound(*layout.joining))) &&
         std::set(addresses.begin(), addresses.end()).size() == addresses.size();
}

void append(const Shard& shard, google::protobuf::RepeatedPtrField<pb::Layout::Member>& members) {
  for (const Member& member : shard) {
    pb::Layout::Member& added = *members.Add();
    added.set_address(member.address);
    added.set_since(member.since);
    added.set_replaced(member.replaced);
    added.set_role(static_cast<std::uint32_t>(member.role));
  }
}

Member from_message(const pb::Layout::Member& member) {
  return {member.address(), member.since(), member.replaced(), static_cast<Role>(member.role())};
}

}  // namespace

std::vector<Address> addresses_of(const Shard& shard) {
  std::vector<Address> addresses(shard.size());
  std::ranges::transform(shard, addresses.begin(), &Member::address);
  return addresses;
}

bool Layout::supersedes(const Layout& current) const {
  return number > current.number && (!current.known() || store == current.store);
}

std::optional<Seat> Layout::seat_of(const Address& address) const {
  for (std::size_t shard = 0; shard < shards.size() + (joining ? 1 : 0); ++shard) {
    for (std::size_t index = 0; index < shard_of({shard}).size(); ++index) {
      if (at({shard, index}).address == address) return Seat{shard, index};
    }
  }
  return std::nullopt;
}

std::vector<Address> Layout::addresses() const {
  std::vector<Address> all;
  for (const Shard& shard : shards) {
    for (const Member& member : shard) all.push_back(member.address);
  }
  if (joining) std::ranges::transform(*joining, std::back_inserter(all), &Member::address);
  return all;
}

Route Layout::route(Slot slot) const {
  return {owner(slot, shards.size() - (moving ? 1 : 0)), owner(slot, shards.size())};
}

std::vector<KeyRange> Layout::ranges_held(std::size_t shard, Slot max_slots) const {
  return ranges(*this, shard, true, max_slots);
}

std::vector<KeyRange> Layout::ranges_not_held(std::size_t shard) const {
  return ranges(*this, shard, false, kSlots);
}

Layout first_layout(const std::vector<std::vector<Address>>& shards) {
  Layout layout{.number = 1};
  for (const std::vector<Address>& addresses : shards) {
    Shard& shard = layout.shards.emplace_back();
    for (const Address& address : addresses) shard.push_back({address, 1});
  }
  if (!is_well_formed(layout)) {
    throw std::invalid_argument(fmt::format(
        "store.shards: give 1 to {} shards of five or three addresses, and no address twice",
        kMaxShards));
  }
  const std::string names = fmt::format("{}", fmt::join(layout.addresses(), " "));
  layout.store = XXH3_64bits(names.data(), names.size());
  return layout;
}

void to_message(const Layout& layout, pb::Layout& message) {
  message.Clear();
  message.set_store(layout.store);
  message.set_number(layout.number);
  message.set_moving(layout.moving);
  for (const Shard& shard : layout.shards) {
    append(shard, *message.mutable_members());
    message.add_sizes(shard.size());
  }
  if (layout.joining) append(*layout.joining, *message.mutable_joining());
}

Layout from_message(const pb::Layout& message) {
  Layout layout{.store = message.store(), .number = message.number(), .moving = message.moving()};
  std::size_t size = 0;
  for (const pb::Layout::Member& member : message.members()) {
    if (const int shard = static_cast<int>(layout.shards.size());
        shard == 0 || layout.shards.back().size() == size) {
      size = shard < message.sizes_size() ? message.sizes(shard) : kFewestReplicas;
      layout.shards.emplace_back();
    }
    layout.shards.back().push_back(from_message(member));
  }
  if (message.joining_size() > 0) layout.joining.emplace();
  for (const auto& member : message.joining()) layout.joining->push_back(from_message(member));
  return is_well_formed(layout) ? layout : Layout{};
}

}  // namespace convoy::store
