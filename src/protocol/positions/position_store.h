#pragma once

#include <functional>
#include <optional>

#include "base/core/promises.h"
#include "base/core/time.h"
#include "protocol/positions/entry.h"

namespace convoy {

// One register per student and lecture, into which each write is `merged`.
// Every call gets its callback exactly once, later, on the caller's thread.
class PositionStore {
 public:
  // Without a quorum, a write's callback comes within this time of its leaving.
  static constexpr Duration kWriteDeadline = promise::kLongestSave;

  enum class Failure : std::uint8_t {
    kNoQuorum,  // Too few replicas answered in time. The others say nothing against the store:
    kHeldUp,    // a quorum has just said that it serves, and it was the way there that stalled;
    kUnsent,    // the client had too many requests pending, or has changed to another store.
  };
  struct Result {
    bool quorum = false;
    // With a quorum: all that its replicas held, merged, and now durable. That includes the write.
    std::optional<PositionRecord> record;
    // The key's shard has not gone back in time since, as by the loss of most of its disks.
    Time intact_since = Time::min();
    std::optional<Fact> fact;              // In place of `record`, if that is what the key holds.
    Failure failure = Failure::kNoQuorum;  // Without a quorum's answer.

    std::optional<Frame> place() const { return record ? record->place() : std::nullopt; }
  };
  using Callback = std::function<void(Time now, const Result&)>;

  enum class Urgency : std::uint8_t {
    kRoutine,  // No screen waits for it, so it may be gathered with others.
    kSoon,     // It leaves at once, but may wait a few milliseconds for others to share its sync.
    kPrompt,
    kVictim,  // Its time is partly spent: an outage that is known is not waited out again.
  };
  struct Request {
    PositionKey key;
    std::optional<store::Written> written;  // Nothing for a read.
    Urgency urgency = Urgency::kPrompt;
    std::optional<Time> read_by;  // For a read that cannot wait as long as a write.
  };

  virtual ~PositionStore() = default;
  virtual void submit(Time now, Request request, Callback done) = 0;
  void read(Time now, const PositionKey& key, Time deadline, Callback done) {
    submit(now, {.key = key, .read_by = deadline}, std::move(done));
  }
  void write(Time now, const PositionKey& key, const store::Written& written, Callback done) {
    submit(now, {key, written}, std::move(done));
  }
  // Somebody now waits for a routine write, so those that are being gathered leave.
  virtual void hurry() {}
  // The time, or 0 until the key's replicas have told theirs, which they do before they answer.
  // While the store keeps its data, no save's safety rests on it.
  virtual WallTime clock(Time /*now*/, const PositionKey& /*key*/) const { return 0; }
  // No other client's `clock` is behind this.
  virtual WallTime least_clock(Time /*now*/, const PositionKey& /*key*/) const { return 0; }
};

}  // namespace convoy
