#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/positions/record.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::testing {

inline const PositionKey kModelKey{"ana", 7};

// All that one student's devices sent and heard, and what the operator did. It judges each of the
// store's answers by the rules of docs/positions.md, with none of the code that applies them.
// No two viewings save one frame. A `Moment` is a count of events.
class Ledger {
 public:
  using Moment = std::uint64_t;
  using Id = std::uint64_t;  // Of a viewing.
  // What had been acknowledged when an operation began.
  struct Floor {
    std::map<Id, std::uint64_t> stored;  // Each viewing's highest sequence.
    std::map<Id, Moment> outdone;        // It may be first only if it has played since.
    std::map<Id, Frame> replaced;        // Another viewing has taken its place at that frame.
    std::set<Id> erased;
    std::set<PlayedRun> played;
    int erasures = 0;  // That had begun.
    bool finished_erasure = false;
  };

  // The devices.
  void on_press(Id viewing, Time now);
  void on_playing(Id viewing);
  // An edge has begun the viewing at a stored place.
  void on_continued(Id viewing, Frame frame);
  void on_sent(Id viewing, const wire::Save& save);
  void on_stored(Id viewing, std::uint64_t sequence, bool first);
  void on_refused();
  void on_told(const std::vector<wire::KeptPlace>& places);

  // The edges.
  void on_write_began(Id viewing);
  void on_write_ended(Id viewing);
  const Floor& floor() const { return floor_; }
  void on_answer(const Floor& floor, const PositionRecord& record);

  // The operator.
  void on_erasure_began(Time now);
  void on_erasure_ended();
  // Another store's backup has these rows, and perhaps an erasure.
  void on_foreign_restore(const std::vector<Frame>& frames);
  // From now on a replica may lag, or a backup may be restored. Order is then counted, not judged.
  void allow_lag() { in_step_ = false; }
  // Then no date can tell whether a press came before an erasure.
  void allow_wrong_clocks() { in_step_ = right_clocks_ = false; }
  bool has_right_clocks() const { return right_clocks_; }

  void complain(std::string problem);
  const std::vector<std::string>& problems() const { return problems_; }

  struct Counts {
    std::uint64_t first = 0;      // Saves that were acknowledged as the first place,
    std::uint64_t kept = 0;       // or behind it.
    std::uint64_t takeovers = 0;  // Another viewing became first.
    std::uint64_t refused = 0;    // After an erasure.
    std::uint64_t writes = 0;
    std::uint64_t sent = 0;
    bool capped = false;
    bool pushed_out = false;
    bool misordered = false;  // While that was allowed.
  };
  const Counts& counts() const { return counts_; }

 private:
  struct Save {
    Frame frame = 0;
    Moment sent = 0;
    Moment played = 0;  // When the viewing last had.
    Moment stored = 0;
    Frame play = 0;  // The least that it has played, with the places from which it continued.
    std::vector<Frame> runs;
  };
  struct Viewing {
    std::map<std::uint64_t, Save> saves;  // By sequence.
    std::uint32_t browser = 0;
    Moment played = 0;
    Moment pressed = 0;
    Time pressed_at;
    bool press_answered = false;
    bool may_be_real = false;
    int writing = 0;
    Moment written = 0;
    std::uint64_t excused = 0;           // Up to this sequence, its place may be gone.
    std::optional<Frame> pushed_out_at;  // In some answer, and by the rule.
  };

  Frame least_play_at(Frame frame) const;
  void check_rows(const Floor& floor, const PositionRecord& record, const Places& offers);
  void check_kept(const Floor& floor, const PositionRecord& record, const Places& offers);
  bool is_pushed_out(Id id, const Save& save, const Place* row, const Places& offers);
  void check_order(const Floor& floor, const Places& offers);
  void check_erased(const Floor& floor, const PositionRecord& record);
  void note_pushed_out(const PositionRecord& record, const Places& offers);
  void note_replaced(const PositionRecord& record);

  Moment clock_ = 0;
  Floor floor_;
  std::map<Id, Viewing> viewings_;
  std::map<Frame, Id> savers_;
  std::map<Frame, std::set<Id>> continued_;
  std::set<Id> foreign_;     // A foreign row's frame is its id.
  std::set<Id> condemned_;   // By the erasure that is under way.
  Moment erased_until_ = 0;  // What was sent earlier may be gone.
  bool erasing_ = false;
  bool may_refuse_ = false;
  bool in_step_ = true;
  bool right_clocks_ = true;
  Id last_first_ = 0;
  Counts counts_;
  std::vector<std::string> problems_;
};

}  // namespace convoy::testing
