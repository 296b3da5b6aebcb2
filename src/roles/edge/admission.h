#pragma once

#include "roles/edge/edge.h"
#include "roles/edge/stream_table.h"
#include "roles/room/room.h"

namespace convoy {

// The edge's own room: which demand is owed, and who gets a place.
class Admission {
 public:
  Admission(const Network& network, const EdgeDirectory& directory, const EdgeSettings& settings,
            StreamTable& table, Sender& sender);

  // Sets the demand of the viewer's request. Returns what is short, or kNone once the viewer holds
  // a place.
  Shortage take_place(Time now, Viewer& viewer);
  // The pass for `admitted`, if the viewer is owed frames from now on.
  std::string on_admitted(Time now, Viewer& viewer, const Viewer::Request& request);
  void free_place(Viewer& viewer);
  bool has_just_come(Time now, const Viewer& viewer) const;
  // The viewer is a newcomer again.
  void revoke_pass(Time now, Viewer& viewer);
  // Once a second for each admitted viewer.
  void tend(Time now, Viewer& viewer);

  std::size_t places_taken() const { return places_taken_; }
  void describe(EdgeStats& stats) const;
  const Congestion& congestion() const { return room_.congestion(); }
  Time next_poll() const { return room_.next_poll(); }
  std::optional<Room::Excess> poll(Time now, bool shedding);

 private:
  // The one place where a request is found to be a victim's, or that of a screen that is playing.
  Demand judge(Time now, Viewer& viewer) const;
  Work booked() const;
  double room_for_viewers() const;
  void book(Viewer& viewer, const Work& work);
  std::string issue_pass(Time now, Viewer& viewer) const;
  void adjust_thrift(Time now);

  const EdgeDirectory& directory_;
  std::size_t ceiling_;
  StreamTable& table_;
  Sender& sender_;
  Passes passes_;
  Room room_;
  std::size_t places_taken_ = 0;
  Work places_;       // Of all who hold one.
  Work each_stream_;  // The mean.
  bool thrifty_ = false;
  Time thrifty_until_;
  double steering_room_ = 0;       // As last measured before thrift.
  std::uint64_t frames_sent_ = 0;  // At the last poll.
  std::uint64_t late_frames_ = 0;
};

}  // namespace convoy
