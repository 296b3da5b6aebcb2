#include "protocol/positions/update.h"

#include <algorithm>
#include <tuple>

#include "base/core/promises.h"

namespace convoy {
namespace {

// Edges read the store's clock across a network.
constexpr Duration kClockError = 50ms;

// A player that does not tell has played from one save to the next, if it had the time. Across an
// outage, it must also have needed that time.
PlayedRuns runs_of(const PlaceUpdate& update, const std::optional<Place>& own) {
  if (update.runs) return *update.runs;
  const Place& saved = update.place;
  if (!own || own->frame >= saved.frame || own->sequence >= saved.sequence) return {};
  const Frame frames = saved.frame - own->frame;
  const WallTime earlier = own->clock != 0 ? own->clock : own->time;
  const Duration elapsed = (saved.time - std::min(saved.time, earlier)) * 1us;
  const Duration usual = std::min<Duration>(elapsed + 1s, 2 * promise::kSaveInterval);
  const bool played_through = !own->paused && elapsed < 24h &&
                              frames >= frames_in(elapsed, 2 * kNormalSpeed / 3) &&
                              frames <= frames_in(elapsed + 1s, 2 * kNormalSpeed);
  if (frames > frames_in(usual, 2 * kNormalSpeed) && !played_through) return {};
  return {{own->frame, saved.frame}};
}

LectureProgress play_of(const PlaceUpdate& update, const std::optional<Place>& own,
                        WallTime generation) {
  LectureProgress play{update.cut.recording, runs_of(update, own)};
  for (PlayedRun& run : play.runs) run.generation = generation;
  return play;
}

bool repeats_pause(const std::optional<Place>& own, const PlaceUpdate& update) {
  return own && own->paused && update.place.paused && own->frame == update.place.frame &&
         update.played_after <= own->time;
}

// The viewing's row after a save that is no earlier than `own`.
Place moved(const std::optional<Place>& own, const PlaceUpdate& update, WallTime written) {
  Place row = update.place;
  row.generation = std::min(row.generation, row.clock);
  row.written = written;
  row.from = update.from;
  if (!own) return row;
  if (own->sequence == row.sequence && own->frame != kNoPosition) row.frame = own->frame;
  const bool stays = own->frame == row.frame;
  row.time = repeats_pause(own, update) ? own->time : std::max(row.time, own->time);
  row.pushed_out = stays && own->pushed_out;
  row = joined(*own, row);
  row.day = 0;
  return row;
}

// Decides one save. `record_` has one copy of each row, and each that changes is written anew.
class Decision {
 public:
  Decision(const PositionRecord& read, const PlaceUpdate& update)
      : update_(update),
        record_(read),
        own_(read.row_of(update.place.viewing)),
        written_(std::max({update.place.clock, update.place.time, read.latest() + 1})) {
    record_.rows = read.places();
    record_.day = 0;
  }

  std::optional<PositionRecord> take() && {
    const Place& saved = update_.place;
    const bool follows_erasure = saved.generation >= record_.generation;
    if (!own_ && !follows_erasure) return std::nullopt;
    record_.note_pushed_out(written_++);
    if (!own_ || own_->sequence <= saved.sequence) {
      add_play(save_row());
    } else if (follows_erasure) {
      // It may be the last of an earlier sitting, and no later one tells what that played.
      Place& row = *find(saved.viewing);
      row.played = std::max(row.played, saved.played);
      add_play(std::max(record_.generation, std::min(saved.generation, saved.clock)));
    }
    record_.note_pushed_out(written_);
    cap();
    return merged(record_, {});
  }

 private:
  PlaceRows::iterator find(std::uint64_t viewing) {
    return std::ranges::lower_bound(record_.rows, viewing, {}, &Place::viewing);
  }

  // Returns its generation.
  WallTime save_row() {
    const std::optional<Place> own = record_.row_of(update_.place.viewing);
    const std::optional<Place> first = record_.first();
    Place row = moved(own, update_, written_);
    row.generation = std::max(row.generation, record_.generation);
    const bool is_first = first && first->viewing == row.viewing;
    const bool repeats = own && own->sequence == row.sequence;
    const bool overtakes =
        !is_first && (!first || plays_after(*first) || led_before_a_loss(*first));
    const bool has_place = own && !own->is_left();
    if (!has_place && !overtakes && !is_playing() && earliest() < record_.floor)
      mind_the_floor(row);
    if (!own && record_.floor != 0 && update_.stored_before) row.inherited = kGlanceFrames;
    const bool asks = update_.from == row.frame;
    if (!repeats && stays() && (asks || (overtakes && is_new_play()))) row.since = row.sequence;
    if (overtakes || asks) row.pushed_out = false;
    if (asks && !own) row.left = 0;

    if (row.is_visible()) {
      const Place* source = repeats ? nullptr : continue_from(row, first);
      const bool leads = overtakes || (!is_first && first->restored) ||
                         (source != nullptr && source->viewing == first->viewing);
      date(row, leads || is_first);
      if (repeats && !row.paused && row.time > own->time) row.pushed_out = false;
      if (leads) lead(row, first);
      if (is_first) stay_first(row, *own, repeats);
    }
    row.written = written_ = std::max(written_, row.time);
    own ? void(*find(row.viewing) = row) : void(record_.rows.insert(find(row.viewing), row));
    return row.generation;
  }

  bool stays() const { return own_ && own_->frame == update_.place.frame; }
  WallTime earliest() const {
    return update_.place.time - std::min<WallTime>(update_.place.time, update_.held_up / 1us);
  }
  bool is_playing() const { return !update_.place.paused && update_.held_up == 0s; }

  // A pause that is repeated is none, unless it is later than whatever has continued from it.
  bool is_new_play() const {
    const auto is_later = [&](const Place& other) {
      return other.viewing != update_.place.viewing && other.time >= update_.played_after;
    };
    return !repeats_pause(own_, update_) ||
           (own_ && own_->is_left() && std::ranges::none_of(record_.rows, is_later));
  }

  bool plays_after(const Place& first) const {
    return update_.played_after > first.time && !gives_way(update_, record_);
  }

  // The store has lost its lead, unless the first place was saved since that loss.
  bool led_before_a_loss(const Place& first) const {
    const bool saved_since = update_.intact_since != 0 && update_.intact_since <= first.clock &&
                             first.clock <= update_.place.clock;
    return update_.was_first > first.time && !saved_since;
  }

  // The cap may have taken this very save's row, which had been left or pushed out, or a later
  // one's.
  void mind_the_floor(Place& row) const {
    row.pushed_out = true;
    if (!row.paused || (update_.stored_before && update_.pressed_by == 0))
      row.left = row.sequence + 1;
  }

  // Notes that the place from which the viewing continued is left, and returns its row.
  const Place* continue_from(Place& row, const std::optional<Place>& first) {
    const auto order = [&](const Place& other) {
      const bool was_there = update_.pressed_by == 0 || other.time <= update_.pressed_by;
      return std::tuple(other.is_visible(), was_there, first && other.viewing == first->viewing,
                        other.time);
    };
    Place* source = nullptr;
    for (Place& other : record_.rows) {
      const bool fits = other.frame == update_.from || other.frame == update_.began_at;
      if (fits && other.viewing != row.viewing && other.frame != kNoPosition &&
          (source == nullptr || order(other) > order(*source)))
        source = &other;
    }
    // A place that has moved on since is not found, and what it had played is unknown.
    const bool begins = !own_ || (own_->frame != update_.from && own_->from != update_.from);
    if (source == nullptr && update_.from && begins) row.inherited = kGlanceFrames;
    if (source == nullptr) return nullptr;
    row.inherited = std::max(row.inherited, source->all_played());
    if (!source->is_visible()) return nullptr;
    source->left = source->sequence + 1;
    source->written = written_;
    if (!source->restored) row.time = std::max(row.time, source->time + 1);
    // So that no two rows hide each other.
    if (stays() && !repeats_pause(own_, update_)) row.since = row.sequence;
    return source;
  }

  // Clocks may have been wrong, so it is dated after the places that it is known to follow. The
  // first place's time is what others must beat, so that is never put earlier.
  void date(Place& row, bool is_first) const {
    const WallTime stated = update_.place.time;
    const bool is_dated = repeats_pause(own_, update_);
    const bool repeats = own_ && own_->sequence == row.sequence;
    if (!is_first && earliest() < stated && !is_dated)
      row.time = repeats ? own_->time : std::max(earliest(), row.rank);
    for (const Place& other : record_.rows) {
      const bool is_ahead = other.clock > update_.now + kClockError / 1us;
      const WallTime latest = is_ahead ? update_.now : std::max(update_.now, other.clock);
      const bool came_since = stated < other.time && other.time <= latest;
      const bool came_before =
          (!is_dated && other.clock != 0 && other.clock < earliest()) || (!row.paused && is_ahead);
      const bool follows = !came_since && (is_playing() || came_before);
      if (follows && other.viewing != row.viewing && !other.restored)
        row.time = std::max(row.time, other.time + 1);
    }
  }

  // As a date, the rank stays above what a disk from before a loss of data may bring.
  void lead(Place& row, const std::optional<Place>& first) const {
    const WallTime since = first && !first->restored ? first->time + 1 : 1;
    row.time = std::max({row.time, update_.place.time, since});
    const WallTime played = update_.played_after != 0 ? update_.played_after + update_.doubt / 1us
                            : update_.was_first != 0  ? update_.was_first
                                                      : row.time;
    row.rank = std::max(row.rank, std::clamp(played, since, row.time));
    for (const Place& other : record_.rows) {
      if (other.viewing != row.viewing) row.rank = std::max(row.rank, other.rank + 1);
    }
  }

  // Whoever overtakes it has seen the save that a quorum holds, and takes a rank above its time.
  // So that time is a safe rank.
  void stay_first(Place& row, const Place& own, bool repeats) const {
    const bool is_own_date = repeats && update_.played_after != 0;
    row.rank =
        std::max({row.rank, is_own_date ? 0 : own.time, std::min(update_.played_after, row.time)});
    if (!repeats || !update_.claim) return;
    // The last first place may have saved once more, and will take that time as its rank.
    for (const Place& other : record_.rows) {
      const bool pressed_later = update_.pressed_by != 0 &&
                                 other.generation > std::max(row.generation, record_.generation);
      if (other.viewing != row.viewing && !other.restored && !pressed_later)
        row.rank = std::max(row.rank, other.time + 1);
    }
    row.time = std::max(row.time, row.rank);
  }

  void add_play(WallTime generation) {
    record_ = merged(record_, {.progress = {play_of(update_, own_, generation)}});
    LectureProgress more{update_.cut.recording, {}, record_.watched_since(update_.cut)};
    const LectureProgress* held = record_.progress_in(more.recording);
    if (held != nullptr && held->runs.size() > kMostPlayedRuns)
      more.runs = with_fewer_gaps(held->runs, kMostPlayedRuns);
    record_.progress.push_back(std::move(more));
  }

  // The floor lasts, so no old copy brings back what it removes.
  void cap() {
    if (record_.rows.size() <= kMostRows) return;
    const Places offered = record_.shown();
    std::vector<WallTime> spare;
    for (const Place& row : record_.rows) {
      if (!lists(offered, row)) spare.push_back(std::max(row.written, row.generation));
    }
    std::ranges::sort(spare);
    record_.floor = std::max(record_.floor, spare[record_.rows.size() - kMostRows]);
    for (Place& row : record_.rows) {
      if (row.written < record_.floor && lists(offered, row)) row.written = written_;
    }
  }

  const PlaceUpdate& update_;
  PositionRecord record_;
  std::optional<Place> own_;  // As it was read.
  WallTime written_;
};

}  // namespace

PositionRecord own_change(const std::optional<Place>& known, bool was_first,
                          const PlaceUpdate& update) {
  const Place& saved = update.place;
  Place row = moved(known, update, std::max(saved.clock, known ? known->written + 1 : 0));
  if (known && was_first) row.rank = std::max(row.rank, known->time);
  return {.rows = {row}, .progress = {play_of(update, known, row.generation)}};
}

std::optional<PositionRecord> accepted(const PositionRecord& read, const PlaceUpdate& update) {
  return Decision(read, update).take();
}

std::optional<PositionRecord> announcement(const PositionRecord& next, const PositionRecord& read) {
  const std::optional<Place> was = read.first();
  if (!was || was->paused || was->restored) return std::nullopt;
  const std::optional<Place> first = next.first();
  if (!first || first->viewing == was->viewing ||
      first->rank <= std::max(read.claimed, read.generation))
    return std::nullopt;
  return PositionRecord{.claimed = first->rank};
}

// A cap removes only what is older than most of the rows that its read showed, and any later answer
// shows those too.
bool holds(const PositionRecord& answer, const PlaceUpdate& update) {
  const Place* own = nullptr;
  for (const Place& copy : answer.rows) {
    if (copy.viewing == update.place.viewing) own = &copy;
  }
  if (own == nullptr || own->sequence < update.place.sequence) return false;
  const auto is_later = [&](const Place& row) { return row.written > own->written; };
  return own->sequence > update.place.sequence ||
         std::ranges::count_if(answer.rows, is_later) <= std::ptrdiff_t{kMostRows / 2};
}

bool changes_offers(const PositionRecord& next, const PositionRecord& answer) {
  const auto state = [](const Place& row) {
    return std::tuple(row.viewing, row.time, row.is_left(), row.pushed_out, row.is_glance());
  };
  // A save that a later one has overtaken may have written nothing but its announcement.
  const auto adds_play = [&](const LectureProgress& part) {
    return next.played(part.recording) != answer.played(part.recording);
  };
  return answer.rows.size() > 2 * kMostRows ||
         (next.progress != answer.progress && std::ranges::any_of(next.progress, adds_play)) ||
         !std::ranges::equal(next.rows, answer.places(), {}, state, state) ||
         (next.rows.size() > 1 &&
          !std::ranges::equal(next.shown(), answer.shown(), {}, state, state));
}

bool improves(const PositionRecord& next, const PositionRecord& answer, const PlaceUpdate& update) {
  const Place own = answer.row_of(update.place.viewing).value_or(Place());
  const Place better = next.row_of(own.viewing).value_or(own);
  if (next.progress != answer.progress) return true;
  // Its rank could lose to a disk from before a loss, to a claim that has failed, or to a save that
  // has crossed its own claim.
  WallTime rival = std::max(update.intact_since, answer.claimed);
  for (const Place& other : answer.rows) {
    if (update.claim && other.viewing != own.viewing) rival = std::max(rival, other.time + 1);
  }
  return own.rank < rival && better.rank > own.rank;
}

bool gives_way(const PlaceUpdate& update, const PositionRecord& record) {
  if (!update.claim || update.pressed_by == 0) return false;
  const std::optional<Place> first = record.first();
  const WallTime now = std::max(update.now, update.place.clock);
  // A row's generation is the date of its latest press, or that of an erasure.
  return first && !first->paused && !first->restored &&
         first->generation > std::max(update.pressed_by + update.doubt / 1us, record.generation) &&
         first->generation <= first->clock && first->clock <= now &&
         first->clock + 2 * promise::kSaveInterval / 1us > now;
}

}  // namespace convoy
