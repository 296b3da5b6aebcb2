#include "roles/store/storm_students.h"

#include <fmt/format.h>

#include "roles/store/cluster.h"

namespace convoy::testing {
namespace {

// Few watch at once, so that their viewings race. Those who have left keep their last saves.
constexpr std::size_t kWatching = 3;
constexpr std::size_t kSavesPerStudent = 16;

}  // namespace

// The first place stays, however old it is. The others must not be known to be older. A replica
// that gets a save late dates it after those that it has, and the save then counts as that late.
bool Students::may_push_out(const PositionKey& key, const Places& places,
                            const Sequences& earlier) {
  const auto is_older = [&](const Place& place) {
    return earlier.contains(place.viewing) && place.sequence <= earlier.at(place.viewing) &&
           place.time == students_[key][place.viewing].first_dated.at(place.sequence);
  };
  return places.size() == kMostPlaces && std::ranges::count_if(places, is_older) <= 1;
}

// No two saves of a student name one frame, so none continues from another's place.
Frame Students::frame_of(std::uint64_t viewing, std::uint64_t sequence) const {
  return static_cast<Frame>(sequence * viewings_ + viewing);
}

void Students::act() {
  const std::size_t earliest = saves_ / kSavesPerStudent;
  if (chance(4)) return read(key(random_below(random_, earliest + kWatching)));
  ++saves_;
  const PositionKey student = key(earliest + random_below(random_, kWatching));
  const std::uint64_t id = 1 + random_below(random_, viewings_);
  const bool begins = students_[student][id].sent == 0;
  // An old connection's save may come so late that it counts as a new one.
  if (begins || (!crowded() && chance(8))) connect(student, id);
  save(student, id, /*claim=*/begins || chance(5));
}

std::size_t Students::read_all() {
  for (const auto& [student, viewings] : students_) read(student);
  return students_.size();
}

// The last connection's saves go on.
void Students::connect(const PositionKey& key, std::uint64_t id) {
  Viewing& viewing = students_[key][id];
  viewing.edge = &some_edge();
  viewing.writer = std::make_shared<PositionWriter>(
      viewing.edge->host.now(), *viewing.edge, key, id,
      [=, this](Time, const wire::EdgeMessage& answer) { hear(key, id, answer); });
  if (viewing.sent == 0) viewing.writer->on_admitted({.frame = 0}, std::nullopt, {});
}

void Students::save(const PositionKey& key, std::uint64_t id, bool claim) {
  Viewing& viewing = students_[key][id];
  wire::Save save;
  save.sequence = ++viewing.sent;
  save.position = frame_of(id, save.sequence);
  save.stamp = viewing.stamp;
  save.claim = claim;
  if (crowded()) {
    save.client = static_cast<std::uint32_t>(id);
    viewing.acknowledged_before[save.sequence] = acknowledged_[key];
  }
  viewing.edge->host.post({},
                          [save, writer = viewing.writer](Time now) { writer->save(now, save); });
}

void Students::hear(const PositionKey& key, std::uint64_t id, const wire::EdgeMessage& answer) {
  const auto acknowledge = [&](std::uint64_t sequence) {
    acknowledged_[key][id] = std::max(acknowledged_[key][id], sequence);
    read(key);
  };
  if (const auto* saved = std::get_if<wire::Saved>(&answer)) acknowledge(saved->sequence);
  if (const auto* unsaved = std::get_if<wire::Unsaved>(&answer); unsaved && unsaved->kept) {
    ++kept_;
    acknowledge(unsaved->sequence);
  }
  if (const auto* ticket = std::get_if<wire::Ticket>(&answer); ticket && chance(2)) {
    students_[key][id].stamp = ticket->stamp;
    save(key, id, /*claim=*/true);
  }
}

void Students::read(const PositionKey& key) {
  Edge& edge = some_edge();
  edge.host.post({}, [key, &edge](Time now) {
    edge.read(now, key, now + kReadTime, [](Time, const PositionStore::Result&) {});
  });
}

PositionStore::Callback Students::judged(const PositionKey& key, PositionStore::Callback done) {
  ++unfinished_;
  return [this, key, floor = acknowledged_[key], done = std::move(done)](
             Time now, const PositionStore::Result& result) {
    --unfinished_;
    if (result.quorum) judge(key, floor, result.record.value_or(PositionRecord()));
    done(now, result);
  };
}

void Students::judge(const PositionKey& key, const Sequences& floor, const PositionRecord& record) {
  ++answered_;
  const Places places = record.shown();
  for (const Place& place : record.rows) {
    students_[key][place.viewing].first_dated.try_emplace(place.sequence, place.time);
    // It has expired. That counts below, if it was acknowledged.
    if (place.frame == kNoPosition) continue;
    if (place.sequence > students_[key][place.viewing].sent ||
        place.frame != frame_of(place.viewing, place.sequence) ||
        std::ranges::count(record.rows, place.viewing, &Place::viewing) != 1) {
      violations_.push_back(fmt::format("{}: nobody saved frame {}", key.student, place.frame));
    }
  }
  for (const auto& [id, sequence] : floor) {
    const auto place = std::ranges::find(places, id, &Place::viewing);
    const std::uint64_t held = place == places.end() ? 0 : place->sequence;
    if (held >= sequence) continue;
    if (crowded() && held == 0 &&
        may_push_out(key, places, students_[key][id].acknowledged_before[sequence]))
      continue;
    violations_.push_back(
        fmt::format("{}: viewing {} has sequence {} after {}", key.student, id, held, sequence));
  }
}

void Students::Edge::submit(Time now, Request request, Callback done) {
  const auto* update = request.written ? std::get_if<PlaceUpdate>(&*request.written) : nullptr;
  std::optional<PositionRecord> made_up;
  if (students_.answer_early_ && update != nullptr) made_up = accepted(std::nullopt, *update);
  store_.submit(
      now, request,
      students_.judged(request.key, [made_up, done = std::move(done)](Time then, Result result) {
        if (made_up && !result.quorum) result = {.quorum = true, .record = made_up};
        done(then, result);
      }));
}

WallTime Students::Edge::clock(Time now, const PositionKey& /*key*/) const {
  return (480'000h + clock_ahead + now.time_since_epoch()) / 1us;
}

}  // namespace convoy::testing
