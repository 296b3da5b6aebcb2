#include "support/places/place_judge.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/core/promises.h"

namespace convoy::testing {
namespace {

Frame frames_in_runs(const wire::Save& save) {
  Frame frames = 0;
  for (std::size_t index = 0; index + 1 < save.runs.size(); index += 2)
    frames += save.runs[index + 1] - save.runs[index];
  return frames;
}

}  // namespace

void PlaceJudge::complain(std::string problem) {
  spdlog::debug("wrong: {}", problem);
  problems_.push_back(std::move(problem));
}

void PlaceJudge::on_press(Id id, Time pressed_at) {
  Viewing& viewing = viewings_[id];
  viewing.pressed = ++clock_;
  viewing.pressed_at = pressed_at;
  viewing.played = std::max(viewing.played, pressed_at);
  viewing.press_answered = viewing.condemned = false;
  viewing.erased = 0;
}

void PlaceJudge::on_played(Id id, Time until) {
  viewings_[id].played = std::max(viewings_[id].played, until);
}

void PlaceJudge::on_sent(Id id, const wire::Save& save, Duration doubt) {
  ++counts_.sent;
  Viewing& viewing = viewings_[id];
  const Save& sent = viewing.saves[save.sequence] = {.frame = save.position,
                                                     .sent = ++clock_,
                                                     .played = viewing.played,
                                                     .pressed = viewing.pressed_at,
                                                     .doubt = doubt,
                                                     .paused = save.paused_ago.has_value(),
                                                     .entitled = save.claim || save.pressed_ago,
                                                     .runs = save.runs};
  const Frame play = std::min(save.played.value_or(kGlance), kGlance);
  viewing.sent_play = viewing.played;
  // The cap may have taken its row, and with it what the viewing had inherited.
  const bool unknown = counts_.capped && (!sent.entitled || play > frames_in_runs(save));
  viewing.most_play = std::max(viewing.most_play, unknown ? kGlance : play);
  if (save.from) viewing.sources.try_emplace(*save.from);
  const auto [entry, is_new] = places_.try_emplace(save.position);
  Place& place = entry->second;
  if (is_new) {
    place = {.viewing = id,
             .frame = save.position,
             .browser = save.client,
             .from = save.from,
             .least_play = play,
             .first = sent};
    viewing.frames.push_back(save.position);
    if (const auto source = save.from ? places_.find(*save.from) : places_.end();
        source != places_.end() && source->second.viewing != id && !erasing_) {
      const Place& from = source->second;
      place.least_play += viewings_[from.viewing].real != 0 && !from.glance && from.shown != 0
                              ? kGlance
                              : from.least_play;
    }
  } else if (viewing.played > place.played) {
    place.renewal = save.sequence;
    place.settled = place.gone = place.replaced = 0;
  }
  place.played = viewing.played;
  place.sequence = save.sequence;
  place.unnoticed_wait =
      std::max<Duration>(place.unnoticed_wait, save.stamp_ago ? promise::kRecovery : 24h);
  place.unanswered_since = place.unanswered_since.value_or(world_.now());
}

void PlaceJudge::on_answer(Id id, const wire::EdgeMessage& answer) {
  const auto check_told = [this](const std::vector<wire::KeptPlace>& told) {
    for (const wire::KeptPlace& place : told) {
      if (!places_.contains(place.frame)) complain("a place is offered that nobody saved");
    }
  };
  if (const auto* saved = std::get_if<wire::Saved>(&answer)) {
    on_stored(id, saved->sequence, /*first=*/true);
    check_told(saved->places);
  }
  const auto* unsaved = std::get_if<wire::Unsaved>(&answer);
  if (unsaved == nullptr || unsaved->reason != wire::UnsavedReason::kSuperseded) return;
  check_told(unsaved->places);
  if (unsaved->kept) return on_stored(id, unsaved->sequence, /*first=*/false);
  ++counts_.refused;
  if (!may_refuse_) complain("a save is refused, though nobody was erased");
}

void PlaceJudge::on_stored(Id id, std::uint64_t sequence, bool first) {
  ++(first ? counts_.first : counts_.kept);
  const Moment now = ++clock_;
  Viewing& viewing = viewings_[id];
  const Save& save = viewing.saves.at(sequence);
  Place& place = places_.at(save.frame);
  viewing.press_answered = viewing.press_answered || save.sent > viewing.pressed;
  for (const Frame frame : viewing.frames) {
    Place& earlier = places_.at(frame);
    if (sequence < earlier.sequence || !earlier.unanswered_since) continue;
    earlier.longest_wait = std::max(earlier.longest_wait, world_.now() - *earlier.unanswered_since);
    earlier.unanswered_since.reset();
    earlier.answered = now;
  }
  if (erasing_ || save.sent < erased_) return;
  if (place.stored == 0) place.stored = now;
  if (place.settled == 0 && sequence >= place.renewal) place.settled = now;
  const bool overtaken = sequence < viewing.saves.rbegin()->first;
  // Such a save need not show that its play came after an erasure.
  for (std::size_t index = 0; index + 1 < save.runs.size() && !(may_refuse_ && overtaken);
       index += 2)
    played_.try_emplace({save.runs[index], save.runs[index + 1]}, now);
  if (first || (save.entitled && !overtaken && !was_overtaken(id, save)))
    leads_.push_back({id, save, now, first});
  if (!first) return;
  if (last_first_ != 0 && last_first_ != id) ++counts_.takeovers;
  last_first_ = id;
}

// Of two that play, the one that was pressed later goes first, whichever saves first.
bool PlaceJudge::was_overtaken(Id id, const Save& claim) const {
  for (const auto& [other_id, other] : viewings_) {
    if (other_id == id || claim.paused) continue;
    for (const Save& save : other.saves | std::views::values | std::views::reverse) {
      if (!save.paused && save.pressed > claim.pressed - claim.doubt) return true;
      if (precedes(places_.at(save.frame).settled, claim.sent)) break;
    }
  }
  return false;
}

// A press that is still to be answered is dated by its save, which may be that long on the way.
// Another store's erasure may be in the future, and then no date helps.
void PlaceJudge::on_erasure_began() {
  erasing_ = may_refuse_ = true;
  leads_.clear();
  played_.clear();
  for (auto& [frame, place] : places_) {
    place.stored = place.settled = place.gone = place.replaced = 0;
    place.least_play = 0;
  }
  for (auto& [id, viewing] : viewings_) {
    const bool dated = restoring_ == 0 && viewing.pressed_at + promise::kRecovery < world_.now();
    viewing.condemned = right_clocks_ && (viewing.press_answered || dated);
    viewing.real = 0;
    for (auto& [frame, inherited] : viewing.sources) inherited.reset();
  }
}

void PlaceJudge::on_erasure_ended() {
  erasing_ = false;
  erased_ = ++clock_;
  for (auto& [id, viewing] : viewings_) {
    if (std::exchange(viewing.condemned, false) && viewing.erased == 0) viewing.erased = erased_;
  }
}

void PlaceJudge::on_foreign_restore(const std::vector<Frame>& frames) {
  for (const Frame frame : frames)
    places_.try_emplace(frame, Place{.viewing = frame, .frame = frame, .foreign = true});
  may_refuse_ = true;
  restoring_ = ++clock_;
}

void PlaceJudge::on_listing(Moment asked, const Listing& listing) {
  asked_ = asked;
  Offers offers;
  for (const wire::KeptPlace& offer : listing.offers) {
    const auto place = places_.find(offer.frame);
    if (place == places_.end() || place->second.viewing != offer.viewing)
      return complain(fmt::format("viewing {} never sent frame {}", offer.viewing, offer.frame));
    if (std::ranges::count(listing.offers, offer.viewing, &wire::KeptPlace::viewing) != 1)
      return complain(fmt::format("viewing {} has two places", offer.viewing));
    place->second.glance = offer.glance;
    offers.push_back(&place->second);
  }
  if (std::ssize(offers) > kPlaces + 1 ||
      std::ranges::count(offers, false, &Place::glance) > kPlaces)
    complain("too many places are offered");
  check_erased(listing);
  if (erasing_ || asked < erased_) return;
  check_glances(listing);
  check_kept(offers);
  if (!offers.empty()) check_first(*offers.front());
  check_order(offers);
  check_played(listing);
  note_offers(listing);
}

// What one listing has shown is as durable as what was acknowledged.
void PlaceJudge::note_offers(const Listing& listing) {
  const Moment now = ++clock_;
  for (const wire::KeptPlace& offer : listing.offers) {
    Place& place = places_.at(offer.frame);
    Viewing& viewing = viewings_[place.viewing];
    place.shown = std::max(place.shown, asked_);
    if (place.gone < asked_) place.gone = 0;
    if (place.foreign) continue;
    if (place.gone == 0) place.excused = false;
    if (place.stored == 0) place.stored = now;
    if (place.settled == 0 && place.renewal == 0) place.settled = now;
    if (!offer.glance && viewing.real == 0) viewing.real = now;
    if (!place.from || !places_.contains(*place.from)) continue;
    std::optional<Frame>& inherited = viewing.sources[*place.from];
    if (!inherited) inherited = most_play_at(*place.from, place.viewing);
    Place& source = places_.at(*place.from);
    if (source.replaced == 0 && source.viewing != place.viewing && !source.foreign &&
        precedes(source.settled, place.first.sent) && source.played < place.first.played)
      source.replaced = now;
  }
  for (auto& [frame, place] : places_) {
    // Under wrong clocks, its edge may yet have to correct its date.
    const Moment known = place.foreign                              ? place.shown
                         : right_clocks_ || !place.unanswered_since ? place.settled
                                                                    : 0;
    if (place.gone == 0 && precedes(known, asked_) && place.shown < asked_) place.gone = now;
  }
}

}  // namespace convoy::testing
