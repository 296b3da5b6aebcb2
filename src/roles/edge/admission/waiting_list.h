#pragma once

#include <map>

#include "roles/edge/viewers/sender.h"

namespace convoy {

// Calls back those who were refused for want of room, once there is some. A crowd is told to wait
// for up to minutes, and the shortage may be over in a second (journal/crowds.md).
//
// Room may appear on any node, so it goes by what it sees: when the list has shrunk, it calls twice
// as many as have left.
class WaitingList {
 public:
  explicit WaitingList(Sender& sender) : sender_(sender) {}

  void add(Time now, Viewer& viewer) { waiting_.try_emplace(viewer.link, Entry{&viewer, now}); }
  // It is admitted here, or has closed its connection and may have been admitted elsewhere.
  void remove(LinkId link) { waiting_.erase(link); }
  // It has left, which shows no room.
  void forget(LinkId link);
  // Once in each of the edge's rounds.
  void call_some(Time now, bool has_time);

 private:
  struct Entry {
    Viewer* viewer;
    Time since;
  };

  Sender& sender_;
  std::map<LinkId, Entry> waiting_;
  std::ptrdiff_t counted_ = 0;
  Time counted_until_ = Time::min();  // Those who came by then.
  LinkId last_called_ = 0;
};

}  // namespace convoy
