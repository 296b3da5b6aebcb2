#include "adapters/net/strangers.h"

namespace convoy::net {
namespace {

// One IPv6 machine can use any address of its network.
constexpr std::size_t kNetworkBytes = 8;

}  // namespace

boost::asio::ip::address unmapped(const boost::asio::ip::address& peer) {
  if (!peer.is_v6() || !peer.to_v6().is_v4_mapped()) return peer;
  return make_address_v4(boost::asio::ip::v4_mapped, peer.to_v6());
}

void Strangers::add(LinkId id, boost::asio::ip::address from) {
  if (from.is_v6()) {
    auto bytes = from.to_v6().to_bytes();
    std::fill(bytes.begin() + kNetworkBytes, bytes.end(), 0);
    from = boost::asio::ip::address_v6(bytes);
  }
  const auto [source, is_new] = by_source_.try_emplace(from);
  if (!is_new) ranks_.erase(rank_of(source->second));
  source->second.insert(id);
  ranks_.insert(rank_of(source->second));
  sources_.emplace(id, source);
}

void Strangers::remove(LinkId id) {
  const auto found = sources_.find(id);
  if (found == sources_.end()) return;
  const BySource::iterator source = found->second;
  sources_.erase(found);
  ranks_.erase(rank_of(source->second));
  source->second.erase(id);
  if (source->second.empty()) {
    by_source_.erase(source);
  } else {
    ranks_.insert(rank_of(source->second));
  }
}

}  // namespace convoy::net
