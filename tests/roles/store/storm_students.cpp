#include "roles/store/storm_students.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "roles/store/cluster.h"

namespace convoy::testing {
namespace {

// Few watch at once, so that their viewings race. Those who have left keep their last saves.
constexpr std::size_t kWatching = 3;
constexpr std::size_t kSavesPerStudent = 16;

}  // namespace

Students::Student& Students::student(const PositionKey& key) {
  Student& student = students_.try_emplace(key, world_).first->second;
  if (!right_clocks_) student.judge.allow_wrong_clocks();
  return student;
}

std::vector<std::string> Students::violations() const {
  std::vector<std::string> all;
  for (const auto& [key, student] : students_) {
    for (const std::string& problem : student.judge.problems())
      all.push_back(fmt::format("{}: {}", key.student, problem));
  }
  return all;
}

std::size_t Students::kept() const {
  std::size_t kept = 0;
  for (const auto& [key, student] : students_) kept += student.judge.counts().kept;
  return kept;
}

void Students::act() {
  const std::size_t earliest = saves_ / kSavesPerStudent;
  if (chance(4)) return read(key(below(earliest + kWatching)));
  ++saves_;
  const PositionKey saver = key(earliest + below(kWatching));
  const std::uint64_t id = 1 + below(viewings_);
  const bool begins = student(saver).viewings[id].sent == 0;
  if (begins || chance(8)) connect(saver, id);
  save(saver, id, /*claim=*/begins || chance(5));
}

std::size_t Students::read_all() {
  for (const auto& [key, student] : students_) read(key);
  return students_.size();
}

// The last connection's saves go on.
void Students::connect(const PositionKey& key, std::uint64_t id) {
  Viewing& viewing = student(key).viewings[id];
  viewing.connected = world_.now();
  viewing.edge = &some_edge();
  viewing.writer = std::make_shared<PositionWriter>(
      viewing.edge->host.now(), *viewing.edge, key, id,
      [=, this](Time, const wire::EdgeMessage& answer) { hear(key, id, answer); });
  if (viewing.sent == 0) viewing.writer->on_admitted({.frame = 0}, std::nullopt, {});
}

void Students::save(const PositionKey& key, std::uint64_t id, bool claim) {
  auto& [judge, viewings] = student(key);
  Viewing& viewing = viewings[id];
  wire::Save save;
  save.sequence = ++viewing.sent;
  // No two saves of a student name one frame, so none continues from another's place.
  save.position = static_cast<Frame>(save.sequence * viewings_ + id);
  save.stamp = viewing.stamp;
  save.claim = claim;
  save.client = static_cast<std::uint32_t>(id);
  judge.on_played(id, world_.now());
  judge.on_sent(id, save, /*doubt=*/world_.now() - viewing.connected);
  spdlog::debug("{} {} {} sends {}", world_.now().time_since_epoch() / 1us, key.student, id,
                wire::encode(save));
  viewing.edge->host.post({},
                          [save, writer = viewing.writer](Time now) { writer->save(now, save); });
}

void Students::hear(const PositionKey& key, std::uint64_t id, const wire::EdgeMessage& answer) {
  student(key).judge.on_answer(id, answer);
  const auto* unsaved = std::get_if<wire::Unsaved>(&answer);
  if (std::holds_alternative<wire::Saved>(answer) || (unsaved != nullptr && unsaved->kept))
    read(key);
  if (const auto* ticket = std::get_if<wire::Ticket>(&answer); ticket && chance(2)) {
    student(key).viewings[id].stamp = ticket->stamp;
    save(key, id, /*claim=*/true);
  }
}

void Students::read(const PositionKey& key) {
  Edge& edge = some_edge();
  edge.host.post({}, [key, &edge](Time now) {
    edge.read(now, key, now + kReadTime, [](Time, const PositionStore::Result&) {});
  });
}

void Students::Edge::submit(Time now, Request request, Callback done) {
  std::optional<PositionRecord> made_up;
  if (students_.answer_early_ && request.written)
    made_up = std::get<PositionRecord>(*request.written);
  ++students_.unfinished_;
  const auto counted = [this, made_up, done = std::move(done)](Time then, Result result) {
    --students_.unfinished_;
    students_.answered_ += result.quorum ? 1 : 0;
    if (made_up && !result.quorum) result = {.quorum = true, .record = made_up};
    done(then, result);
  };
  store_.submit(now, request, students_.student(request.key).judge.watch(request, counted));
}

WallTime Students::Edge::clock(Time now, const PositionKey& /*key*/) const {
  const Time in_world = students_.world_.now() + (now - host.now());
  return (480'000h + clock_ahead + in_world.time_since_epoch()) / 1us;
}

}  // namespace convoy::testing
