#pragma once

#include <map>
#include <set>

#include "roles/edge/admission/admission.h"
#include "roles/edge/moves/handovers.h"

namespace convoy {

// Gives up viewers whom this edge can no longer serve, the newest first, so that the rest play on.
class Shedding {
 public:
  using Viewers = std::map<LinkId, Viewer>;

  Shedding(const Network& network, const EdgeDirectory& directory, Viewers& viewers,
           Admission& admission, StreamTable& table, Plays& plays, Handovers& handovers,
           Sender& sender, Random& random)
      : network_(network),
        directory_(directory),
        viewers_(viewers),
        admission_(admission),
        table_(table),
        plays_(plays),
        handovers_(handovers),
        sender_(sender),
        random_(random) {}

  // On a link that overflows, players dial anew. That must not change who stays and who goes.
  enum class Fate : std::uint8_t { kOpen, kStays, kGoes, kWaits };
  Fate fate_of(Time now, const Viewer& asking) const;
  // It would have been let go, and is not known to have heard so. A refusal would not tell it.
  bool owes_word(Time now, const Viewer& asking) const;
  // Once a second for each admitted viewer.
  void note_if_heard(Time now, const Viewer& viewer);
  // Books a place whatever room there is. Newer viewers then go, until the rest fit again.
  void keep(Time now, Viewer& viewer);
  void let_go(Time now, Viewer& viewer);
  Shortage short_of() const { return short_of_; }
  // It has had a backlog, which may still stall its viewers.
  bool overloaded(Time now) const { return now < overloaded_until_; }
  // It still has one.
  bool backlogged(Time now) const;
  Time poll(Time now);

 private:
  std::vector<Viewer*> fed_viewers();
  std::vector<Viewer*> choose_newest();
  void shed(Time now);
  // False if no other edge has room.
  bool send_elsewhere(Time now, Viewer& viewer);
  Duration latest_retry() const { return std::max<Duration>(2s, 3 * soonest_retry_); }
  void free_slots_of_unreachable(Time now);

  const Network& network_;
  const EdgeDirectory& directory_;
  Viewers& viewers_;
  Admission& admission_;
  StreamTable& table_;
  Plays& plays_;
  Handovers& handovers_;
  Sender& sender_;
  Random& random_;
  Shortage short_of_ = Shortage::kNone;
  Duration oldest_let_go_{};             // When the cluster had admitted them,
  Time letting_go_until_ = Time::min();  // and for how long that decides.
  Time turns_until_ = Time::min();       // The last of them asks again by then.
  Time passes_end_ = Time::min();        // None of the passes that they had is good after this.
  std::set<std::uint64_t> have_heard_;   // By their passes.
  Duration soonest_retry_{};
  Time began_ = kNever;  // The present shedding.
  Time next_shed_ = kNever;
  Time overloaded_until_ = Time::min();
  Time next_look_;
  Time next_sweep_;
};

}  // namespace convoy
