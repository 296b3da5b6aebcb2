#pragma once

#include <vector>

#include "roles/edge/viewers/viewer.h"

namespace convoy {

// Says which viewers a round has to look at. Most need nothing, and their state has left the
// processor's cache, so what decides that lies in one array.
class Rota {
 public:
  static constexpr std::uint64_t kRoundsPerSecond = 10;

  struct Visit {
    Viewer* viewer;
    bool check;  // It is the viewer's turn of this second.
  };

  // Either does nothing if it is so already.
  void add(Viewer& viewer);
  void remove(Viewer& viewer);

  // The viewer needs no beat before then. It may be too early, which costs a visit.
  void rest(const Viewer& viewer, Time until) {
    if (viewer.rota_line) lines_[*viewer.rota_line].rests_until = until;
  }
  // A viewer who is watched has a visit in every round. Both require that they have been added.
  void watch(const Viewer& viewer) { lines_[*viewer.rota_line].watched = true; }
  void on_visited(const Viewer& viewer, Time rests_until, bool watched);

  // Those who are watched, whose turn it is, or whose rest ends by that time.
  const std::vector<Visit>& visits(std::uint64_t round, Time by);
  // As of each one's last visit.
  std::size_t fed() const { return fed_; }

 private:
  struct Line {
    Viewer* viewer;
    Time rests_until;
    std::uint8_t turn;
    bool watched = true;
    bool fed = false;
  };

  std::vector<Line> lines_;
  std::vector<Visit> visits_;
  std::size_t fed_ = 0;
};

}  // namespace convoy
