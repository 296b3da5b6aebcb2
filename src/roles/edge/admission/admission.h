#pragma once

#include <unordered_set>

#include "roles/edge/edge.h"
#include "roles/edge/streams/key_frame_spacer.h"
#include "roles/edge/streams/stream_table.h"
#include "roles/room/burst_shares.h"
#include "roles/room/room.h"

namespace convoy {

// Books each viewer's work against the edge's room, and gives the planner what is left.
class Admission {
 public:
  Admission(const Network& network, const EdgeDirectory& directory, const EdgeSettings& settings,
            StreamTable& table, const EdgeStats& stats);

  // For the viewer's request. Returns what is short, or kNone once the viewer holds a place.
  Shortage take_place(Viewer& viewer);
  // The same once the request has a slot. Only now are its lead-in and a higher rate certain, and
  // others may have taken the room for those meanwhile.
  Shortage confirm(Viewer& viewer);
  // Books the request's rendition and speed, whatever room there is.
  void hold_place(Viewer& viewer, const Viewer::Request& request);
  void free_place(Viewer& viewer);
  // To a connection that holds none.
  static void move_place(Viewer& from, Viewer& to);
  // Once a second for each admitted viewer.
  void watch(Time now, const Viewer& viewer);

  double spare_bytes_per_second() const;
  // Victims' handshakes or late frames need the processor. Work that can wait then does: small
  // messages, standbys and routine moves.
  bool pressed() const { return looked_ < pressed_until_; }
  std::size_t places_taken() const { return places_taken_; }
  // This edge's, or its stream servers'.
  bool reserve_in_use() const;
  void describe(EdgeStats& stats) const;
  const Room& room() const { return room_; }
  // If it sent these copies of its streams, in full batches.
  Room::Load overload(const Work& copies) const { return room_.overload(copies + streams()); }
  // True if the edge must now shed its overload.
  bool look(Time now);

 private:
  Work streams() const { return each_stream_ * static_cast<double>(table_.streams().size()); }
  Work booked() const;
  Room::Load load_of(const Work& work, Demand demand) const;
  double newcomer_level() const;
  // In each second, for students' own bursts.
  double bytes_to_lend() const;
  Shortage book(Viewer& viewer);
  // Its lead-in and its key frames.
  bool bursts_fit(const Viewer& viewer) const;
  void charge_burst(const Viewer& viewer);
  void review_streams(Time now);
  // Stops it if it drifts into too much debt.
  void review_class(Time now, SharedStream& stream);

  const EdgeDirectory& directory_;
  std::size_t ceiling_;
  bool multicasts_;
  StreamTable& table_;
  const EdgeStats& stats_;
  Room room_;
  BurstShares shares_;
  KeyFrameSpacer spacer_{table_};
  ZoneReserve zone_reserve_;
  Allowance allowance_;
  std::uint64_t newcomers_ = 0;  // Admitted since the start.
  // Newcomers who hold a place, and may yet be refused for want of a slot.
  std::unordered_set<LinkId> applicants_;
  std::size_t places_taken_ = 0;
  std::size_t places_in_jam_ = SIZE_MAX;  // The fewest since the link jammed.
  Work places_;                           // Of all who hold one.
  Work each_stream_;                      // The mean.
  Room::Carried carried_;
  double victims_ = 0;  // Of the last few seconds.
  Time pressed_until_ = Time::min();
  Time looked_;
  double steering_share_ = 1;
  double steering_ = 0;  // Of the processor time that flows.
  // Their ratios are what a viewer has lately cost.
  SlowSum viewers_, processor_, bytes_;
  Time reviewed_ = kNever;
  std::uint64_t frames_sent_ = 0;  // At the last look.
  std::uint64_t late_frames_ = 0;
};

}  // namespace convoy
