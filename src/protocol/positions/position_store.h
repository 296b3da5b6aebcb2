#pragma once

#include <functional>
#include <optional>

#include "base/core/promises.h"
#include "base/core/time.h"
#include "protocol/positions/record.h"

namespace convoy {

// One register per student and lecture, into which what is `accepted` of each write is `merged`.
// Every call gets its callback exactly once, later, on the caller's thread.
class PositionStore {
 public:
  // Without a quorum, a write's callback comes within this time.
  static constexpr Duration kWriteDeadline = promise::kLongestSave;

  struct Result {
    bool quorum = false;
    // With a quorum: all that its replicas held, merged, and now durable. That includes the write,
    // unless it is a proposal that they all turned down.
    std::optional<PositionRecord> record;
    // The key's shard has not gone back in time since, as by the loss of two disks.
    Time intact_since = Time::min();

    std::optional<Frame> place() const { return record ? record->place() : std::nullopt; }
  };
  using Callback = std::function<void(Time now, const Result&)>;

  virtual ~PositionStore() = default;
  // Without a quorum, the callback comes by `deadline`.
  virtual void read(Time now, const PositionKey& key, Time deadline, Callback done) = 0;
  virtual void write(Time now, const PositionKey& key, const PositionRecord& record,
                     Callback done) = 0;
  // For a victim, whose time is partly spent: an outage that is known is not waited out again.
  virtual void write_in_haste(Time now, const PositionKey& key, const PositionRecord& record,
                              Callback done) {
    write(now, key, record, std::move(done));
  }
  // New tickets begin here if they can, so that two records that share no history can be
  // ordered. While the store keeps its guarantee, no save's safety rests on it.
  virtual std::uint64_t epoch_by_the_clock(Time /*now*/, const PositionKey& /*key*/) const {
    return 0;
  }
};

}  // namespace convoy
