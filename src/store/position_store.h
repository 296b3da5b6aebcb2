#pragma once

#include <compare>
#include <functional>
#include <optional>

#include "core/time.h"
#include "core/types.h"

namespace convoy {

struct PositionKey {
  StudentId student;
  LectureId lecture = 0;
  auto operator<=>(const PositionKey&) const = default;
};

struct PositionVersion {
  std::uint64_t epoch = 0;
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  auto operator<=>(const PositionVersion&) const = default;
};

struct PositionRecord {
  PositionVersion version;
  Frame position = 0;
  bool operator==(const PositionRecord&) const = default;
};

// One register per student and lecture, in which the highest version wins. Every call gets its
// callback exactly once, later, on the caller's thread.
class PositionStore {
 public:
  // Without a quorum, callbacks come within these times.
  static constexpr Duration kReadDeadline = 300ms;
  static constexpr Duration kWriteDeadline = 1s;

  struct Result {
    bool quorum = false;
    // With a quorum: the newest record that it holds, durably. After a write, that is the record
    // written or one that superseded it.
    std::optional<PositionRecord> record;
  };
  using Callback = std::function<void(Time now, const Result&)>;

  virtual ~PositionStore() = default;
  virtual void read(Time now, const PositionKey& key, Callback done) = 0;
  virtual void write(Time now, const PositionKey& key, const PositionRecord& record,
                     Callback done) = 0;
};

}  // namespace convoy
