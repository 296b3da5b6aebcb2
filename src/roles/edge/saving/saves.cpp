#include "roles/edge/saving/saves.h"

#include <utility>

namespace convoy {
namespace {

WallTime before(WallTime time, Duration by) { return time - std::min<WallTime>(time, by / 1us); }

std::uint64_t for_wire(WallTime time) { return std::min(time, wire::kLargestInteger); }

// It is `clock` at `now`.
void date(DatedSave& dated, Time now, WallTime clock) {
  dated.came = before(clock, now - std::min(dated.received, now));
  if (dated.stamp != 0) {
    dated.written_after = dated.stamp + dated.save.stamp_ago.value_or(0s) / 1us;
    dated.recent = dated.written_after > before(dated.came, promise::kRecovery);
  }
  if (dated.earliest_sent) {
    dated.written_after =
        std::max(dated.written_after, before(dated.came, dated.received - *dated.earliest_sent));
  }
  dated.written_after = std::min(dated.written_after, dated.came);
}

}  // namespace

std::vector<wire::KeptPlace> places_for_players(const PositionRecord& record,
                                                std::uint64_t viewing) {
  std::vector<wire::KeptPlace> places;
  for (const Place& place : record.shown()) {
    if (viewing != 0 && place.viewing == viewing) continue;
    places.push_back({place.frame, place.viewing & wire::kLargestInteger, place.time / (1s / 1us),
                      place.is_glance()});
  }
  return places;
}

std::optional<wire::KeptPlace> progress_place(const PositionRecord& record) {
  const std::vector<wire::KeptPlace> places = places_for_players(record);
  if (places.empty()) return std::nullopt;
  const auto found = std::ranges::find(places, false, &wire::KeptPlace::glance);
  return found == places.end() ? places.front() : *found;
}

void Saves::set_lecture(const LectureInfo& lecture) {
  follow_lecture(lecture);
  played_recording_ = cut_.recording;
}

void Saves::begin_at(std::optional<Frame> frame) {
  began_at_ = frame;
  client_ = frame.value_or(0);
}

DatedSave Saves::receive(Time now, const wire::Save& save, bool with_play) {
  DatedSave dated{
      .save = save, .early = is_new(), .received = now, .stamp = save.stamp.value_or(stamp_)};
  // The lecture's end is no bound, as a trim can be undone.
  dated.save.position = std::min(save.position, kNoPosition - 1);
  if (!with_play) {
    // The first one here was written after the admission, and the player's timer tells how much
    // later this one was.
    if (!first_pressed_ago_) first_pressed_ago_ = save.pressed_ago;
    const Duration later = save.pressed_ago.value_or(0s) - first_pressed_ago_.value_or(0s);
    dated.earliest_sent =
        opened_ + std::clamp<Duration>(later, 0s, std::max<Duration>(now - opened_, 0s));
  }
  return dated;
}

PlaceUpdate Saves::update_for(Time now, DatedSave& dated) const {
  const WallTime clock = store_.clock(now, key_);
  if (dated.came == 0) date(dated, now, clock);
  const wire::Save& save = dated.save;
  const Duration paused_ago = save.paused_ago.value_or(0s);
  const WallTime pressed = save.pressed_ago ? before(dated.written_after, *save.pressed_ago) : 0;
  const Frame played = std::min<Frame>(save.played.value_or(kGlanceFrames), kGlanceFrames);
  PlaceUpdate update{.place = {.viewing = viewing_,
                               .sequence = save.sequence,
                               .frame = save.position,
                               .time = before(dated.came, paused_ago),
                               .client = save.client != 0 ? save.client : client_,
                               .generation = std::max(save.epoch, pressed),
                               .played = static_cast<std::uint16_t>(played)},
                     .played_after = std::max(rank_, save.rank),
                     .claim = save.claim,
                     .paused = save.paused_ago.has_value(),
                     .from = save.from,
                     .began_at = began_at_,
                     .cut = cut_};
  if (save.claim || (save.pressed_ago && save.paused_ago)) {
    // The first place may have been dated by a clock that is behind this one.
    const Duration doubt = (clock - std::min(clock, store_.least_clock(now, key_))) * 1us;
    // A ticket's stamp is later than the first place of its time, whatever the clocks say.
    const WallTime ticket = save.claim ? save.stamp.value_or(stamp_) : 0;
    update.played_after =
        std::max({update.played_after, ticket, before(dated.written_after, doubt + paused_ago)});
  }
  if (save.untrimmed_recording.value_or(played_recording_) != cut_.recording) {
    update.runs.emplace();
  } else if (save.played || !save.runs.empty()) {
    PlayedRuns& runs = update.runs.emplace();
    for (std::size_t index = 0; index + 1 < save.runs.size(); index += 2)
      runs.push_back({save.runs[index], save.runs[index + 1]});
  }
  return update;
}

bool Saves::renews_rank(Time now, const PositionStore::Result& result) {
  const Place* first = result.record ? result.record->first() : nullptr;
  if (first == nullptr || first->viewing != viewing_ || result.intact_since == Time::min())
    return false;
  // The answer says since when the shard is known not to have gone back in time.
  if (std::exchange(intact_since_, result.intact_since) == result.intact_since) return false;
  const WallTime intact = std::min(
      first->time, before(store_.clock(now, key_), now - std::min(result.intact_since, now)));
  if (first->rank >= intact) return false;
  rank_ = first->time;
  return true;
}

wire::Ticket Saves::ticket(Time now, const wire::Save& save, const PositionRecord& record) {
  const Place* first = record.first();
  stamp_ = for_wire(std::max(store_.clock(now, key_), first == nullptr ? 1 : first->time + 1));
  return {save.sequence, save.epoch, record.place(), places_for_players(record, viewing_), stamp_};
}

wire::EdgeMessage Saves::answer(Time now, const DatedSave& dated, const PositionRecord& record) {
  const wire::Save& save = dated.save;
  const Place* own = record.row_of(viewing_);
  const Place* first = record.first();
  rank_ = own != nullptr && own == first ? own->rank : 0;
  if (own == nullptr && record.mark_of(viewing_) == nullptr)
    return answer_after_erasure(now, dated, record);
  began_at_.reset();
  const std::uint64_t epoch = for_wire(record.generation);
  if (own != nullptr && own == first) {
    return wire::Saved{save.sequence, own->sequence == save.sequence ? own->frame : save.position,
                       epoch, places_for_players(record, viewing_), for_wire(rank_)};
  }
  // Only the player knows whether it still plays, or how long ago it stopped.
  const bool may_be_later = first != nullptr && save.pressed_ago && save.paused_ago &&
                            !dated.recent && before(dated.came, *save.paused_ago) > first->time;
  if (own != nullptr && (save.claim || may_be_later)) return ticket(now, save, record);
  return wire::Unsaved{save.sequence, wire::UnsavedReason::kSuperseded,    record.place(), true,
                       epoch,         places_for_players(record, viewing_)};
}

// Only a press after the erasure earns its generation, and the dates have not shown one.
wire::EdgeMessage Saves::answer_after_erasure(Time now, const DatedSave& dated,
                                              const PositionRecord& record) {
  const wire::Save& save = dated.save;
  // One that is dated in the future says nothing of the order.
  const WallTime erased = before(record.generation, kErasureMargin);
  const bool pressed_before = save.pressed_ago && before(dated.came, *save.pressed_ago) < erased &&
                              erased <= store_.clock(now, key_);
  const bool may_be_held_up = save.pressed_ago && save.stamp && !dated.recent;
  if (pressed_before || (!save.claim && !may_be_held_up)) {
    return wire::Unsaved{.sequence = save.sequence,
                         .reason = wire::UnsavedReason::kSuperseded,
                         .position = record.place(),
                         .places = places_for_players(record)};
  }
  wire::Ticket again = ticket(now, save, record);
  if (!may_be_held_up) again.epoch = for_wire(record.generation);
  return again;
}

}  // namespace convoy
