#pragma once

#include "base/core/network.h"
#include "base/core/random.h"
#include "base/core/viewer_events.h"
#include "tools/player/device.h"
#include "tools/player/path.h"
#include "tools/player/player_host.h"
#include "tools/player/timing.h"

namespace convoy::player {

// What the parts of one player share, and what outlives a viewing.
struct Context {
  Network& network;
  LinkHandler& links;
  PlayerHost& host;
  ViewerEvents& events;
  PlayerSettings settings;
  Random random;
  // The quickest recent handshake with an edge: the time in which a new link can get an answer.
  std::optional<Duration> handshake;
  // How far this process is behind with its reading. Every wait for an edge is that much longer.
  Duration reading_lag{};
  wire::RequestId last_request = 0;
  Device device;
  // Edges that have failed it: the oldest first, each until its time.
  std::vector<std::pair<Address, Time>> suspects;
  Path path{settings.round_trip};
  // From a handover's request to its answer, on an open link.
  Duration round_trip = settings.round_trip;
  wire::Frames frames;  // Reused, to keep its memory.

  // Until one is measured: a round trip each for TCP, TLS and the WebSocket.
  Duration handshake_time() const { return handshake.value_or(3 * settings.round_trip); }
};

}  // namespace convoy::player
