#include "roles/store/student_data.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "protocol/positions/forgetting.h"
#include "roles/store/issuer_store.h"

namespace convoy::store {
namespace {

using Json = nlohmann::ordered_json;

Json date_of(Day day) {
  if (day == 0) return nullptr;
  return fmt::format("{:%F}", fmt::gmtime(std::chrono::seconds(std::chrono::days(day)).count()));
}

}  // namespace

StudentData::StudentData(Session& session, Action action, StudentId student)
    : session_(session),
      action_(action),
      student_(std::move(student)),
      reader_(session,
              {{slot_boundary(slot_for(student_)), slot_boundary(slot_for(student_) + 1)}}) {
  session_.await_layout([this](Time now) { read(now); });
}

void StudentData::read(Time now) {
  session_.set_activity("reading from two replicas of the student's shard");
  reader_.next(now, [this](Time then, const std::optional<std::string>& entries) {
    if (!entries) return action_ == Action::kErase ? erase(then) : session_.end(true, describe());
    take(*entries);
    read(then);
  });
}

void StudentData::take(const std::string& entries) {
  const std::string erasure = encode_key(erasure_key(student_));
  for (const auto& [key, value] : unpack_trusted(entries)) {
    if (key == erasure || student_of(key) == student_) records_.emplace(key, value);
  }
}

std::map<LectureId, PositionRecord> StudentData::remaining() const {
  Forgetting forgetting;
  for (const auto& [key, value] : records_) {
    if (is_erasure(key)) forgetting.note_erasure(key, value);
  }
  std::map<LectureId, PositionRecord> left;
  for (const auto& [key, value] : records_) {
    const std::optional<PositionRecord> record = decode_value(forgetting.kept(key, value));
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
    if (!result.quorum) return erase(then);
    const auto count = std::ranges::count_if(
        remaining(), [](const auto& entry) { return entry.second.place().has_value(); });
    session_.end(true, fmt::format("erased {} position{} of {}", count, count == 1 ? "" : "s",
                                   without_prefix(student_)));
  };
  session_.client().write(now, erasure_key(student_), erasure_above(all), done);
}

}  // namespace convoy::store
