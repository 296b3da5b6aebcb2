#include "roles/edge/position_writer.h"

#include <utility>

#include "base/core/invariant.h"
#include "protocol/positions/former_places.h"
#include "protocol/positions/revise.h"
#include "roles/edge/intent.h"

namespace convoy {
namespace {

// A ticket is a random step above the player's epoch, which tells it from another edge's.
constexpr std::uint64_t kLongestStep = 4096;
// So an epoch may be a little later than the moment at which its viewing became first.
constexpr std::uint64_t kAllSteps = 256 * kLongestStep;

bool is_first(std::uint64_t viewing, const Places& places) {
  return !places.empty() && places.front().viewing == viewing;
}

bool lists(const Places& places, std::uint64_t viewing) {
  return std::ranges::count(places, viewing, &Place::viewing) > 0;
}

WallTime before(WallTime time, Duration by) { return time - std::min<WallTime>(time, by / 1us); }

std::uint64_t stamp_at(Time time) { return (time - Time{}) / 1us + 1; }

}  // namespace

std::vector<wire::KeptPlace> places_for_players(const PositionRecord& record,
                                                std::uint64_t viewing) {
  std::vector<wire::KeptPlace> places;
  for (const Place& place : record.shown()) {
    if (viewing != 0 && place.viewing == viewing) continue;
    places.push_back({place.frame, place.viewing & wire::kLargestInteger, place.time / (1s / 1us)});
  }
  return places;
}

PositionWriter::PositionWriter(Time now, PositionStore& store, Random& random, PositionKey key,
                               std::uint64_t viewing, Answer answer)
    : store_(store),
      random_(random),
      key_(std::move(key)),
      viewing_(viewing),
      answer_(std::move(answer)),
      opened_(now) {
  invariant(viewing != 0, "a viewing has an id");
}

void PositionWriter::on_admitted(const wire::Play& play, std::optional<Frame> saved) {
  in_haste_ = intent_of(play) == Intent::kRecovery && play.save;
  if (origin_of(play) != Origin::kStart) return;
  began_at_ = saved ? saved : play.frame;
  default_client_ = began_at_.value_or(0);
}

void PositionWriter::save(Time now, const wire::Save& save) {
  if (first_pressed_ago_ >= kUnknownAge)
    first_pressed_ago_ = save.pressed_ago.value_or(kUnknownAge);
  if (!waiting_ || save.sequence >= waiting_->sequence) {
    waiting_ = save;
    waiting_after_ = written_after(now, save);
    waiting_came_ = now;
  }
  if (!busy_) answer_by_ = now + promise::kLongestSave - promise::kCoveredDelay;
  came_early_ = began_at_.has_value();
  // A viewing's first may need a ticket, which must come before a pause does.
  if (save.awaited || save.interrupted || in_haste_ || began_at_) hurry();
  if (!busy_) begin_next(now);
}

void PositionWriter::hurry() {
  if (busy_ && !hurried_) store_.hurry();
  answer_by_ = Time::min();
  hurried_ = hurried_ || busy_ || waiting_;
}

wire::Ticket PositionWriter::ticket_to_repeat(Time now) {
  return give_ticket(now, in_hand_.epoch, std::nullopt);
}

void PositionWriter::repeat_in_haste() {
  in_haste_ = true;
  if (waiting_) return;
  waiting_ = in_hand_;
  waiting_after_ = in_hand_after_;
  waiting_came_ = in_hand_came_;
}

wire::Ticket PositionWriter::give_ticket(Time now, std::uint64_t epoch,
                                         std::optional<Frame> first) {
  first_ticket_at_ = std::min(first_ticket_at_, now);
  ticketed_at_ = now;
  return {in_hand_.sequence, epoch, first,
          places_for_players(known_.record.value_or(PositionRecord()), viewing_), stamp_at(now)};
}

Time PositionWriter::written_after(Time now, const wire::Save& save) const {
  if (!save.stamp || ticketed_at_ == Time::min()) return ticketed_at_;
  if (*save.stamp < stamp_at(first_ticket_at_) || *save.stamp > stamp_at(ticketed_at_))
    return Time::min();
  return now - static_cast<std::int64_t>(stamp_at(now) - *save.stamp) * 1us;
}

// A page that has closed answers no ticket. But its first save here was written after the
// admission, and its timer tells how much later this one was.
std::optional<Time> PositionWriter::earliest_writing(Time now) const {
  if (is_recent(now)) return in_hand_after_;
  const Duration pressed_ago = in_hand_.pressed_ago.value_or(kUnknownAge);
  if (pressed_ago >= kUnknownAge) return std::nullopt;
  return std::min(in_hand_came_,
                  opened_ + std::max<Duration>(pressed_ago - first_pressed_ago_, 0s));
}

PositionStore::Urgency PositionWriter::urgency() const {
  using enum PositionStore::Urgency;
  if (in_haste_) return kVictim;
  if (!hurried_) return kRoutine;
  const bool early = (began_at_ || came_early_) && in_hand_after_ == Time::min();
  return early && !in_hand_.awaited && !in_hand_.interrupted ? kSoon : kPrompt;
}

void PositionWriter::begin_next(Time now) {
  busy_ = waiting_.has_value();
  if (!waiting_) return;
  in_hand_ = *std::exchange(waiting_, std::nullopt);
  in_hand_after_ = waiting_after_;
  in_hand_came_ = waiting_came_;
  // These nearly always change the list, so an update would be a round wasted. Others must not
  // write an erased student's id again.
  const bool changes_list =
      in_hand_.claim && (began_at_ || (overtakes_ && in_hand_.epoch == offer_));
  if (changes_list) return revise_list(now);
  store_.submit(now, {key_, PlaceUpdate{place_to_save(now)}, urgency()},
                then(&PositionWriter::judge_update));
}

// Unless the record is settled, somebody has read it to make the next list, and may have missed the
// save. A victim does not wait for a new generation: the next save brings it.
void PositionWriter::judge_update(Time now) {
  const PositionRecord record = known_.record.value_or(PositionRecord());
  const std::optional<Places> wanted = with_save(now, record);
  const bool stale = !in_haste_ && record.revision.generation <
                                       least_generation(now, store_.clock(now, key_), known_);
  const bool done = !wanted || (*wanted == record.shown() && record.settled() && !stale);
  if (done) return answer(now);
  // Beside the reservation, which then seldom has to wait for it.
  exchange_notes(now, record, [self = shared_from_this()](Time, const PositionStore::Result&) {});
  revise_list(now);
}

void PositionWriter::revise_list(Time now) {
  const auto edit = [this](Time then, const PositionRecord& record) {
    std::optional<Places> places = with_save(then, record);
    const bool moves_up = in_hand_.claim || !is_first(viewing_, record.shown());
    const bool first = places && is_first(viewing_, *places);
    if (first && moves_up) first_since_ = places->front().time;
    // It needs a ticket, which a pause would leave unused.
    if (!first && in_hand_.claim) hurried_ = true;
    return places;
  };
  revise(now, store_,
         {.key = key_,
          .author = static_cast<std::uint32_t>(random_()),
          .edit = edit,
          .done = then(&PositionWriter::answer),
          .known = known_,
          .urgency = [this] { return urgency(); },
          .prepare = std::bind_front(&PositionWriter::exchange_notes, this)});
}

bool PositionWriter::exchange_notes(Time now, const PositionRecord& record,
                                    const PositionStore::Callback& resume) {
  const Places stored = record.shown();
  const std::optional<Places> next = with_save(now, record);
  if (!next) return false;
  // Rivals wait while the revision is reserved.
  PositionStore::Request request{.key = key_,
                                 .urgency = std::max(urgency(), PositionStore::Urgency::kSoon)};
  const bool may_return = !in_hand_.claim && !stored.empty() && !lists(stored, viewing_);
  if (may_return && lists(*next, viewing_) && asked_under_ != record.revision) {
    request.note_of = viewing_;
    store_.submit(now, request, [=, this](Time then, const PositionStore::Result& note) {
      if (note.quorum) {
        former_ = former_place(viewing_, note.fact);
        asked_under_ = record.revision;
      }
      resume(then, note);
    });
    return true;
  }
  // A save adds one place, so at most one leaves.
  const auto leaving =
      std::ranges::find_if(stored, [&](const Place& old) { return !lists(*next, old.viewing); });
  if (leaving == stored.end() || noted_ == *leaving) return false;
  request.note_of = leaving->viewing;
  request.written = note_of(*leaving, store_.clock(now, key_));
  store_.submit(now, request,
                [this, place = *leaving, resume](Time then, const PositionStore::Result& note) {
                  if (note.quorum) noted_ = place;
                  resume(then, note);
                });
  return true;
}

Place PositionWriter::place_to_save(Time now) const {
  const Duration age = in_hand_.paused_ago ? now - in_hand_came_ + *in_hand_.paused_ago : 0s;
  return {viewing_, in_hand_.sequence, in_hand_.position, before(store_.clock(now, key_), age),
          live_client(in_hand_.client != 0 ? in_hand_.client : default_client_)};
}

std::optional<Places> PositionWriter::with_save(Time now, const PositionRecord& record) const {
  const Places stored = record.shown();
  const auto own = std::ranges::find(stored, viewing_, &Place::viewing);
  const bool listed = own != stored.end();
  const auto source = std::ranges::find_if(stored, [&](const Place& place) {
    return place.viewing != viewing_ && (!listed || in_hand_.claim) &&
           (place.frame == in_hand_.from || place.frame == began_at_);
  });
  if (!listed && source == stored.end() && !follows_erasure(now, record)) return std::nullopt;
  if (is_spent(now, stored)) return stored;

  Place saved = place_to_save(now);
  saved.time = std::max(saved.time, listed ? own->time : record.erased + 1);
  if (listed && own->sequence >= saved.sequence) saved = *own;
  // A pause that is first keeps its time, as one that was made after it may be still to come. So a
  // replica times no first place after the others, and that is made up for here.
  const bool paused_later = is_later_pause(now, stored);
  const bool first = is_first(viewing_, stored);
  if (saved.sequence == in_hand_.sequence) {
    if (paused_later && !first) {
      saved.time = std::max(place_to_save(now).time, stored.front().time + 1);
    } else if ((!in_hand_.paused_ago && !in_haste_) || !listed || (!first && saved != *own)) {
      saved.time = time_of_save(stored, viewing_, saved.time);
    }
  }

  std::vector<Place> places(stored.begin(), stored.end());
  const bool moves_up = !first && (stored.empty() || paused_later || source == stored.begin() ||
                                   follows(now, stored.front()));
  if (moves_up) {
    // Whatever the clocks say, it is then later than any epoch that an earlier first was given.
    const WallTime earlier = stored.empty() ? 0 : stored.front().time;
    if (!paused_later)
      saved.time = std::max({saved.time, earlier + 1, record.revision.generation + 1});
    std::erase_if(places, [&](const Place& place) { return place.viewing == viewing_; });
    places.insert(places.begin(), saved);
  } else if (listed) {
    places[own - stored.begin()] = saved;
  } else if (source == stored.end() && (in_hand_.claim || in_hand_.epoch != 0) && !is_recent(now)) {
    // It may have been on its way while a later one was stored, and that place was replaced.
    return stored;
  } else if (!in_hand_.claim || source != stored.end() || stored.size() < kMostPlaces) {
    // A claim makes no room until its ticket is back, as it may then take its own client's first.
    places.insert(places.begin() + 1, saved);
  }
  if (source != stored.end()) std::erase(places, *source);
  return with_room(std::move(places), viewing_);
}

bool PositionWriter::is_later_pause(Time now, const Places& stored) const {
  const std::optional<Time> written = earliest_writing(now);
  return !stored.empty() && written && paused_after(now, stored.front(), *written);
}

// A retry has a new sequence and the same frame. So has a new sitting that ends where the last did,
// but that is the latest pause. A player that wants the frame kept again continues from it, and one
// that is too old to send stamps cannot say so.
bool PositionWriter::is_spent(Time now, const Places& stored) const {
  if (!former_ || in_hand_.claim || stored.empty() || lists(stored, viewing_)) return false;
  if (in_hand_.sequence <= former_->sequence) return true;
  const bool wished = in_hand_.from == in_hand_.position || !in_hand_.stamp;
  return in_hand_.position == former_->frame && !wished && !is_later_pause(now, stored);
}

// A save may have been on its way for any time, but it was written after its connection's
// admission, and after any ticket that it names.
bool PositionWriter::follows_erasure(Time now, const PositionRecord& record) const {
  if (in_hand_.epoch >= record.erased) return true;
  if (!in_hand_.pressed_ago) return false;
  const Time written = in_hand_.stamp ? std::max(opened_, in_hand_after_) : opened_;
  return store_.clock(now, key_) > record.erased + (now - written + *in_hand_.pressed_ago) / 1us;
}

// The save was written before it came. An erasure is dated a margin late, and one that is still
// ahead says nothing of the order.
bool PositionWriter::precedes_erasure(Time now, const PositionRecord& record) const {
  if (in_hand_.epoch >= record.erased || (!in_hand_.pressed_ago && in_hand_.pressed_s == 0))
    return false;
  // The press is at least as old as the player said.
  const Duration age =
      in_hand_.pressed_ago.value_or(std::chrono::seconds(in_hand_.pressed_s)) % kUnknownAge;
  const WallTime clock = store_.clock(now, key_);
  return before(clock, now - in_hand_came_ + age) < before(record.erased, kErasureMargin) &&
         record.erased <= clock;
}

// It took up a ticket that was given after that save, or the
// shard may have gone back in time to before the viewing became first.
bool PositionWriter::follows(Time now, const Place& place) const {
  if (in_hand_.epoch == offer_ && overtakes_ == place) return true;
  return place.time + kAllSteps < in_hand_.epoch &&
         in_hand_.epoch < least_generation(now, store_.clock(now, key_), known_);
}

bool PositionWriter::paused_after(Time now, const Place& place, Time written) const {
  return in_hand_.pressed_ago && in_hand_.paused_ago &&
         before(store_.least_clock(now, key_), now - written + *in_hand_.paused_ago) > place.time;
}

void PositionWriter::answer(Time now) {
  const PositionRecord record = known_.record.value_or(PositionRecord());
  const Places stored = record.shown();
  const auto own = std::ranges::find(stored, viewing_, &Place::viewing);
  const bool kept = own != stored.end() || (is_spent(now, stored) && follows_erasure(now, record));
  if (kept) {
    began_at_.reset();
    ticketed_at_ = Time::min();
  }
  if (in_hand_.epoch == offer_) overtakes_.reset();
  std::vector<wire::KeptPlace> others = places_for_players(record, viewing_);
  const auto epoch = [&](WallTime least) {
    return std::min(std::max({in_hand_.epoch, record.erased, least}), wire::kLargestInteger);
  };
  if (is_first(viewing_, stored)) {
    const Frame frame = own->sequence == in_hand_.sequence ? own->frame : in_hand_.position;
    return finish(now, wire::Saved{in_hand_.sequence, frame,
                                   epoch(std::max(first_since_, record.revision.generation)),
                                   std::move(others)});
  }
  if (!in_hand_.claim || (!kept && precedes_erasure(now, record))) {
    // A pause may only seem the later one, as its save has been held up on the way. So may a press.
    const bool press_in_doubt =
        in_hand_.pressed_ago && in_hand_.stamp && !is_recent(now) && !precedes_erasure(now, record);
    if (kept ? !is_recent(now) && paused_after(now, stored.front(), in_hand_came_)
             : follows_erasure(now, record) || press_in_doubt)
      return finish(now, ticket_to_repeat(now));
    return finish(now, wire::Unsaved{in_hand_.sequence, wire::UnsavedReason::kSuperseded,
                                     record.place(), kept, kept ? epoch(0) : 0, std::move(others)});
  }
  // The claim may have been delayed, and only the player knows whether it is still playing.
  const std::optional<Place> first = stored.empty() ? std::nullopt : std::optional(stored.front());
  // An offer stands until the first place moves, as its answer may be on the way.
  if (!first || overtakes_ != first || offer_ <= epoch(0))
    offer_ = epoch(epoch(0) + 1 + random_below(random_, kLongestStep));
  overtakes_ = first;
  finish(now, give_ticket(now, offer_, record.place()));
}

PositionStore::Callback PositionWriter::then(void (PositionWriter::*next)(Time)) {
  return [self = shared_from_this(), next](Time now, const PositionStore::Result& result) {
    self->failure_ = result.failure;
    if (!result.quorum) return self->finish(now, wire::Unsaved{self->in_hand_.sequence});
    self->known_ = result;
    std::invoke(next, *self, now);
  };
}

void PositionWriter::finish(Time now, const wire::EdgeMessage& answer) {
  in_haste_ = false;
  // A ticket lapses when the first place moves.
  hurried_ = (hurried_ && waiting_) || std::holds_alternative<wire::Ticket>(answer);
  answer_(now, answer);
  begin_next(now);
}

}  // namespace convoy
