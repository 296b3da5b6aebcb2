#include "model/ledger.h"

#include <fmt/format.h>

#include <algorithm>

namespace convoy::testing {
namespace {

void raise(std::uint64_t& number, std::uint64_t to) { number = std::max(number, to); }

bool lists(const Places& places, const Place& place) {
  return std::ranges::count(places, place.viewing, &Place::viewing) != 0;
}

}  // namespace

void Ledger::on_continued(std::uint64_t viewing, Frame frame) {
  on_playing(viewing);
  continued_[frame].insert(viewing);
  if (!saves_of_.contains(frame)) return complain(fmt::format("nobody saved frame {}", frame));
  for (const auto& [other, sequence] : saves_of_[frame]) {
    if (other != viewing) raise(excused_[other], sequence);
  }
}

void Ledger::on_sent(std::uint64_t viewing, const wire::Save& save) {
  saves_of_[save.position].emplace(viewing, save.sequence);
  first_sent_.try_emplace({viewing, save.sequence}, ++clock_);
  // A resend has a new sequence, and is still the place from which they continued.
  for (const std::uint64_t other : continued_[save.position]) on_continued(other, save.position);
}

void Ledger::on_stored(std::uint64_t viewing, std::uint64_t sequence, bool first) {
  ++(first ? acknowledgements_ : kept_);
  raise(floor_.stored[viewing], sequence);
  if (!first) return;
  raise(floor_.first[viewing], first_sent_.at({viewing, sequence}));
  if (last_first_ != 0 && last_first_ != viewing) ++takeovers_;
  last_first_ = viewing;
}

void Ledger::on_told(const std::vector<wire::KeptPlace>& places) {
  for (const wire::KeptPlace& place : places) {
    if (!saves_of_.contains(place.frame)) complain("a place is offered that nobody saved");
  }
}

// When a fifth comes, the browser with the most places loses its oldest. The first place and the
// new one always stay.
void Ledger::on_write(const Places& before, const Places& after) {
  std::vector<Place> all(after.begin(), after.end());
  std::ranges::copy_if(before, std::back_inserter(all),
                       [&](const Place& place) { return !lists(after, place); });
  if (after.size() != kMostPlaces || all.size() != kMostPlaces + 1) return;
  const Place& gone = all.back();
  const auto crowd = [&](const Place& place) {
    return std::ranges::count(all, place.client, &Place::client);
  };
  const auto should_go_instead = [&](const Place& place) {
    return lists(before, place) &&
           (crowd(place) > crowd(gone) || (place.client == gone.client && place.time < gone.time));
  };
  if (std::any_of(after.begin() + 1, after.end(), should_go_instead)) return;
  raise(excused_[gone.viewing], gone.sequence);
}

void Ledger::on_answer(const Floor& floor, const PositionRecord& record) {
  for (const Place& place : record.places) {
    if (!saves_of_[place.frame].contains({place.viewing, place.sequence})) {
      complain(fmt::format("viewing {} never sent frame {}", place.viewing, place.frame));
    }
    if (std::ranges::count(record.places, place.viewing, &Place::viewing) != 1) {
      complain(fmt::format("viewing {} has two places", place.viewing));
    }
  }
  for (const auto& [viewing, sequence] : floor.stored) {
    const auto place = std::ranges::find(record.places, viewing, &Place::viewing);
    const bool held = place != record.places.end() && place->sequence >= sequence;
    if (!held && excused_[viewing] < sequence) {
      complain(fmt::format("save {} of viewing {} is lost", sequence, viewing));
    }
  }
  const std::uint64_t first = record.places.empty() ? 0 : record.places[0].viewing;
  for (const auto& [viewing, sent] : floor.first) {
    if (viewing != first && last_played_[first] < sent) {
      complain(fmt::format("viewing {} is first, though {} was saved after it last played", first,
                           viewing));
    }
  }
}

}  // namespace convoy::testing
