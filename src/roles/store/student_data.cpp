#include "roles/store/student_data.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

using Json = nlohmann::ordered_json;

Json date_of(Day day) {
  if (day == 0) return nullptr;
  return fmt::format("{:%F}", fmt::gmtime(std::chrono::seconds(std::chrono::days(day)).count()));
}

Json text_of(WallTime time) {
  const auto seconds = static_cast<std::time_t>(time / 1'000'000);
  return seconds == 0 ? Json() : Json(fmt::format("{:%FT%TZ}", fmt::gmtime(seconds)));
}

Json place_of(Frame frame, WallTime time) {
  return {{"frame", frame}, {"seconds", frame / double{kFramesPerSecond}}, {"time", text_of(time)}};
}

Json describe(LectureId lecture, const PositionRecord& record) {
  Json all{{"lecture", lecture}};
  const Places offered = record.shown();
  if (!offered.empty()) all.update(place_of(offered.front().frame, offered.front().time));
  all["day"] = date_of(record.day);
  for (std::size_t i = 1; i < offered.size(); ++i)
    all["others"].push_back(place_of(offered[i].frame, offered[i].time));
  for (const Place& row : record.places()) {
    if (row.frame != kNoPosition && !lists(offered, row))
      all["not_offered"].push_back(place_of(row.frame, row.time));
  }
  // The recording that was played last comes first.
  auto progress = record.progress;
  std::ranges::sort(progress, std::greater(), [](const LectureProgress& part) {
    return part.runs.empty() ? 0
                             : std::ranges::max(part.runs, {}, &PlayedRun::generation).generation;
  });
  for (const LectureProgress& part : progress) {
    Json& play = &part == &progress.front() ? all : all["other_recordings"].emplace_back();
    for (const PlayedRun& run : record.played(part.recording))
      play["played"].push_back(Json::array({run.first, run.end}));
    if (part.watched) play["watched"] = true;
  }
  if (record.old_places) all["frame_at_upgrade"] = record.old_places->first;
  return all;
}

std::set<StudentId> ids_of(const Student& student) {
  return {student.stored_id, student.unused_id.value_or(student.stored_id)};
}

struct Held {
  std::map<PositionKey, PositionRecord> records;
  std::optional<WallTime> last_erasure;
};

Task<Held> read_student(Session& session, const Student& student) {
  co_await session.find_layout();
  Held held;
  const std::set<StudentId> ids = ids_of(student);
  for (const StudentId& id : ids) {
    const std::string erasure = encode_key(erasure_key(id));
    const auto take = [&](const std::string& entries) {
      for (const auto& [key, value] : unpack_trusted(entries)) {
        if (key != erasure && (student_of(key) != id || lecture_of(key) >= kErasures)) continue;
        const std::optional<PositionRecord> record = decode_value(value);
        if (record && key == erasure)
          held.last_erasure = std::max(held.last_erasure, {record->erased});
        if (record && key != erasure) held.records.emplace(decode_key(key), *record);
      }
      return Task<>();
    };
    const std::vector<KeyRange> slot{
        {slot_boundary(slot_for(id)), slot_boundary(slot_for(id) + 1)}};
    co_await read_ranges(session, slot, "reading from a quorum of the student's shard", take);
  }
  if (held.records.empty() && !held.last_erasure && !student.if_unknown.empty())
    throw std::runtime_error(student.if_unknown);
  co_return held;
}

// A store has one ledger, or each of two machines would know only its own erasures. While the shard
// that names it is out of reach, any that the store has had will do. Returns whether it had to scan
// the store.
Task<bool> settle_ledger(Session& session, Ledger& ledger, bool new_ledger) {
  session.set_activity("asking the store whether it has a ledger of erasures");
  PositionStore::Result result;
  while (!result.quorum) {
    result = co_await called_back<PositionStore::Result>(session.now, [&](auto done) {
      session.client().submit(session.now, {kLedgerOfStore}, done);
    });
    if (ledger.covers(session.layout().store, ledger_since_in(result.fact))) co_return false;
  }
  if (ledger_since_in(result.fact) != 0 && !new_ledger) {
    throw std::runtime_error(
        fmt::format("nothing was erased, as the store's ledger of erasures is not {}. Run "
                    "this where that is, or name it with --ledger FILE. If it is lost, "
                    "pass --new-ledger",
                    ledger.name()));
  }
  const Scan found = co_await scan_store(
      session, ledger, [](const auto&) {}, new_ledger);
  if (!found.trouble.empty()) throw std::runtime_error(found.trouble);
  co_return true;
}

}  // namespace

Session::Command export_student(Session& session, Student student, std::uint64_t name) {
  const SignOuts sign_outs = co_await share_sign_outs(session);
  const Held held = co_await read_student(session, student);
  Json report{{"student", without_prefix(student.stored_id)},
              {"positions", Json::array()},
              {"opened", Json::array()}};
  for (const auto& [key, record] : held.records) {
    Json row = describe(key.lecture, record);
    if (key.student != student.stored_id) row["unused"] = true;
    report[record.place() ? "positions" : "opened"].push_back(row);
  }
  if (sign_outs.contains(name)) report["signed_out"] = text_of(sign_outs.at(name));
  co_return report.dump(2, ' ', false, Json::error_handler_t::replace);
}

// It writes even if nothing was found, since a backup or an old disk may hold something.
// A viewing that began during an erasure may outrank it, so it ends only when nothing is left.
Session::Command erase_student(Session& session, Student student, Ledger& ledger, bool new_ledger) {
  std::set<PositionKey> erased;  // Those with a position.
  for (bool written = false;;) {
    const Held held = co_await read_student(session, student);
    if (written && held.records.empty()) break;
    if (!written) {
      const bool held_is_old = co_await settle_ledger(session, ledger, new_ledger);
      if (held_is_old) continue;
    }
    session.set_activity("writing to a quorum of the student's shard");
    // A restore spares what has outlived an erasure, unless the ledger has a later one.
    WallTime latest = session.clock(session.now, {student.stored_id});
    const WallTime time = std::max(latest, held.last_erasure.value_or(0) + 1);
    for (const auto& [key, record] : held.records) {
      if (record.place()) erased.insert(key);
      latest = std::max(latest, record.latest());
    }
    std::string entries;
    for (const StudentId& id : ids_of(student)) {
      ledger.add({{erasure_key(id).student, time}}, student.naming, session.layout().store);
      append_entry(
          entries, encode_key(erasure_key(id)),
          encode_value(erasure_at(std::max<WallTime>(time, latest + kErasureMargin / 1us))));
    }
    co_await write_entries(session, entries);
    written = true;
  }
  co_return fmt::format("erased {} position{} of {}", erased.size(), erased.size() == 1 ? "" : "s",
                        without_prefix(student.stored_id));
}

}  // namespace convoy::store
