#include "roles/edge/saving/saves.h"

#include <utility>

namespace convoy {
namespace {

WallTime before(WallTime time, Duration by) { return time - std::min<WallTime>(time, by / 1us); }

std::uint64_t for_wire(WallTime time) { return std::min(time, wire::kLargestInteger); }

// A save that took longer than this to come is dated by its stamp.
constexpr Duration kHeldUp = 1s;

PlayedRuns runs_in(const wire::Save& save) {
  PlayedRuns runs;
  for (std::size_t index = 0; index + 1 < save.runs.size(); index += 2)
    runs.push_back({save.runs[index], save.runs[index + 1]});
  return runs;
}

// A player reports each run until it is stored, and a press until any save is.
bool was_stored_before(const wire::Save& save) {
  if (!save.claim && !save.pressed_ago && !save.from) return true;
  return !save.runs.empty() && save.played > frames_within(runs_in(save), {0, kNoPosition});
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

std::optional<wire::KeptPlace> progress_place(const PositionRecord& record, const LectureCut& cut) {
  const std::vector<wire::KeptPlace> places = places_for_players(record);
  if (places.empty()) return std::nullopt;
  const auto found = std::ranges::find(places, false, &wire::KeptPlace::glance);
  const bool usable =
      found != places.end() && found->frame >= cut.frames.first && found->frame <= cut.frames.end;
  return usable ? *found : places.front();
}

LectureCut cut_of(const LectureInfo& lecture) {
  const LectureCut cut{lecture.untrimmed_recording, {lecture.first, lecture.frames}};
  const RecordingCut& first = lecture.first_cut;
  if (first == RecordingCut()) return cut;
  return {cut.recording, cut.frames, first.recording, {first.first, first.end}};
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

void Saves::date(Time now, DatedSave& dated) {
  dated.came = before(store_.clock(now, key_), now - std::min(dated.received, now));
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

Duration Saves::held_up(const DatedSave& dated) {
  if (dated.stamp == 0 || !dated.save.stamp_ago) return 0s;
  if (stamped_.stamp != dated.stamp) stamped_ = {dated.stamp, dated.came, dated.received};
  const WallTime came =
      stamped_.came + std::max<Duration>(dated.received - stamped_.received, 0s) / 1us;
  const WallTime sent = std::min(came, dated.stamp + *dated.save.stamp_ago / 1us);
  Duration held = static_cast<std::int64_t>(came - sent) * 1us;
  if (dated.earliest_sent) held = std::min(held, dated.received - *dated.earliest_sent);
  return held > kHeldUp ? held : 0s;
}

PlaceUpdate& Saves::update_for(Time now, DatedSave& dated) {
  if (dated.update) return *dated.update;
  date(now, dated);
  const WallTime clock = store_.clock(now, key_);
  // Other places may have been dated by a clock that is behind this one.
  const Duration doubt = (clock - std::min(clock, store_.least_clock(now, key_))) * 1us;
  const wire::Save& save = dated.save;
  const Duration paused_ago = save.paused_ago.value_or(0s);
  // A start is a press, for a player that does not date its own.
  const WallTime pressed = save.pressed_ago         ? before(dated.written_after, *save.pressed_ago)
                           : save.claim && is_new() ? before(clock, now - opened_)
                                                    : 0;
  const Frame played = std::min<Frame>(save.played.value_or(kGlanceFrames), kGlanceFrames);
  PlaceUpdate update{.place = {.viewing = viewing_,
                               .sequence = save.sequence,
                               .frame = save.position,
                               .time = before(dated.came, paused_ago),
                               .client = save.client != 0 ? save.client : client_,
                               .generation = std::max(save.epoch, pressed),
                               .played = static_cast<std::uint16_t>(played),
                               .paused = save.paused_ago.has_value(),
                               .clock = clock},
                     .claim = save.claim,
                     .from = save.from,
                     .began_at = began_at_,
                     .cut = cut_,
                     .held_up = held_up(dated),
                     .doubt = doubt,
                     .pressed_by = save.pressed_ago ? before(dated.came, *save.pressed_ago) : 0,
                     .stored_before = !is_new() && was_stored_before(save),
                     .was_first = std::max(rank_, save.rank)};
  if (save.claim || (save.pressed_ago && save.paused_ago)) {
    // A ticket's stamp is later than the first place of its time, whatever the clocks say.
    const WallTime ticket = save.claim ? save.stamp.value_or(stamp_) : 0;
    update.played_after = std::max(ticket, before(dated.written_after, doubt + paused_ago));
  }
  if (save.untrimmed_recording.value_or(played_recording_) != cut_.recording)
    update.runs.emplace();
  else if (save.played || !save.runs.empty())
    update.runs = runs_in(save);
  return dated.update.emplace(std::move(update));
}

std::optional<PositionRecord> Saves::routine_write(Time now, DatedSave& dated, bool in_haste) {
  const wire::Save& save = dated.save;
  const bool repeats = std::exchange(last_frame_, save.position) == save.position;
  // A date by the edge's own clock could pass an erasure or later saves.
  if (save.claim || save.pressed_ago || save.from || is_new() || store_.clock(now, key_) == 0)
    return std::nullopt;
  const bool moves =
      known_ && !repeats && known_->sequence < save.sequence && known_->frame != save.position;
  if (!moves && (!in_haste || !save.played || save.paused_ago)) return std::nullopt;
  const PlaceUpdate& update = update_for(now, dated);
  if (update.held_up != 0s && !in_haste) return std::nullopt;
  return own_change(moves ? known_ : std::nullopt, rank_ != 0, update);
}

std::optional<PositionRecord> Saves::decide(Time now, DatedSave& dated,
                                            const PositionStore::Result& result) {
  PlaceUpdate& update = update_for(now, dated);
  // A step of the clocks since the save came is no time that has passed.
  update.now = dated.came + (now - std::min(dated.received, now)) / 1us;
  if (result.intact_since != Time::min())
    update.intact_since = before(store_.clock(now, key_), now - std::min(result.intact_since, now));
  return result.record ? accepted(*result.record, update) : accepted({}, update);
}

WallTime Saves::stamp(Time now, WallTime at_least) {
  const WallTime stamp = for_wire(std::max(store_.clock(now, key_), at_least));
  stamped_ = {stamp, stamp, now};
  return stamp;
}

wire::Ticket Saves::ticket(Time now, const wire::Save& save, const PositionRecord& record) {
  const std::optional<Place> first = record.first();
  stamp_ = stamp(now, first ? first->time + 1 : 1);
  return {save.sequence, save.epoch, record.place(), places_for_players(record, viewing_), stamp_};
}

wire::EdgeMessage Saves::answer(Time now, const DatedSave& dated, const PositionRecord& record) {
  const wire::Save& save = dated.save;
  known_ = record.row_of(viewing_);
  const std::optional<Place> first = record.first();
  const bool is_first = first && first->viewing == viewing_;
  rank_ = is_first ? std::max<WallTime>(first->time, 1) : 0;
  if (!known_) return answer_after_erasure(now, dated, record);
  began_at_.reset();
  const std::uint64_t epoch = for_wire(record.generation);
  if (is_first) {
    return wire::Saved{save.sequence,
                       first->sequence == save.sequence ? first->frame : save.position, epoch,
                       places_for_players(record, viewing_), for_wire(rank_)};
  }
  // Only the player knows whether it still plays, or how long ago it stopped.
  const bool may_be_later = first && save.pressed_ago && save.paused_ago && !dated.recent &&
                            before(dated.came, *save.paused_ago) > first->time;
  const bool claims = save.claim && !(dated.update && gives_way(*dated.update, record));
  if (claims || may_be_later) return ticket(now, save, record);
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
