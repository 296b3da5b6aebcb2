#pragma once

#include <cstddef>

#include "roles/edge/edge_rules.h"

namespace convoy {

// Decides which of an edge's streams are offered to a better edge, and how fast. `convoy sim` uses
// it too. The rules are those of "Moves" in docs/routing.md.
class Mover {
 public:
  static constexpr Duration kRound = 500ms;
  // Players take an offer up within this time, or not at all.
  static constexpr Duration kOfferLife = edge_rules::kHandoverNotice + kRound;

  // What the director says of this edge.
  struct Orders {
    bool draining = false;
    // Its viewers go unsaved, so they leave as fast as the other edges will take them.
    bool stranded = false;
    std::size_t surplus = 0;
    // The viewers of a severed edge. A whole zone's leave together, so each edge spreads its offers
    // over the life of two, in short rounds.
    std::size_t severed = 0;
    // The viewers of an edge that drains because it is sick. They lose the rate until they leave.
    std::size_t sick = 0;
  };
  struct Candidate {
    std::size_t viewers = 0;
    Duration age{};
    bool placed = false;      // Its group is.
    bool moved_here = false;  // It began with a handover.
    bool stray = false;
  };

  void begin_round(Time now, const Orders& orders);
  Time next_round() const { return round_ + (orders_.severed > 0 ? kRound / 10 : kRound); }
  // A new stream is suspected of being a stray, until it is seen at home. An older one that the map
  // leaves behind has its neighbours here, and its viewers will ask anew.
  bool is_new(Duration age) const { return age <= newest_; }
  // How many of its viewers to offer in this round, if it has a better edge.
  std::size_t viewers_to_offer(const Candidate& stream) const;
  void on_offer(std::size_t viewers);
  // A severed edge's viewers who have no stream leave over the same time as the others.
  bool awaits_turn(std::uint64_t hash) const;
  // The outcome of the offers of an earlier round: whether most of their viewers went.
  void on_outcome(Time now, bool went);

 private:
  Duration time_to_offer(std::size_t viewers) const;

  Time round_;
  Orders orders_;  // With what is left of the surplus.
  std::size_t most_severed_ = 0;
  std::size_t most_sick_ = 0;
  Time severed_at_;
  Duration newest_{};
  Time surplus_known_from_;
  Time paced_until_;
  Duration back_off_{};
  Time backed_off_until_;
};

}  // namespace convoy
