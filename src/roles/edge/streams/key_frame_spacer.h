#pragma once

#include <map>
#include <span>

#include "base/core/promises.h"
#include "roles/edge/streams/stream_table.h"

namespace convoy {

// Viewers who are handed over or recover cannot be refused for the moment of their key frames. When
// too many have come to one moment, this moves the first streams forward and the last ones back.
class KeyFrameSpacer {
 public:
  explicit KeyFrameSpacer(StreamTable& table) : table_(table) {}

  // It looks only for a while after such a viewer has come.
  void on_arrival(Time now) { looks_until_ = now + promise::kRateWindow; }
  void review(Time now);

 private:
  struct Burst {
    SharedStream* stream = nullptr;
    Time due;
    Duration takes{};
    Duration waits{};  // For the bursts before it.
  };
  struct Moved {
    Time last;
    Duration by{};
  };

  // Each of these waits for the one before.
  void spread(Time now, std::span<const Burst> queue);

  StreamTable& table_;
  Time looks_until_ = Time::min();
  std::map<StreamId, Moved> moved_;  // Within the last window of the rate.
};

}  // namespace convoy
