#include "roles/store/student_data.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "protocol/positions/clock_epoch.h"

namespace convoy::store {
namespace {

using Json = nlohmann::ordered_json;

// A device that began just before must be stopped too, though its edge's clock is a little ahead.
constexpr Duration kClockMargin = 1s;

Json date_of(Day day) {
  if (day == 0) return nullptr;
  return fmt::format("{:%F}", fmt::gmtime(std::chrono::seconds(std::chrono::days(day)).count()));
}

Json text_of(WallTime time) {
  const auto seconds = static_cast<std::time_t>(time / 1'000'000);
  return seconds == 0 ? Json() : Json(fmt::format("{:%FT%TZ}", fmt::gmtime(seconds)));
}

Json row_of(const Place& place) {
  return {{"frame", place.frame},
          {"seconds", place.frame / double{kFramesPerSecond}},
          {"time", text_of(place.time)}};
}

}  // namespace

StudentData::StudentData(Session& session, Action action, StudentId student, Options options)
    : session_(session),
      action_(action),
      student_(std::move(student)),
      options_(std::move(options)),
      ids_{student_, options_.unused_id.value_or(student_)} {
  session_.await_layout([this](Time now) { read(now); });
}

void StudentData::read(Time now) {
  std::vector<KeyRange> slots;
  slots.reserve(ids_.size());
  for (const StudentId& id : ids_) {
    slots.push_back({slot_boundary(slot_for(id)), slot_boundary(slot_for(id) + 1)});
  }
  std::ranges::sort(slots, {}, &KeyRange::from);
  records_.clear();
  read_ranges(now, session_,
              {slots, "reading from a quorum of the student's shard",
               std::bind_front(&StudentData::take, this), [this](Time then, Day) { act(then); }});
}

void StudentData::take(Time now, const std::string& entries, const Session::Task& go_on) {
  for (const StudentId& id : ids_) {
    const std::string erasure = encode_key(erasure_key(id));
    for (const auto& [key, value] : unpack_trusted(entries)) {
      if (key != erasure && (student_of(key) != id || lecture_of(key) >= kErasures)) continue;
      const std::optional<PositionRecord> record = decode_value(value);
      if (record && key == erasure) last_erasure_ = std::max(last_erasure_, {record->erased});
      if (record && key != erasure) records_.emplace(decode_key(key), *record);
    }
  }
  go_on(now);
}

// A viewing that began during an erasure may outrank it, so it ends only when nothing is left.
void StudentData::act(Time now) {
  if (records_.empty() && !last_erasure_ && !options_.if_unknown.empty())
    return session_.end(false, options_.if_unknown);
  if (action_ == Action::kExport) return session_.end(true, describe());
  if (!erased_) return check_ledger(now);
  if (!records_.empty()) return erase(now);
  session_.end(true, fmt::format("erased {} position{} of {}", erased_->size(),
                                 erased_->size() == 1 ? "" : "s", without_prefix(student_)));
}

std::string StudentData::describe() const {
  Json report{{"student", without_prefix(student_)},
              {"positions", Json::array()},
              {"opened", Json::array()}};
  for (const auto& [key, record] : records_) {
    Json row{{"lecture", key.lecture}};
    const Places places = record.shown();
    if (!places.empty()) row.update(row_of(places.front()));
    row["day"] = date_of(record.day);
    for (std::size_t i = 1; i < places.size(); ++i) row["others"].push_back(row_of(places[i]));
    if (key.student != student_) row["unused"] = true;
    report[record.place() ? "positions" : "opened"].push_back(row);
  }
  if (options_.signed_out != 0) report["signed_out"] = text_of(options_.signed_out);
  return report.dump(2, ' ', false, Json::error_handler_t::replace);
}

// A store has one ledger, or each of two machines would know only its own erasures. While the shard
// that names it is out of reach, any that the store has had will do.
void StudentData::check_ledger(Time now) {
  session_.set_activity("asking the store whether it has a ledger of erasures");
  const auto erase_unless_troubled = [this](Time then, const Scan& found) {
    found.trouble.empty() ? read(then) : session_.end(false, found.trouble);
  };
  const auto judge = [=, this](Time then, const PositionStore::Result& result) {
    Ledger& ledger = *options_.ledger;
    const WallTime since = ledger_since_in(result.fact);
    if (ledger.covers(session_.layout().store, since)) return erase(then);
    if (!result.quorum) return check_ledger(then);
    if (since != 0 && !options_.new_ledger) {
      return session_.end(
          false, fmt::format("nothing was erased, as the store's ledger of erasures is not {}. Run "
                             "this where that is, or name it with --ledger FILE. If it is lost, "
                             "pass --new-ledger",
                             ledger.name()));
    }
    scan_store(
        then, session_, ledger, [](const auto&) {}, erase_unless_troubled, options_.new_ledger);
  };
  session_.client().read(now, kLedgerOfStore, now + PositionStore::kWriteDeadline, judge);
}

// It is written even if nothing was found, since a backup or an old disk may hold something.
void StudentData::erase(Time now) {
  session_.set_activity("writing to a quorum of the student's shard");
  if (!erased_) erased_.emplace();
  // A restore spares what has outlived an erasure, unless the ledger has a later one.
  const WallTime time = std::max(session_.clock(now, {student_}), last_erasure_.value_or(0) + 1);
  WallTime latest = time;
  for (const auto& [key, record] : records_) {
    if (record.place()) erased_->insert(key);
    latest = std::max({latest, record.reserved.generation, record.erased});
    for (const Place& place : record.places) latest = std::max(latest, place.time);
  }
  std::string entries;
  for (const StudentId& id : ids_) {
    try {
      options_.ledger->add({{erasure_key(id).student, time}}, options_.naming);
    } catch (const std::exception& error) {
      return session_.end(false, error.what());
    }
    append_entry(entries, encode_key(erasure_key(id)),
                 encode_value(erasure_at(latest + kClockMargin / 1us)));
  }
  write_entries(now, session_, entries, [this](Time then) { read(then); });
}

}  // namespace convoy::store
