#include "model/site.h"

#include <utility>

namespace convoy::testing {

Site::Site(World& world, const Address& address, std::vector<Address> replicas, PlaceJudge& judge)
    : host(world.host(address)), world_(world), replicas_(std::move(replicas)), judge_(judge) {}

void Site::restart(std::uint32_t seed) {
  host.kill();
  edge_.reset();
  client_.emplace(host, replicas_);
  edge_.emplace(host, static_cast<PositionStore&>(*this), directory_, library_, EdgeSettings{},
                seed);
  host.listen_for_viewers(*edge_);
  host.add_actor(*edge_);
  host.add_actor(*client_);
}

void Site::submit(Time now, Request request, Callback done) {
  writes += request.written ? 1 : 0;
  done = judge_.watch(request, std::move(done));
  client_.value().submit(now, std::move(request), std::move(done));
}

WallTime Site::clock(Time now, const PositionKey& key) const {
  return client_.value().known_epoch(now, key, true_time(world_) + clock_error / 1us);
}

}  // namespace convoy::testing
