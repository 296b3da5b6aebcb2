#include "protocol/positions/record.h"

#include <algorithm>
#include <functional>
#include <span>
#include <tuple>

namespace convoy {
namespace {

constexpr std::uint32_t kFirstRestored = kRestoredClient << 16;

// An update moves no place in its list, so this order is made on reading.
void order_behind_first(std::span<Place> places) {
  if (places.empty()) return;
  std::ranges::stable_sort(places.subspan(1), std::greater(), [](const Place& place) {
    return std::pair(is_live(place), place.time);
  });
}

auto rank_of_copy(const Place& place) {
  return std::tuple(place.viewing, place.sequence, place.frame != kNoPosition, place);
}

bool share_browser(const Place& one, const Place& other) {
  if (is_live(one) && is_live(other)) return one.client == other.client;
  if (one.client == kRestoredClient || other.client == kRestoredClient) return one == other;
  return restored_client(one.client) == restored_client(other.client);
}

}  // namespace

std::uint32_t restored_client(std::uint32_t client) {
  return client >= kFirstRestored ? client
                                  : kFirstRestored + client % (kRestoredClient - kFirstRestored);
}

std::uint32_t live_client(std::uint32_t client) {
  return client >= kFirstRestored ? client / 2 : client;
}

bool is_live(const Place& place) { return place.client < kFirstRestored; }

Places PositionRecord::shown() const {
  Places shown;
  std::ranges::copy_if(places, std::back_inserter(shown),
                       [](const Place& place) { return place.frame != kNoPosition; });
  order_behind_first({shown.data(), shown.size()});
  return shown;
}

std::optional<Frame> PositionRecord::place() const {
  const Places all = shown();
  return all.empty() ? std::nullopt : std::optional(all.front().frame);
}

PositionRecord merged(const PositionRecord& one, const PositionRecord& other) {
  const auto [low, high] = std::minmax(one, other, [](const auto& left, const auto& right) {
    return std::pair(left.revision, left.places.size()) <
           std::pair(right.revision, right.places.size());
  });
  PositionRecord both = high;
  if (low.revision == high.revision) {
    for (std::size_t slot = 0; slot < low.places.size(); ++slot) {
      both.places[slot] = std::ranges::max(low.places[slot], high.places[slot], {}, rank_of_copy);
    }
  }
  both.reserved = std::max(one.reserved, other.reserved);
  both.erased = std::max(one.erased, other.erased);
  both.day = std::max(one.day, other.day);
  return both;
}

std::optional<PositionRecord> accepted(const std::optional<PositionRecord>& held,
                                       const PlaceUpdate& update) {
  if (!held) return std::nullopt;
  PositionRecord record = *held;
  const auto own = std::ranges::find(record.places, update.place.viewing, &Place::viewing);
  if (own == record.places.end() || own->sequence >= update.place.sequence) return std::nullopt;
  // A late pause of the first place must not seem later than one that is about to overtake it.
  const WallTime time = own == record.places.begin()
                            ? std::max(own->time, update.place.time)
                            : time_of_save(held->places, own->viewing, update.place.time);
  *own = update.place;
  own->time = time;
  record.day = update.day;
  return record;
}

WallTime time_of_save(const Places& places, std::uint64_t viewing, WallTime clock) {
  for (const Place& place : places)
    clock = std::max(clock, place.time + (place.viewing == viewing ? 0 : 1));
  return clock;
}

Places with_room(std::vector<Place> places, std::uint64_t spared) {
  order_behind_first(places);
  const auto crowding = [&](const Place& place) {
    const bool stays = spared != 0 && place.viewing == spared;
    return stays ? 0 : std::ranges::count_if(places, std::bind_front(share_browser, place));
  };
  while (places.size() > kMostPlaces) {
    const auto last =
        std::ranges::max_element(places.rbegin(), std::prev(places.rend()), {}, crowding);
    places.erase(std::prev(last.base()));
  }
  return {places.begin(), places.end()};
}

}  // namespace convoy
