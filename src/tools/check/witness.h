#pragma once

#include <map>
#include <set>

#include "base/core/first_frames.h"
#include "tools/check/findings.h"

namespace convoy::check {

struct Rules {
  std::size_t frame_bytes = 128;
  // The store began without these students' positions, so a first "continue" must start at 0.
  bool fresh_store = true;
  // Students may also watch elsewhere, so their positions can change unseen.
  bool other_devices = false;
  std::set<LectureId> tracked_lectures;  // Those that get an entry in Usage::groups.
  // Those of the zone that lists these students' network. Empty if none does.
  std::set<Address, std::less<>> own_edges;
  FirstFrames first_frames;
};

// Where a run is judged.
enum class Place : std::uint8_t { kSocket, kScreen };

// Files one viewer's findings, with who they were and which nodes were serving them.
class Witness {
 public:
  Witness(StudentId student, const Rules& rules, Findings& findings)
      : rules(rules), findings(findings), student_(std::move(student)) {}

  void served_by(Duration time, std::string_view edge, std::string_view stream_server);
  void left_stream_server(Duration time);
  // A handover, or the cause of lost frames.
  void note(Duration time, std::string_view event);

  void violation(Promise promise, Duration time, std::string what);
  // A wait for the edges that were `asked`. No failure excuses it, though it cost only time.
  void delay(Promise promise, Duration from, Duration to, std::string what,
             const std::vector<Address>& asked = {});
  // A violation unless a node that was serving the viewer failed between `from` and `to`.
  void suspicion(Promise promise, Duration time, std::string what, Duration from, Duration to,
                 NoQuorum no_quorum = NoQuorum::kIrrelevant);

  Violation describe(Promise promise, Duration time, std::string what) const;
  std::vector<Service> services_since(Duration time) const;
  Frame first_frame() const { return rules.first_frames.of(lecture); }

  const Rules& rules;
  Findings& findings;
  LectureId lecture = 0;
  Duration last_quorum{};  // As in Violation.

 private:
  StudentId student_;
  std::vector<Service> services_;                         // The recent ones, oldest first.
  std::vector<std::pair<Duration, std::string>> events_;  // Likewise.
};

constexpr const char* name_of(Place place) {
  return place == Place::kSocket ? "at the socket" : "on the screen";
}

}  // namespace convoy::check
