#pragma once

#include <optional>
#include <vector>

#include "base/core/synthetic_library.h"
#include "model/ledger.h"
#include "roles/edge/bench.h"
#include "roles/store/store_client.h"
#include "support/world/world.h"

namespace convoy::testing {

inline constexpr Duration kTimeAtWorldZero = 480'000h;

// The time of day, if the clock is right.
inline WallTime true_time(const World& world) {
  return (kTimeAtWorldZero + world.now().time_since_epoch()) / 1us;
}

// Each changes what an edge writes, as if the edge or the replicas had that mistake.
enum class Bug : std::uint8_t {
  kNone,
  kReplaceTheFirstPlace,
  kCountNoPlay,
  kForgetTheSource,
  kLeadByArrival,
  kReviveOnARetry,
  kKeepNoRuns,
  kIgnoreErasures,
};

// An edge process, whose writes and answers the ledger sees.
class Site : private PositionStore {
 public:
  Site(World& world, const Address& address, std::vector<Address> replicas, Ledger& ledger,
       Bug bug);

  void restart(std::uint32_t seed);
  using PositionStore::read;

  Host& host;
  Duration clock_error{};

 private:
  void hurry() override { client_.value().hurry(); }
  void submit(Time now, Request request, Callback done) override;
  WallTime clock(Time now, const PositionKey& key) const override;
  WallTime least_clock(Time now, const PositionKey& key) const override {
    return client_.value().agreed_epoch(now, key, 0);
  }
  void plant_bug(PlaceUpdate& update) const;

  World& world_;
  std::vector<Address> replicas_;
  Ledger& ledger_;
  Bug bug_;
  std::optional<Frame> first_place_;  // In the last answer.
  SyntheticLibrary library_;
  FakeDirectory directory_;
  std::optional<store::StoreClient> client_;
  std::optional<Edge> edge_;
};

}  // namespace convoy::testing
