#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "roles/store/layout_keeper.h"
#include "roles/store/pull.h"

namespace convoy::store {

// The entries that the local disk has stored lately. Saves reach all the replicas, so most of what
// is new in the peers' logs is here, and need not be merged. After a start it is loaded from the
// disk's own log, which costs far less than looking each key up.
struct OwnChanges {
  Task<> load(Time now, const Pull::Surroundings& surroundings);
  void note(const KeyName& key, const Value& value);
  bool has(const Entry& entry) const;

  boost::unordered_flat_set<KeyName> older;
  boost::unordered_flat_set<KeyName> newer;
  Task<> loading;
};

// Keeps the local disk level with one peer's by reading the peer's log of changes. It first
// registers our incarnation with the peer. A write that the peer takes after the copy is then never
// counted together with a vote of our previous incarnation.
//
// Its cursor is a mark in that log, and says: this disk holds all that the peer's held there. The
// cursor is saved on the disk that it describes, after the changes, so an old disk has an old
// cursor that is still true. With no cursor, or one from which the peer's log does not go on, it
// compares the two disks in full.
class Follower {
 public:
  struct Self {
    std::size_t seat = 0;
    Incarnation incarnation = 0;
  };
  struct Peer {
    std::size_t seat = 0;
    Member member;
    Incarnation incarnation = 0;  // Random until it is known.
  };

  // Dropping it ends it.
  Follower(const Pull::Surroundings& surroundings, const LayoutKeeper& keeper, Self self,
           const Peer& peer, std::vector<KeyRange> ranges, std::optional<Mark> saved_cursor,
           const OwnChanges& own_changes);

  const Peer& peer() const { return peer_; }
  void hear(const pb::Hello& hello);

  // Returns when to call it again. A replica that is `serving` leaves alone a peer that is not,
  // which may be copying millions of positions that this one has.
  Time advance(Time now, bool serving);
  // Whether the disk holds all that the peer held when this began.
  bool level() const { return level_; }
  // The same, at a time when the peer was serving.
  bool level_with_serving() const { return level_with_serving_; }
  // By the peer's last answer, or its lack of one.
  bool is_refused() const { return refused_; }
  bool peer_never_served() const { return peer_never_served_; }
  double share_done() const { return level_ ? 1 : comparison_ ? comparison_->share_done() : 0; }

  // Nothing while it compares.
  std::optional<Mark> cursor() const { return comparison_ ? std::nullopt : cursor_; }
  // The peer may then forget the changes before it.
  void note_saved(Mark cursor) { keep_from_ = cursor.offset; }

  // The offset in our own log from which the peer may still ask.
  std::uint64_t needs_changes_from = 0;

 private:
  Task<> introduce(Time now);
  Task<> follow(Time now);
  void compare(Time now, const pb::Reply& reply);
  void note_head(const pb::Reply& reply);

  const Pull::Surroundings& surroundings_;
  const LayoutKeeper& keeper_;
  Self self_;
  Incarnation known_as_ = 0;  // What the peer last gave as ours.
  Peer peer_;
  bool knows_peer_ = false;
  std::vector<KeyRange> ranges_;
  std::optional<Mark> cursor_;
  std::uint64_t keep_from_ = 0;
  const OwnChanges& own_changes_;
  std::optional<Pull> comparison_;
  Incarnation compared_with_ = 0;
  bool serving_ = false;
  bool reached_head_ = false;
  bool level_ = false;
  bool head_was_served_ = false;  // The last head that it reached was a serving peer's.
  bool level_with_serving_ = false;
  bool refused_ = false;
  bool peer_never_served_ = false;
  Time next_ask_{};
  Task<> round_;
};

}  // namespace convoy::store
