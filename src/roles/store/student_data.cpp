#include "roles/store/student_data.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "protocol/positions/forgetting.h"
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
      options_(std::move(options)) {
  session_.await_layout([this](Time now) { read_afresh(now); });
}

void StudentData::read_afresh(Time now) {
  const Slot slot = slot_for(student_);
  records_.clear();
  reader_.emplace(session_, std::vector<KeyRange>{{slot_boundary(slot), slot_boundary(slot + 1)}});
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
  const std::map<LectureId, PositionRecord> left = remaining();
  if (erased_ && left.empty()) {
    return session_.end(true,
                        fmt::format("erased {} position{} of {}", erased_->size(),
                                    erased_->size() == 1 ? "" : "s", without_prefix(student_)));
  }
  if (!erased_) erased_.emplace();
  for (const auto& [lecture, record] : left) {
    if (record.place()) erased_->insert(lecture);
  }
  erase(now);
}

void StudentData::take(const std::string& entries) {
  const std::string erasure = encode_key(erasure_key(student_));
  for (const auto& [key, value] : unpack_trusted(entries)) {
    if (key == erasure || student_of(key) == student_) records_.emplace(key, value);
  }
}

std::map<LectureId, PositionRecord> StudentData::remaining() const {
  std::map<LectureId, PositionRecord> left;
  for (const auto& [key, value] : records_) {
    const std::optional<PositionRecord> record = decode_value(value);
    if (record && lecture_of(key) < kErasures) left.emplace(lecture_of(key), *record);
  }
  return left;
}

std::string StudentData::describe() const {
  Json report{{"student", without_prefix(student_)},
              {"positions", Json::array()},
              {"opened", Json::array()}};
  for (const auto& [lecture, record] : remaining()) {
    if (const std::optional<Frame> frame = record.place()) {
      report["positions"].push_back({{"lecture", lecture},
                                     {"frame", *frame},
                                     {"seconds", *frame / double{kFramesPerSecond}},
                                     {"day", date_of(record.day)}});
    } else {
      report["opened"].push_back({{"lecture", lecture}, {"day", date_of(record.day)}});
    }
  }
  return report.dump(2, ' ', false, Json::error_handler_t::replace);
}

// It is written even if nothing was found, since a backup or an old disk may hold something.
void StudentData::erase(Time now) {
  session_.set_activity("writing to two replicas of the student's shard");
  std::vector<PositionRecord> all;
  all.reserve(records_.size());
  for (const auto& [key, value] : records_)
    all.push_back(decode_value(value).value_or(PositionRecord()));
  const auto done = [this](Time then, const PositionStore::Result& result) {
    result.quorum ? read_afresh(then) : erase(then);
  };
  session_.client().write(now, erasure_key(student_), erasure_above(all, options_.epoch_now), done);
}

}  // namespace convoy::store
