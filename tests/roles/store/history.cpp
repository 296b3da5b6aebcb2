#include "roles/store/history.h"

#include <fmt/format.h>

namespace convoy::testing {
namespace {

auto version_of(const PositionRecord& record) {
  const Place first = record.first().value_or(Place());
  return std::pair(first.rank, first.sequence);
}

}  // namespace

PositionStore::Callback History::begin(const PositionKey& key,
                                       const std::optional<PositionRecord>& write) {
  Register& known = registers_[key];
  std::optional<Version> floor = known.newest_answer;
  if (write) {
    known.submitted.emplace(version_of(*write), write->place());
    floor = std::max(floor, std::optional(version_of(*write)));
  }
  ++unfinished_;
  return [this, &known, key, floor](Time, const PositionStore::Result& result) {
    --unfinished_;
    if (!result.quorum) return;
    ++answered_;
    std::optional<Version> version;
    if (result.record) {
      version = version_of(*result.record);
      const auto submitted = known.submitted.find(version_of(*result.record));
      if (submitted == known.submitted.end() || submitted->second != result.place()) {
        violations_.push_back(fmt::format("{}: a record that nobody wrote", key.student));
      }
    }
    if (version < floor) {
      violations_.push_back(fmt::format("{}: sequence {} after {}", key.student,
                                        version.value_or(Version()).second, floor->second));
    }
    known.newest_answer = std::max(known.newest_answer, version);
  };
}

}  // namespace convoy::testing
