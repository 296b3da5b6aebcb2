#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/positions/record.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::testing {

// All that one student's devices sent and heard. It judges each of the store's answers by the two
// rules of docs/positions.md. No two saves name one frame, and times are counts of events.
class Ledger {
 public:
  // What had been acknowledged when an operation began.
  struct Floor {
    std::map<std::uint64_t, std::uint64_t> stored;  // Each viewing's highest sequence.
    std::map<std::uint64_t, std::uint64_t> first;   // When its latest save that was first was sent.
  };

  void on_playing(std::uint64_t viewing) { last_played_[viewing] = ++clock_; }
  // An edge has begun the viewing at a stored place.
  void on_continued(std::uint64_t viewing, Frame frame);
  void on_sent(std::uint64_t viewing, const wire::Save& save);
  void on_stored(std::uint64_t viewing, std::uint64_t sequence, bool first);
  void on_told(const std::vector<wire::KeptPlace>& places);
  // An edge that had read the list `before` writes `after`.
  void on_write(const Places& before, const Places& after);
  const Floor& floor() const { return floor_; }
  void on_answer(const Floor& floor, const PositionRecord& record);
  void complain(std::string problem) { problems_.push_back(std::move(problem)); }

  std::size_t acknowledgements() const { return acknowledgements_; }
  std::size_t kept() const { return kept_; }
  // How often another viewing became first.
  std::size_t takeovers() const { return takeovers_; }
  const std::vector<std::string>& problems() const { return problems_; }

 private:
  std::uint64_t clock_ = 0;
  Floor floor_;
  std::map<std::uint64_t, std::uint64_t> last_played_;
  std::map<Frame, std::set<std::pair<std::uint64_t, std::uint64_t>>>
      saves_of_;  // Viewing, sequence.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> first_sent_;
  // Each viewing's highest sequence that may be gone: somebody continued from it, or a fifth
  // place pushed it out.
  std::map<std::uint64_t, std::uint64_t> excused_;
  std::map<Frame, std::set<std::uint64_t>> continued_;
  std::uint64_t last_first_ = 0;
  std::size_t acknowledgements_ = 0;
  std::size_t kept_ = 0;
  std::size_t takeovers_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace convoy::testing
