#pragma once

#include <optional>
#include <vector>

#include "base/core/synthetic_library.h"
#include "roles/edge/bench.h"
#include "roles/store/store_client.h"
#include "support/places/place_judge.h"
#include "support/world/world.h"

namespace convoy::testing {

inline const PositionKey kModelKey{"ana", 7};
inline constexpr Duration kTimeAtWorldZero = 480'000h;

// The time of day, if the clock is right.
inline WallTime true_time(const World& world) {
  return (kTimeAtWorldZero + world.now().time_since_epoch()) / 1us;
}

// An edge process, whose answers from the store are judged, as a student who asked could get them.
class Site : private PositionStore {
 public:
  Site(World& world, const Address& address, std::vector<Address> replicas, PlaceJudge& judge);

  void restart(std::uint32_t seed);
  using PositionStore::read;

  Host& host;
  Duration clock_error{};
  std::uint64_t writes = 0;

 private:
  void hurry() override { client_.value().hurry(); }
  void submit(Time now, Request request, Callback done) override;
  WallTime clock(Time now, const PositionKey& key) const override;
  WallTime least_clock(Time now, const PositionKey& key) const override {
    return client_.value().agreed_epoch(now, key, 0);
  }

  World& world_;
  std::vector<Address> replicas_;
  PlaceJudge& judge_;
  SyntheticLibrary library_;
  FakeDirectory directory_;
  std::optional<store::StoreClient> client_;
  std::optional<Edge> edge_;
};

}  // namespace convoy::testing
