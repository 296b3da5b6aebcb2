#pragma once

#include <boost/asio/ip/address.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/core/network.h"

namespace convoy::net {

// A socket that listens on [::] shows an IPv4 peer as ::ffff:192.0.2.1.
boost::asio::ip::address unmapped(const boost::asio::ip::address& peer);

// Accepted connections that may be closed to make room. No address has a limit of its own, since a
// whole campus may share one. The address that holds the most gives up its oldest, so a flood
// closes its own connections.
class Strangers {
 public:
  // Ids must grow with time.
  void add(LinkId id, boost::asio::ip::address from);
  // Does nothing for an id that it lacks.
  void remove(LinkId id);
  std::size_t size() const { return sources_.size(); }
  // Requires that it is not empty.
  LinkId first_to_go() const { return ranks_.begin()->second; }

 private:
  using BySource = std::map<boost::asio::ip::address, std::set<LinkId>>;
  using Rank = std::pair<std::ptrdiff_t, LinkId>;

  static Rank rank_of(const std::set<LinkId>& ids) { return {-std::ssize(ids), *ids.begin()}; }

  BySource by_source_;
  boost::unordered_flat_map<LinkId, BySource::iterator> sources_;
  std::set<Rank> ranks_;
};

}  // namespace convoy::net
