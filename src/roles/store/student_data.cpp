#include "roles/store/student_data.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "protocol/positions/forgetting.h"
#include "roles/store/erasure_copies.h"
#include "roles/store/first_issuer.h"

namespace convoy::store {
namespace {

using Json = nlohmann::ordered_json;

Json date_of(Day day) {
  if (day == 0) return nullptr;
  return fmt::format("{:%F}", fmt::gmtime(std::chrono::seconds(std::chrono::days(day)).count()));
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
  session_.set_activity("reading from two replicas of the student's shard");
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
  const std::map<PositionKey, PositionRecord> left = remaining();
  if (erased_ && left.empty()) return copy_erasures(now, erased_->size());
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
    if (const std::optional<Frame> frame = record.place()) {
      row["frame"] = *frame;
      row["seconds"] = *frame / double{kFramesPerSecond};
    }
    row["day"] = date_of(record.day);
    if (key.student != student_) row["unused"] = true;
    report[record.place() ? "positions" : "opened"].push_back(row);
  }
  return report.dump(2, ' ', false, Json::error_handler_t::replace);
}

// It is written even if nothing was found, since a backup or an old disk may hold something.
void StudentData::erase(Time now, std::set<StudentId>::const_iterator id) {
  if (id == ids_.end()) return read_afresh(now);
  session_.set_activity("writing to two replicas of the student's shard");
  std::vector<PositionRecord> all;
  all.reserve(records_.size());
  for (const auto& [key, value] : records_)
    all.push_back(decode_value(value).value_or(PositionRecord()));
  const auto done = [this, id](Time then, const PositionStore::Result& result) {
    erase(then, result.quorum ? std::next(id) : id);
  };
  const std::uint64_t clock = session_.client().agreed_epoch(now, {*id, 0}, options_.epoch_now);
  session_.client().write(now, erasure_key(*id), erasure_above(all, clock), done);
}

// The erasure already holds, so another shard's outage does not put it off.
void StudentData::copy_erasures(Time now, std::size_t erased) {
  const std::uint64_t clock =
      session_.client().agreed_epoch(now, {student_, 0}, options_.epoch_now);
  std::string copies;
  for (const auto& [key, value] : records_) {
    const std::optional<PositionRecord> erasure = decode_value(value);
    if (!erasure || !is_erasure(key)) continue;
    for (const PositionKey& copy : copies_of(decode_key(key), session_.layout()))
      append_entry(copies, encode_key(copy), encode_value(as_copy(*erasure, clock)));
  }
  const std::string report = fmt::format("erased {} position{} of {}", erased,
                                         erased == 1 ? "" : "s", without_prefix(student_));
  session_.set_activity(fmt::format(
      "copying the erasure to two replicas of every other shard. It has {}, but a restore could "
      "undo that: run it again when every shard is back",
      report));
  copier_.write(now, std::move(copies), [this, report](Time) { session_.end(true, report); });
}

}  // namespace convoy::store
