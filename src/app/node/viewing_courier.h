#pragma once

#include <future>

#include "app/commands/studio_link.h"
#include "app/node/service.h"
#include "roles/edge/figures/viewing_log.h"

namespace convoy::node {

// Takes an edge's log of viewings to a studio, on a thread of its own, one batch at a time.
class ViewingCourier final : public Actor {
 public:
  explicit ViewingCourier(const Context& context);
  // Makes one short attempt with all that is left.
  ~ViewingCourier() override;

  // Null in a cluster with no studio.
  ViewingObserver* log() { return studios_.has_studio() ? &log_ : nullptr; }
  void measure(Readings& out) const;
  Time poll(Time now) override;

 private:
  // False if there is nothing to send. Requires that no delivery is under way.
  bool prepare(Time now);
  void deliver(Duration patience, const std::stop_token& stop);

  const std::string edge_;
  const std::uint64_t issuer_;
  const bool keeps_rows_;
  const std::uint64_t sender_;
  std::uint64_t sequence_ = 0;
  Time prepared_;
  Time next_batch_;
  ViewingLog log_;
  std::atomic<bool> failing_ = false;
  std::stop_source stop_;
  // A delivery has these two to itself.
  StudioLink studios_;
  viewings::Question question_;
  std::future<void> delivery_;
};

}  // namespace convoy::node
