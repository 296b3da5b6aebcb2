#pragma once

#include "adapters/multicast/udp_sender.h"
#include "base/config/config.h"

namespace convoy::node {

inline multicast::SenderSettings multicast_settings(const Config::Multicast& config) {
  return {config.networks, config.groups, static_cast<std::uint16_t>(config.port),
          static_cast<int>(config.hops)};
}

}  // namespace convoy::node
