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
  session_.await_layout([this](Time now) { read_afresh(now); });
}

// A store has one ledger, or each of two machines would know only its own erasures.
void StudentData::check_ledger(Time now) {
  session_.set_activity("asking the store whether it has a ledger of erasures");
  const auto erase_unless_troubled = [this](Time then, const LedgerScan::Findings& found) {
    found.trouble.empty() ? read_afresh(then) : session_.end(false, found.trouble);
  };
  const auto take = [=, this](Time then, const PositionStore::Result& result) {
    if (!result.quorum) return check_ledger(then);
    if (ledger_since_in(result.fact) != 0 && !options_.new_ledger) {
      return session_.end(
          false, fmt::format("nothing was erased, as the store's ledger of erasures is not {}. Run "
                             "this where that is, or name it with --ledger FILE. If it is lost, "
                             "pass --new-ledger",
                             options_.ledger->name()));
    }
    scan_.emplace(session_, *options_.ledger)
        .run(
            then, [](const std::string&) {}, erase_unless_troubled, options_.new_ledger);
  };
  session_.client().read(now, kLedgerOfStore, now + PositionStore::kWriteDeadline, take);
}

void StudentData::read_afresh(Time now) {
  std::set<Slot> slots;
  for (const StudentId& id : ids_) slots.insert(slot_for(id));
  std::vector<KeyRange> ranges;
  ranges.reserve(slots.size());
  for (const Slot slot : slots) ranges.push_back({slot_boundary(slot), slot_boundary(slot + 1)});
  records_.clear();
  reader_.emplace(session_, ranges);
  read(now);
}

void StudentData::read(Time now) {
  session_.set_activity("reading from a quorum of the student's shard");
  reader_.value().next(now, [this](Time then, const std::optional<std::string>& entries) {
    if (!entries) return act(then);
    take(*entries);
    read(then);
  });
}

// A viewing that began during an erasure may outrank it, so it ends only when nothing is left.
void StudentData::act(Time now) {
  if (records_.empty() && !options_.if_unknown.empty())
    return session_.end(false, options_.if_unknown);
  if (action_ == Action::kExport) return session_.end(true, describe());
  if (!options_.ledger->covers(session_.layout().store)) return check_ledger(now);
  const std::map<PositionKey, PositionRecord> left = remaining();
  if (erased_ && left.empty()) {
    return session_.end(true,
                        fmt::format("erased {} position{} of {}", erased_->size(),
                                    erased_->size() == 1 ? "" : "s", without_prefix(student_)));
  }
  if (!erased_) erased_.emplace();
  for (const auto& [key, record] : left) {
    if (record.place()) erased_->insert(key);
  }
  erase(now, ids_.begin());
}

void StudentData::take(const std::string& entries) {
  for (const StudentId& id : ids_) {
    const std::string erasure = encode_key(erasure_key(id));
    for (const auto& [key, value] : unpack_trusted(entries)) {
      if (key == erasure || student_of(key) == id) records_.emplace(key, value);
    }
  }
}

std::map<PositionKey, PositionRecord> StudentData::remaining() const {
  std::map<PositionKey, PositionRecord> left;
  for (const auto& [key, value] : records_) {
    const std::optional<PositionRecord> record = decode_value(value);
    if (record && lecture_of(key) < kErasures) left.emplace(decode_key(key), *record);
  }
  return left;
}

std::string StudentData::describe() const {
  Json report{{"student", without_prefix(student_)},
              {"positions", Json::array()},
              {"opened", Json::array()}};
  for (const auto& [key, record] : remaining()) {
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

// It is written even if nothing was found, since a backup or an old disk may hold something.
void StudentData::erase(Time now, std::set<StudentId>::const_iterator id) {
  if (id == ids_.end()) return read_afresh(now);
  session_.set_activity("writing to a quorum of the student's shard");
  const PositionKey key = erasure_key(*id);
  const WallTime clock = session_.clock(now, {*id, 0});
  WallTime latest = clock;
  for (const auto& [name, value] : records_) {
    const PositionRecord record = decode_value(value).value_or(PositionRecord());
    latest = std::max({latest, record.reserved.generation, record.erased});
    for (const Place& place : record.places) latest = std::max(latest, place.time);
  }
  try {
    options_.ledger->add({{key.student, clock}}, options_.naming);
  } catch (const std::exception& error) {
    return session_.end(false, error.what());
  }
  const auto done = [this, id](Time then, const PositionStore::Result& result) {
    erase(then, result.quorum ? std::next(id) : id);
  };
  session_.client().write(now, key, erasure_at(latest + kClockMargin / 1us), done);
}

}  // namespace convoy::store
