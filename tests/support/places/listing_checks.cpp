#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/core/promises.h"
#include "support/places/place_judge.h"

namespace convoy::testing {
namespace {

// Edges read the store's clock across a network, so their dates differ by this much.
constexpr Duration kClockError = 3ms;

}  // namespace

void PlaceJudge::check_erased(const Listing& listing) {
  for (const Id id : listing.viewings) {
    if (precedes(viewings_[id].erased, asked_))
      complain(fmt::format("viewing {} is stored after an erasure, with no press", id));
  }
  const auto is_foreign = [this](const auto& offer) { return places_.at(offer.frame).foreign; };
  if (precedes(erased_, asked_) && std::ranges::any_of(listing.offers, is_foreign))
    complain("a restore has undone an erasure");
}

void PlaceJudge::check_glances(const Listing& listing) {
  for (const wire::KeptPlace& offer : listing.offers) {
    const Place& place = places_.at(offer.frame);
    const Moment real = viewings_[offer.viewing].real;
    if (offer.glance && (place.foreign || place.least_play >= kGlance || precedes(real, asked_)))
      complain(fmt::format("the place at {} is taken for a glance", offer.frame));
    if (!offer.glance && !place.foreign && real == 0 && most_play(offer.viewing) < kGlance)
      complain(fmt::format("the glance at {} is taken for more", offer.frame));
  }
}

Frame PlaceJudge::most_play(Id id) const {
  const Viewing& viewing = viewings_.at(id);
  Frame play = viewing.most_play;
  for (const auto& [frame, inherited] : viewing.sources)
    play += inherited ? *inherited : most_play_at(frame, id);
  return std::min(play, kGlance);
}

// The play of a source that may have moved on or gone is unknown.
Frame PlaceJudge::most_play_at(Frame source, Id heir) const {
  const Place& place = places_.at(source);
  if (place.foreign || place.viewing == heir || place.excused || erased_ != 0) return kGlance;
  const Viewing& viewing = viewings_.at(place.viewing);
  const bool has_other_heir = std::ranges::any_of(viewings_, [&](const auto& other) {
    return other.first != heir && other.second.sources.contains(source);
  });
  if (viewing.frames.back() != source || viewing.real != 0 || has_other_heir) return kGlance;
  return most_play(place.viewing);
}

void PlaceJudge::check_kept(const Offers& offers) {
  for (const Place* offer : offers) {
    if (precedes(offer->replaced, asked_))
      complain(fmt::format("the replaced place at {} is back", offer->frame));
  }
  for (const auto& [id, viewing] : viewings_) {
    const auto latest_first = viewing.frames | std::views::reverse;
    const auto floor = std::ranges::find_if(
        latest_first, [&](Frame frame) { return precedes(places_.at(frame).stored, asked_); });
    if (floor == latest_first.end()) continue;
    if (const auto offer = std::ranges::find(offers, id, &Place::viewing); offer != offers.end()) {
      if ((*offer)->frame < *floor)
        complain(fmt::format("viewing {} is at {} after {}", id, (*offer)->frame, *floor));
      continue;
    }
    // A later save of it may be stored too, and be the one that went.
    const auto has_left = [&](Frame frame) {
      Place& place = places_.at(frame);
      const auto continues = [&](const auto& other) {
        return other.first != id && other.second.sources.contains(frame);
      };
      if (place.excused || std::ranges::any_of(viewings_, continues)) return true;
      place.excused = is_pushed_out(place, offers);
      counts_.pushed_out += place.excused ? 1 : 0;
      return place.excused;
    };
    if (std::ranges::none_of(std::ranges::find(viewing.frames, *floor), viewing.frames.end(),
                             has_left))
      complain(fmt::format("the place at {} is lost after it was stored", *floor));
  }
}

bool PlaceJudge::descends(const Place& place, Frame ancestor) const {
  // A device's later sitting keeps its id, and so what its earlier ones continued from.
  const auto viewing = viewings_.find(place.viewing);
  return viewing != viewings_.end() &&
         std::ranges::any_of(viewing->second.sources | std::views::keys, [&](Frame source) {
           return ancestor <= source && source < place.frame &&
                  (source == ancestor || descends(places_.at(source), ancestor));
         });
}

void PlaceJudge::check_first(const Place& first) {
  if (first.foreign || !right_clocks_) return;
  const Viewing& viewing = viewings_.at(first.viewing);
  for (Lead& lead : leads_) {
    if (lead.lapsed || lead.viewing == first.viewing) continue;
    const Duration behind = lead.save.played - viewing.sent_play;
    if (behind <= 0s || descends(first, lead.save.frame)) continue;
    if (!lead.was_first) {
      const Time latest = latest_date(places_.at(viewing.frames.back()));
      if (lead.known < asked_ && latest < lead.save.played - lead.save.doubt - kClockError)
        complain(fmt::format("{} is first, and not the later {}", first.frame, lead.save.frame));
      continue;
    }
    lead.lapsed = is_tie(viewing, lead);
    if (!lead.lapsed && lead.known < asked_) {
      return complain(fmt::format("{} is first, though {} was, and played {} ms later", first.frame,
                                  lead.save.frame, behind / 1ms));
    }
    counts_.ties += lead.lapsed && lead.known < asked_ ? 1 : 0;
  }
}

// Their writes crossed. Then they must have played too close together for their dates to tell, or
// within one save's time if a third crossed them too. Or a press overtakes the save of an earlier
// one, as it would have if it had come first, but not the save before that.
bool PlaceJudge::is_tie(const Viewing& first, const Lead& lead) const {
  const auto has_crossed = [&](const Viewing& viewing) {
    return std::ranges::any_of(viewing.writes | std::views::values, [&](const Write& write) {
      return write.informed < lead.known && !precedes(write.ended, lead.save.sent);
    });
  };
  const auto follows = [&](const Lead& next) {
    return next.viewing == lead.viewing && next.was_first && next.save.sent > lead.known;
  };
  if (!has_crossed(first)) return false;
  const bool three = std::ranges::count_if(viewings_ | std::views::values, has_crossed) > 2;
  const Duration doubt = lead.save.doubt + (three ? promise::kLongestSave : kClockError);
  return lead.save.played - first.sent_play <= doubt ||
         ((!lead.save.entitled || first.pressed_at > lead.save.pressed) &&
          std::ranges::none_of(leads_, follows));
}

void PlaceJudge::check_order(const Offers& offers) {
  for (std::size_t index = 0; index < offers.size(); ++index) {
    const Place& place = *offers[index];
    for (const Place* behind : offers | std::views::drop(index + 1)) {
      if (place.foreign && !behind->foreign)
        complain("a place of another store is above a live one");
      else if (index > 0 && is_older(place, *behind))
        complain(fmt::format("{} is listed above the later {}", place.frame, behind->frame));
    }
  }
}

// A viewing's date never falls, so the waits of its earlier saves count too.
Time PlaceJudge::latest_date(const Place& place) const {
  Time latest = place.played;
  for (const Frame frame : viewings_.at(place.viewing).frames) {
    if (frame > place.frame) break;
    const Place& sent = places_.at(frame);
    const Duration wait =
        std::max(sent.longest_wait, world_.now() - sent.unanswered_since.value_or(world_.now()));
    latest = std::max(latest, sent.played + std::min(wait, sent.unnoticed_wait));
  }
  return latest + kClockError;
}

// Beyond doubt.
bool PlaceJudge::is_older(const Place& place, const Place& other) const {
  if (place.foreign || other.foreign) return !other.foreign;
  if (right_clocks_)
    return latest_date(place) < other.first.played - other.first.doubt - kClockError;
  return !other.first.paused && precedes(other.answered, asked_) && !place.unanswered_since &&
         place.answered < other.first.sent;
}

void PlaceJudge::check_played(const Listing& listing) {
  for (const auto& [run, stored] : played_) {
    const auto holds = [&run = run](const PlayedRun& kept) {
      return kept.first <= run.first && run.end <= kept.end;
    };
    if (stored < asked_ && std::ranges::none_of(listing.played, holds))
      complain(fmt::format("the play from frame {} is lost", run.first));
  }
}

}  // namespace convoy::testing
