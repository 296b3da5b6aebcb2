#include <algorithm>
#include <tuple>

#include "protocol/positions/record.h"

namespace convoy {
namespace {

using Offers = boost::container::small_vector<const Place*, 2 * kMostPlaces>;

// The client that a release up to 0.6.0 gave a restored place whose browser it did not know.
constexpr std::uint32_t kUnknownClient = std::numeric_limits<std::uint32_t>::max();

bool is_later(const Place* one, const Place* other) {
  return std::tuple(!one->restored, one->time, one->rank, one->viewing) >
         std::tuple(!other->restored, other->time, other->rank, other->viewing);
}

const Place* first_of(const PlaceRows& rows) {
  const auto standing = [](const Place& row) {
    return std::tuple(row.is_visible(), !row.restored, row.rank, row.viewing);
  };
  const auto best = std::ranges::max_element(rows, {}, standing);
  return best == rows.end() || !best->is_visible() ? nullptr : &*best;
}

// `offers` has the first place, and then the others from the latest on. While too many are no
// glance, those that were pushed out before lose. Then the browser with the most loses its oldest,
// but not the first place, nor one that has come since.
void make_room_for_real_places(Offers& offers) {
  Offers real;
  std::ranges::remove_copy_if(offers, std::back_inserter(real), &Place::is_glance);
  if (real.size() <= kMostPlaces) return;
  const Place* first = offers.front();
  const Place* newest = real[real.front() == first ? 1 : 0];
  const auto crowding = [&](const Place* place) -> std::ptrdiff_t {
    if (place == first || (place == newest && !place->restored && place->time > first->rank))
      return 0;
    if (place->client == kUnknownClient) return 1;
    return std::ranges::count(real, place->client, &Place::client);
  };
  const auto is_out = [&](const Place* place) { return place != first && place->pushed_out; };
  while (real.size() > kMostPlaces) {
    auto loser = std::ranges::find_if(real.rbegin(), real.rend(), is_out);
    if (loser == real.rend())
      loser = std::ranges::max_element(real.rbegin(), real.rend(), {}, crowding);
    offers.erase(std::ranges::find(offers, *loser));
    real.erase(std::prev(loser.base()));
  }
}

// They take the room that is left. The one that the student is at, or has just left, may be a
// fifth.
void make_room_for_glances(Offers& offers) {
  const bool has_latest = offers.size() > 1 && offers[1]->is_glance() && !offers[0]->is_glance() &&
                          is_later(offers[1], offers[0]);
  for (std::size_t index = offers.size() - 1; index > (has_latest ? 1 : 0); --index) {
    if (offers.size() > kMostPlaces && offers[index]->is_glance())
      offers.erase(offers.begin() + static_cast<std::ptrdiff_t>(index));
  }
}

Offers offers_of(const PlaceRows& rows) {
  Offers offers;
  const Place* first = first_of(rows);
  if (first == nullptr) return offers;
  offers.push_back(first);
  for (const Place& row : rows) {
    if (&row != first && row.is_visible()) offers.push_back(&row);
  }
  std::sort(offers.begin() + 1, offers.end(), is_later);
  make_room_for_real_places(offers);
  make_room_for_glances(offers);
  return offers;
}

}  // namespace

std::optional<Place> PositionRecord::first() const {
  const PlaceRows all = places();
  const Place* row = first_of(all);
  return row == nullptr ? std::nullopt : std::optional(*row);
}

std::optional<Frame> PositionRecord::place() const {
  const std::optional<Place> row = first();
  return row ? std::optional(row->frame) : std::nullopt;
}

Places PositionRecord::shown() const {
  const PlaceRows all = places();
  Places offered;
  for (const Place* offer : offers_of(all)) offered.push_back(*offer);
  return offered;
}

void PositionRecord::note_pushed_out(WallTime written) {
  const Offers offers = offers_of(rows);
  for (Place& row : rows) {
    const bool out = !row.is_glance() && std::ranges::count(offers, &row) == 0;
    if (!row.is_visible() || out == row.pushed_out) continue;
    row.pushed_out = out;
    row.written = written;
  }
}

}  // namespace convoy
