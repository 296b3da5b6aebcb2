#include <xxhash.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <tuple>

#include "protocol/positions/record.h"

namespace convoy {
namespace {

using Offers = boost::container::small_vector<const Place*, kMostRows + 1>;

// The client that a release up to 0.6.0 gave a restored place whose browser it did not know.
constexpr std::uint32_t kUnknownClient = std::numeric_limits<std::uint32_t>::max();

bool outranks(const Place& one, const Place& other) {
  return std::tuple(!one.restored, one.rank, one.viewing) >
         std::tuple(!other.restored, other.rank, other.viewing);
}

bool is_later(const Place* one, const Place* other) {
  return std::tuple(!one->restored, one->time, one->rank, one->viewing) >
         std::tuple(!other->restored, other->time, other->rank, other->viewing);
}

// A name for all of them but those left out, whatever their order.
std::uint32_t name_of(const Offers& places, bool (Place::*is_left_out)() const) {
  std::uint32_t name = 0;
  for (const Place* place : places) {
    const std::uint64_t viewing = boost::endian::native_to_big(place->viewing);
    if (!(place->*is_left_out)()) name += XXH32(&viewing, sizeof viewing, 0);
  }
  return name;
}

bool notes_hold(const Offers& real) {
  const std::uint32_t crowd = name_of(real, &Place::is_pushed_out);
  return std::ranges::all_of(real, [&](const Place* place) {
    return !place->is_pushed_out() || place->crowd == crowd + place->frame;
  });
}

// `offers` has the first place, and then the others from the latest on. While too many are no
// glance, the browser with the most loses its oldest, but not one that has come since the first.
// Those that were pushed out before lose before any other.
// Glances have no say in that, so the first is the one that would be without them.
void make_room_for_real_places(Offers& offers, bool trusts_notes) {
  Offers real;
  std::ranges::remove_copy_if(offers, std::back_inserter(real), &Place::is_glance);
  if (real.size() <= kMostPlaces) return;
  const Place* first = *std::ranges::min_element(
      real, [](const Place* one, const Place* other) { return outranks(*one, *other); });
  const Place* newest = real[real.front() == first ? 1 : 0];
  const auto crowding = [&](const Place* place) -> std::ptrdiff_t {
    if (place == first || (place == newest && !place->restored && place->time > first->rank))
      return 0;
    if (place->client == kUnknownClient) return 1;
    return std::ranges::count(real, place->client, &Place::client);
  };
  const bool by_notes = trusts_notes || notes_hold(real);
  const auto weakness = [&](const Place* place) {
    return std::pair(by_notes && place != first && place->is_pushed_out(), crowding(place));
  };
  while (real.size() > kMostPlaces) {
    const auto loser = std::ranges::max_element(real.rbegin(), real.rend(), {}, weakness);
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

Offers offers_of(const PositionRecord& record, bool trusts_notes) {
  Offers offers;
  const Place* first = record.first();
  if (first == nullptr) return offers;
  offers.push_back(first);
  for (const Place& row : record.rows) {
    if (&row != first && record.is_visible(row)) offers.push_back(&row);
  }
  std::sort(offers.begin() + 1, offers.end(), is_later);
  make_room_for_real_places(offers, trusts_notes);
  make_room_for_glances(offers);
  return offers;
}

}  // namespace

bool PositionRecord::is_visible(const Place& row) const {
  const PlaceMark* mark = mark_of(row.viewing);
  return row.frame != kNoPosition && (mark == nullptr || !mark->hides(row));
}

const Place* PositionRecord::first() const {
  const Place* best = nullptr;
  for (const Place& row : rows) {
    if ((best == nullptr || outranks(row, *best)) && is_visible(row)) best = &row;
  }
  return best;
}

std::optional<Frame> PositionRecord::place() const {
  const Place* row = first();
  return row == nullptr ? std::nullopt : std::optional(row->frame);
}

Places PositionRecord::shown() const {
  Places places;
  for (const Place* offer : offers_of(*this, /*trusts_notes=*/false)) places.push_back(*offer);
  return places;
}

std::optional<PositionRecord> PositionRecord::with_turns(bool trusted) const {
  const auto is_real = [&](const Place& row) { return !row.is_glance() && is_visible(row); };
  const bool crowded = rows.size() > kMostPlaces &&
                       std::ranges::count_if(rows, is_real) > std::ptrdiff_t{kMostPlaces};
  const Offers offers = crowded ? offers_of(*this, trusted) : Offers();
  const std::uint32_t crowd = name_of(offers, &Place::is_glance);
  std::optional<PositionRecord> turned;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const Place& row = rows[index];
    const bool out = crowded && std::ranges::count(offers, &row) == 0;
    const bool turns = out != row.is_pushed_out();
    if ((!turns && (!out || row.crowd == crowd + row.frame)) || !is_real(row)) continue;
    if (!turned) turned = *this;
    turned->rows[index].turns += turns ? 1 : 2;
    turned->rows[index].crowd = out ? crowd + row.frame : 0;
  }
  return turned;
}

bool PositionRecord::watched(const LectureCut& cut) const {
  const auto [begin, end] = cut.frames;
  if (begin >= end) return false;
  const auto reaches = [length = end - begin](std::uint64_t frames, std::uint64_t percent) {
    return 100 * frames >= percent * length;
  };
  const bool same_recording = progress.recording == cut.recording;
  // Releases up to 0.6.0 went by the first place alone, and kept nothing of what was played before.
  if (migrated_frame > begin) {
    const std::uint64_t since =
        same_recording ? frames_within(progress.runs, {migrated_frame, end}) : 0;
    if (reaches(migrated_frame - begin + since, 98) ||
        10 * since >= 9 * std::uint64_t{end - migrated_frame})
      return true;
  }
  return same_recording &&
         (progress.watched || reaches(frames_within(progress.runs, cut.frames), 90));
}

}  // namespace convoy
