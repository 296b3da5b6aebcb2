#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/core/network.h"
#include "protocol/routing/cluster_map.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// An edge that has lost the store cannot tell its own cut from the store's outage, and the two need
// opposite answers. So it asks a few edges of each zone, its *witnesses*, when they last reached
// the store. This class asks and answers, with no director. It sends nothing while all is well.
class Witnesses final : public LinkHandler {
 public:
  // When this edge last reached a quorum of every shard.
  using StoreReached = std::function<std::optional<Time>()>;
  // When it last heard no stream server.
  using CutOff = std::function<Time()>;

  // `map` is the owner's, and must outlive this. With no `store_reached` it asks nobody.
  Witnesses(Network& network, NodeInfo self, const ClusterMap& map, StoreReached store_reached,
            CutOff cut_off_at = {})
      : network_(network),
        self_(std::move(self)),
        map_(map),
        store_reached_(std::move(store_reached)),
        cut_off_at_(std::move(cut_off_at)) {}

  // As EdgeDirectory has them.
  bool others_can_save(Time now) const;
  bool others_lately_saved(Time now) const;
  bool outage_confirmed(Time now) const;
  bool severed() const;
  // It is severed, or will be unless somebody answers soon.
  bool unheard() const;
  // Its own zone always counts as heard.
  bool hears(const ZoneName& zone) const;
  bool most_zones_are_silent() const;
  // It hears no other edge and no director.
  bool alone() const { return alone_since_ != kNever; }
  std::optional<wire::EdgeHealth> health_of(Time now, const Address& edge, Time since) const;

  Time poll(Time now, Time director_heard = kNever);
  // Give it the links that other edges open, too.
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  struct Witness {
    ZoneName zone;
    Address for_viewers;
    LinkId link = 0;
    Time asked = Time::min();
    Time owes_since = kNever;
    Time heard = Time::min();
    Time answered = Time::min();  // When the question to that answer left.
    bool could_save = false;
    bool sound = false;

    bool answers(Time overdue) const { return link != 0 && owes_since > overdue; }
  };

  Time reached() const;
  bool is_sound(Time now) const;
  // Since when every witness has owed an answer.
  Time unanswered_since() const;
  Witness* find(LinkId link);
  void choose(Time now);
  void ask(Time now, const Address& address, Witness& witness);
  void answer(Time now, LinkId link);

  Network& network_;
  NodeInfo self_;
  const ClusterMap& map_;
  StoreReached store_reached_;
  CutOff cut_off_at_;
  std::map<Address, Witness> witnesses_;
  std::map<LinkId, Time> askers_;  // When each last asked.
  // Edges that viewers have left are witnesses too, until these times.
  mutable std::map<Address, Time> doubted_;
  Time poll_due_ = Time::min();
  Time troubled_at_ = kNever;  // It last started, stalled or heard nobody.
  Time alone_since_ = kNever;
  Time reached_by_any_ = Time::min();
  Time next_round_ = Time::min();
  Time read_until_;  // At the last round.
  Time silent_since_ = kNever;
  Time unheard_at_ = Time::min();
};

}  // namespace convoy
