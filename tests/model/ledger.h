#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/positions/record.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::testing {

// All that one student's devices sent and heard, and all that edges wrote for them. It judges the
// rule of docs/positions.md over every pair of a write and an acknowledgement, so a wrong write
// counts even if it was lost or hidden. A save under a ticket that no edge took for this record
// must never be read. A viewing must also have been offered the place that it displaces. Times are
// counts of events.
class Ledger {
 public:
  // From then on an edge may send a save under a ticket that nobody took.
  void on_foreign_ticket() { foreign_tickets_ = true; }
  void on_playing(std::uint64_t viewing) { last_played_[viewing] = ++clock_; }
  void on_sent(std::uint64_t viewing, const wire::Save& save);
  void on_saved(std::uint64_t viewing, const wire::Saved& saved);
  // An edge has named this place to the viewing.
  void on_told(std::uint64_t viewing, std::optional<Frame> place);
  void on_write(const PositionRecord& record);
  // A read must give at least what this gave when the read began.
  PositionVersion highest_acknowledged() const { return highest_; }
  void on_read(const PositionVersion& floor, const std::optional<PositionRecord>& record);
  void complain(std::string problem) { problems_.push_back(std::move(problem)); }

  std::size_t acknowledgements() const { return acknowledged_.size(); }
  // Acknowledged saves that another viewing wrote over.
  std::size_t takeovers() const { return takeovers_; }
  std::vector<std::string> judge();

 private:
  struct Sent {
    Frame position = 0;
    std::uint64_t first_sent = 0;
    std::uint64_t last_played = 0;  // Before it was last sent.
  };
  struct Write {
    PositionVersion version;
    std::uint64_t last_played = 0;
    PositionVersion offered;
  };

  const Sent* find(std::uint64_t viewing, std::uint64_t sequence, Frame position);

  std::uint64_t clock_ = 0;
  std::map<std::uint64_t, std::uint64_t> last_played_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Sent> sent_;
  std::set<Ticket> tickets_;
  bool foreign_tickets_ = false;
  std::vector<Write> writes_;
  std::map<Frame, PositionVersion> written_as_;       // The highest. No two saves name one frame.
  std::map<std::uint64_t, PositionVersion> offered_;  // The highest save that a viewing was shown.
  std::map<PositionVersion, std::uint64_t> acknowledged_;  // With when each was first sent.
  PositionVersion highest_;
  std::size_t takeovers_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace convoy::testing
