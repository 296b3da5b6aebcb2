// A place may go missing only if it and four others were there together, and the rule names it.

#include <algorithm>
#include <ranges>

#include "support/places/place_judge.h"

namespace convoy::testing {

bool PlaceJudge::is_pushed_out(const Place& place, const Offers& offers) const {
  const bool real =
      place.least_play >= kGlance || precedes(viewings_.at(place.viewing).real, asked_);
  const Offers rivals = rivals_of(place, offers);
  // Places become fewer only when a viewing that has one continues from another's.
  const auto joins_two = [this](const Place* rival) {
    return rival->from && viewings_.at(rival->viewing).frames.front() != rival->frame;
  };
  const std::ptrdiff_t joined = std::ranges::count_if(rivals, joins_two);
  Place as = place;
  Offers chosen;
  as.glance = true;
  if (!real && std::ssize(offers) + joined >= kPlaces && gives_way(as, chosen, rivals)) return true;
  as.glance = false;
  return (real || most_play(place.viewing) >= kGlance) &&
         std::ranges::count(offers, false, &Place::glance) + joined >= kPlaces &&
         gives_way(as, chosen, rivals);
}

// Those that may have been on offer since it last was. A real one that had gone, and is
// back, is none.
PlaceJudge::Offers PlaceJudge::rivals_of(const Place& place, const Offers& offers) const {
  const Moment last_seen = place.shown != 0 ? place.shown : place.first.sent;
  Moment since = last_seen;
  // A write that crossed others chose among the places that its edge had read.
  for (const auto& [id, viewing] : viewings_) {
    if (id != place.viewing && std::ranges::count(offers, id, &Place::viewing) == 0) continue;
    for (const Write& write : viewing.writes | std::views::values) {
      if (!precedes(write.ended, last_seen)) since = std::min(since, write.informed);
    }
  }
  const bool has_newcomer = std::ranges::any_of(offers, [this](const Place* offer) {
    return !offer->foreign && !offer->glance &&
           !precedes(viewings_.at(offer->viewing).real, restoring_);
  });
  Offers rivals;
  for (const auto& [frame, other] : places_) {
    const bool offered = std::ranges::count(offers, &other) != 0;
    const auto viewing = viewings_.find(other.viewing);
    if (other.viewing == place.viewing || (other.shown == 0 && !offered) ||
        (precedes(other.gone, since) && !(offered && other.glance)) ||
        (!offered && other.shown < erased_))
      continue;
    // A restore only adds.
    if (other.foreign && other.shown == 0 && place.shown != 0 && !place.glance && !has_newcomer)
      continue;
    if (viewing == viewings_.end() || !precedes(viewing->second.erased, since))
      rivals.push_back(&other);
  }
  return rivals;
}

// Tries each way to complete `chosen` to four.
bool PlaceJudge::gives_way(const Place& place, Offers& chosen,
                           std::span<const Place* const> rivals) const {
  if (std::ssize(chosen) == kPlaces) return loses_among(place, chosen);
  for (std::size_t index = 0; index < rivals.size(); ++index) {
    const Place& rival = *rivals[index];
    const auto excludes = [&](const Place* other) {
      const auto replaces = [](const Place& heir, const Place& source) {
        return heir.from == source.frame && source.renewal == 0;
      };
      return other->viewing == rival.viewing || replaces(rival, *other) || replaces(*other, rival);
    };
    if ((rival.glance && !place.glance) || std::ranges::any_of(chosen, excludes)) continue;
    chosen.push_back(&rival);
    const bool found = gives_way(place, chosen, rivals.subspan(index + 1));
    chosen.pop_back();
    if (found) return true;
  }
  return false;
}

// The oldest glance goes. Among the rest, the browser with the most places loses its oldest. The
// first place and the new one stay.
bool PlaceJudge::loses_among(const Place& place, const Offers& four) const {
  const auto crowd = [&](const Place& member) {
    return std::ranges::count(four, member.browser, &Place::browser) +
           (place.browser == member.browser ? 1 : 0);
  };
  const auto should_go_instead = [&](const Place* other) {
    if (place.glance) return other->glance && is_older(*other, place);
    return !other->foreign && (crowd(*other) > crowd(place) ||
                               (crowd(*other) == crowd(place) && is_older(*other, place)));
  };
  const auto loses_beside = [&](const Place* first) {
    Offers others = four;
    std::erase(others, first);
    const auto may_be_new = [&](const Place* one) {
      return !is_older(*one, place) &&
             std::ranges::none_of(others, [&](const Place* two) { return is_older(*one, *two); });
    };
    Offers instead;
    std::ranges::copy_if(others, std::back_inserter(instead), should_go_instead);
    return instead.empty() || (instead.size() == 1 && may_be_new(instead.front()));
  };
  return std::ranges::any_of(
      four, [&](const Place* first) { return may_lead(*first, four) && loses_beside(first); });
}

// Unless another of them has certainly overtaken it.
bool PlaceJudge::may_lead(const Place& place, const Offers& four) const {
  if (place.foreign) return false;
  return !right_clocks_ || std::ranges::none_of(leads_, [&](const Lead& lead) {
    const auto is_past = [&](const Place* other) {
      return other != &place && other->viewing == lead.viewing && other->frame >= lead.save.frame;
    };
    return lead.was_first && !lead.lapsed && std::ranges::any_of(four, is_past) &&
           latest_date(place) < lead.save.played - lead.save.doubt;
  });
}

}  // namespace convoy::testing
