#pragma once

#include <set>

#include "roles/edge/moves/mover.h"
#include "roles/edge/viewers/plays.h"

namespace convoy {

// Offers viewers to other edges: those whom the Mover picks, and those who are shed.
class Handovers {
 public:
  Handovers(StreamTable& table, Plays& plays, Sender& sender, const EdgeDirectory& directory)
      : table_(table), plays_(plays), sender_(sender), directory_(directory) {}

  // Offers some of a stream's members to any edge that has room. False if none has.
  bool offer_refuge(Time now, SharedStream& stream, const std::vector<Viewer*>& viewers);
  // For a draining or severed edge: moves on a viewer who is not a member of any stream.
  void move_on(Time now, Viewer& viewer);
  // While `held_back`, only an edge that is being left moves anybody.
  Time poll(Time now, bool held_back);

 private:
  // One that players may still take up.
  struct Offer {
    Time made;
    std::size_t members = 0;  // The stream's, when it was made.
    std::size_t offered = 0;
  };
  // Of a stream's offers, those that most of its viewers did not take up.
  struct Failures {
    std::size_t count = 0;
    Time last;
  };

  bool cannot_save() const { return directory_.stranded() || directory_.severed(); }
  bool leaving() const { return directory_.draining() || cannot_save(); }
  Duration rest_after(std::size_t failures) const;
  Failures failures_of(const SharedStream& stream) const;
  std::optional<Address> next_edge(Time now, const RouteKey& group, Frame frames, double position,
                                   std::size_t failed) const;
  void find_strays(Time now);
  void settle_offers(Time now);
  std::size_t most_new_offers() const;
  bool may_offer(Time now, const SharedStream& stream) const;
  void offer(Time now, SharedStream& stream, const std::vector<Viewer*>& viewers,
             const Address& edge);

  StreamTable& table_;
  Plays& plays_;
  Sender& sender_;
  const EdgeDirectory& directory_;
  Mover mover_;
  std::map<StreamId, Offer> offers_;
  std::map<StreamId, Failures> failures_;
  std::set<StreamId> strays_;
  Time next_round_;
};

}  // namespace convoy
