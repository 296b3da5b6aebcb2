#pragma once

#include <functional>

#include "protocol/positions/disk.h"
#include "roles/store/layout.h"
#include "roles/store/store.pb.h"

namespace convoy::store {

pb::Mark to_message(Mark mark);
inline Mark from_message(const pb::Mark& mark) { return {mark.offset(), mark.branch()}; }

// A replica's durable state: the layout, its part in agreeing on the next one, and its cursors.
class LayoutKeeper {
 public:
  // Throws std::runtime_error if the disk's state is damaged. `on_saved` follows every save, after
  // layout() has changed.
  LayoutKeeper(Disk& disk, Address self, Disk::Saved on_saved);

  // The layout on the disk.
  const Layout& layout() const { return saved_layout_; }
  // It has heard of no layout.
  bool is_new() const { return !newest_layout_.known(); }
  // False from the moment that a newer layout is heard of, since saving it may discard keys.
  bool is_current(std::uint64_t store, std::uint64_t number) const;
  bool has_served() const { return state_.caught_up_since() != 0; }
  bool has_served_as(const Member& member) const {
    return state_.caught_up_since() == member.since;
  }
  // Whether peers may catch up from it. Two empty disks must not vouch for each other's gaps.
  bool is_source_as(const Member& member) const {
    return has_served_as(member) || (state_.vouched_since() == member.since && !saving());
  }

  // By the newest layout heard of.
  bool holds(Slot slot) const;

  // How far the disk had followed the peer at that seat while this replica was `self`.
  std::optional<Mark> cursor(const Member& self, std::size_t seat) const;
  // Says whether that changed anything. It does not save.
  bool set_cursor(const Member& self, std::size_t seat, Mark cursor);

  // After a disk error. Of all that it knew it keeps only the layout, which is true of any disk.
  // Succeeds once the disk has taken a write.
  void reopen(std::function<void(bool works)> done);
  // If the disk has been salvaged since the last call, forgets what was known of its contents.
  bool notice_salvage();
  // Ignores a layout that is not newer.
  void adopt(const Layout& layout);
  void note_served_as(const Member& member);
  // Makes it a source, at a founding or on the operator's word.
  void vouch_for(const Member& member);
  Day first_day_kept() const { return static_cast<Day>(state_.first_day_kept()); }
  void note_first_day_kept(Day day);
  const pb::PassedTime& passed_time() const { return state_.passed_time(); }
  void note_passed_time(const pb::PassedTime& time);
  // A prepare or an accept for the layout after the current one. Answers once its word is synced.
  void vote(const pb::Request& request, std::function<void(bool consented)> answer);
  // Unknown unless it has accepted a proposal for the next layout.
  Layout accepted() const { return from_message(state_.accepted().layout()); }
  std::uint64_t promised_ballot() const { return state_.promised_ballot(); }
  // Votes are lost with a disk just as positions are, so they too are taken back from the peers.
  void report_votes(pb::Reply& reply) const;
  void recover_votes(const pb::Reply& peer);
  bool saving() const { return saves_under_way_ > 0; }
  // It works out what a seat must not hold. `discard` is for a node that has none.
  void save(std::function<void(bool saved)> done = nullptr, std::vector<KeyRange> discard = {});

 private:
  bool load();

  Disk& disk_;
  Address self_;
  Disk::Saved on_saved_;
  pb::State state_;     // Ahead of the disk while a save is under way, or after one has failed.
  bool loaded_ = true;  // False while `state_` may be of a disk that is gone. Nothing is saved.
  Layout newest_layout_;
  std::optional<Seat> seat_;  // In the newest layout.
  Layout saved_layout_;
  bool holds_stray_keys_ = false;  // A salvage brings back keys that had been discarded.
  std::size_t saves_under_way_ = 0;
};

}  // namespace convoy::store
