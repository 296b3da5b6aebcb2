#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tools/sim/directory.h"

namespace convoy::sim {

// Which edge each viewer is connected to. An edge takes viewers up to a limit, and makes one
// handshake after another. A player asks its next edge when one is full or slow.
class Doors {
 public:
  struct Outcome {
    EdgeIndex edge = 0;
    int dialled = 0;
    bool overflowed = false;  // The first choice did not serve it.
    // Every edge was full or too slow. The emptiest serves it, so that the trace can go on.
    bool refused = false;
  };

  Doors(std::size_t edges, std::size_t viewers) : edges_(edges), edge_of_(viewers) {}

  std::optional<EdgeIndex> edge_of(std::uint32_t viewer) const { return edge_of_[viewer]; }
  std::uint32_t viewers(EdgeIndex edge) const { return edges_[edge].viewers; }
  EdgeIndex emptiest(const Directory& directory) const;
  EdgeIndex busiest() const;
  Outcome ask(Time now, std::uint32_t viewer, std::span<const EdgeIndex> choices,
              const Directory& directory);
  void move(Time now, std::uint32_t viewer, EdgeIndex edge);
  void leave(std::uint32_t viewer);
  // While set, those who come have standbys, and wait for no handshake.
  void expect_victims(bool victims) { victims_ = victims; }

 private:
  struct Edge {
    std::uint32_t viewers = 0;
    Time greeting_until;
  };

  // Returns the wait.
  Duration greet(Time now, EdgeIndex edge);
  void seat(std::uint32_t viewer, EdgeIndex edge);

  std::vector<Edge> edges_;
  std::vector<std::optional<EdgeIndex>> edge_of_;
  bool victims_ = false;
};

}  // namespace convoy::sim
