#pragma once

#include <set>
#include <span>
#include <utility>

#include "roles/edge/sources/server_links.h"
#include "roles/edge/streams/shared_stream.h"

namespace convoy {

// What the cluster owes each viewer: judges requests by their passes, and keeps the passes fresh.
class Entitlements {
 public:
  Entitlements(const ServerLinks& servers, const Passes::Sign& sign, Sender& sender)
      : servers_(servers), sender_(sender), passes_(sign) {}

  // The one place where a request is found to be a victim's, or that of a screen that is playing.
  // `connections` are all of that student's.
  Demand judge(Time now, Viewer& viewer, std::span<Viewer* const> connections) const;
  // Whether another connection of the student holds a place by the pass that this viewer has.
  static bool is_rival(const Viewer& other, const Viewer& viewer);
  // The same on every edge, and through every renewal. Requires that the viewer has asked to play.
  static std::uint64_t pass_id(const Viewer& viewer);
  // The error that ends the connection, if its token has expired. No lecture stops at an expiry, so
  // a viewing that is under way goes on for a day. None begins.
  static std::optional<wire::Error> lapse(Time now, const Viewer& viewer, bool begins_viewing);
  // The pass for `admitted`, if the viewer is owed frames from now on.
  std::string on_admitted(Time now, Viewer& viewer, const Viewer::Request& request);
  // Once a second for each admitted viewer.
  void renew(Time now, Viewer& viewer, bool wants_standby);
  void on_rewound(Time now, Viewer& viewer, Frame frame);

 private:
  Pass new_pass(Duration clock, const StudentId& student, Frame frame);
  void read_pass(Duration clock, Viewer& viewer) const;
  void send_pass(Time now, Viewer& viewer);
  std::string issue_pass(Time now, Viewer& viewer) const;

  const ServerLinks& servers_;
  Sender& sender_;
  Passes passes_;
  std::set<std::pair<std::int64_t, StudentId>> first_times_;  // Of recent passes, in milliseconds.
};

}  // namespace convoy
