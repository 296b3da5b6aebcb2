#include "model/site.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace convoy::testing {
namespace {

std::string describe(const Listing& listing) {
  std::string text;
  for (const wire::KeptPlace& place : listing.offers)
    text += fmt::format(" {}{}", place.frame, place.glance ? "g" : "");
  return text;
}

}  // namespace

Site::Site(World& world, const Address& address, std::vector<Address> replicas, PlaceJudge& judge)
    : host(world.host(address)),
      world_(world),
      replicas_(std::move(replicas)),
      judge_(judge) {}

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
  const bool is_write = request.written.has_value();
  writes += is_write ? 1 : 0;
  const PlaceJudge::Moment asked = judge_.on_asking();
  spdlog::debug("{} {} {} #{}", true_time(world_), host.address(), is_write ? "writes" : "reads",
                asked);
  const auto judged = [this, asked, done = std::move(done)](Time then, const Result& result) {
    if (result.quorum) {
      const Listing listing = listing_of(result.record.value_or(PositionRecord()));
      if (spdlog::should_log(spdlog::level::debug))
        spdlog::debug("{} {} #{}:{}", true_time(world_), host.address(), asked, describe(listing));
      judge_.on_listing(asked, listing);
    }
    done(then, result);
  };
  client_.value().submit(now, std::move(request), judged);
}

WallTime Site::clock(Time now, const PositionKey& key) const {
  return client_.value().known_epoch(now, key, true_time(world_) + clock_error / 1us);
}

}  // namespace convoy::testing
