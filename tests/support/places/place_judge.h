#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/positions/position_store.h"
#include "protocol/wire/viewer_messages.h"
#include "support/world/world.h"

namespace convoy::testing {

// What a student or an operator who asks is told.
struct Listing {
  std::vector<wire::KeptPlace> offers;
  std::vector<std::uint64_t> viewings;  // Of which anything is stored.
  std::vector<PlayedRun> played;
};

// Holds each listing of one student's lecture against what their devices had sent and heard, by the
// rules of docs/positions.md and with none of the code that applies them. No fault excuses
// anything. No two viewings save one frame, and each viewing's frames rise.
class PlaceJudge {
 public:
  using Moment = std::uint64_t;  // A count of events. 0 is never.
  using Id = std::uint64_t;      // Of a viewing.

  explicit PlaceJudge(const World& world) : world_(world) {}

  // The devices.
  void on_press(Id viewing, Time pressed_at);
  void on_played(Id viewing, Time until);
  // `doubt` is how much earlier than it was sent the save can seem, as its stamp was held up.
  void on_sent(Id viewing, const wire::Save& save, Duration doubt);
  void on_answer(Id viewing, const wire::EdgeMessage& answer);

  // Call it as a read or write of the store begins, and give the result to the store. A student who
  // asked could get any answer that an edge does, so each is judged.
  PositionStore::Callback watch(const PositionStore::Request& request,
                                PositionStore::Callback done);

  // The operator.
  void on_erasure_began();
  void on_erasure_ended();
  // Another store's backup has places at these frames, and perhaps an erasure.
  void on_foreign_restore(const std::vector<Frame>& frames);
  // Then one save is later than another only if it was sent after that one was answered.
  void allow_wrong_clocks() { right_clocks_ = false; }
  bool has_right_clocks() const { return right_clocks_; }

  void complain(std::string problem);
  const std::vector<std::string>& problems() const { return problems_; }

  struct Counts {
    std::uint64_t sent = 0;
    std::uint64_t first = 0;      // Saves that were acknowledged as the first place,
    std::uint64_t kept = 0;       // or behind it.
    std::uint64_t takeovers = 0;  // Another viewing became first.
    std::uint64_t refused = 0;    // After an erasure.
    std::uint64_t pushed_out = 0;
    std::uint64_t ties = 0;  // Listings whose first place was right only as a tie.
    bool capped = false;
  };
  const Counts& counts() const { return counts_; }

 private:
  static constexpr Frame kGlance = 30 * 25;
  static constexpr std::ptrdiff_t kPlaces = 4;

  struct Save {
    Frame frame = 0;
    Moment sent = 0;
    Time played;  // When the viewing last had.
    Time pressed;
    Duration doubt{};
    bool paused = false;
    bool entitled = false;  // Nothing was stored since its press.
    std::vector<Frame> runs;
  };
  // One frame, however often it was sent.
  struct Place {
    Id viewing = 0;
    Frame frame = 0;
    bool foreign = false;
    std::uint32_t browser = 0;
    std::optional<Frame> from;
    Frame least_play = 0;  // With the places from which it continued.

    Save first;
    Time played;                // As of its latest save.
    std::uint64_t renewal = 0;  // The sequence of its latest resend after more play, if any.
    std::uint64_t sequence = 0;
    std::optional<Time> unanswered_since;
    Duration longest_wait{};
    Duration unnoticed_wait{};  // It may be dated by its arrival if it took no longer.
    Moment answered = 0;

    Moment stored = 0;    // It was acknowledged or offered.
    Moment settled = 0;   // So was its renewal.
    Moment shown = 0;     // The latest listing that had it was asked for.
    Moment gone = 0;      // It has been missing since.
    Moment replaced = 0;  // A place that continued from it was offered.
    bool glance = false;  // As it was last offered.
    bool excused = false;
  };
  struct Write {
    Moment informed = 0;  // Its edge knew what was stored by then.
    Moment ended = 0;
  };
  struct Viewing {
    std::map<Moment, Write> writes;
    std::map<std::uint64_t, Save> saves;  // By sequence.
    std::vector<Frame> frames;
    Time played;
    Time sent_play;  // As its saves tell.
    Moment pressed = 0;
    Time pressed_at;
    bool press_answered = false;
    Moment erased = 0;
    bool condemned = false;  // By the erasure that is under way.
    Moment real = 0;         // It was offered as no glance.
    Frame most_play = 0;
    // The most that each of its sources had played, once that is decided.
    std::map<Frame, std::optional<Frame>> sources;
  };
  // A save that was first, or that was acknowledged with a right to be.
  struct Lead {
    Id viewing = 0;
    Save save;
    Moment known = 0;
    bool was_first = false;
    bool lapsed = false;  // It has lost a tie.
  };
  using Offers = std::vector<const Place*>;

  static bool precedes(Moment moment, Moment other) { return moment != 0 && moment < other; }
  void on_stored(Id id, std::uint64_t sequence, bool first);
  bool was_overtaken(Id id, const Save& claim) const;
  void on_listing(Moment asked, const Listing& listing);
  void note_offers(const Listing& listing);

  // listing_checks.cpp
  void check_erased(const Listing& listing);
  void check_glances(const Listing& listing);
  void check_kept(const Offers& offers);
  void check_first(const Place& first);
  bool is_tie(const Viewing& first, const Lead& lead) const;
  void check_order(const Offers& offers);
  void check_played(const Listing& listing);
  Frame most_play(Id id) const;
  Frame most_play_at(Frame source, Id heir) const;
  bool descends(const Place& place, Frame ancestor) const;
  Time latest_date(const Place& place) const;
  bool is_older(const Place& place, const Place& other) const;

  // pushing_out.cpp
  bool is_pushed_out(const Place& place, const Offers& offers) const;
  Offers rivals_of(const Place& place, const Offers& offers) const;
  bool gives_way(const Place& place, Offers& chosen, std::span<const Place* const> rivals) const;
  bool loses_among(const Place& place, const Offers& four) const;
  bool may_lead(const Place& place, const Offers& four) const;

  const World& world_;
  Moment clock_ = 0;
  Moment asked_ = 0;      // For the listing in hand.
  Moment answering_ = 0;  // The call whose answer an edge has in hand.
  std::map<Id, Viewing> viewings_;
  std::map<Frame, Place> places_;
  std::vector<Lead> leads_;
  std::map<PlayedRun, Moment> played_;
  Moment erased_ = 0;     // The latest erasure ended. What was sent earlier may be gone.
  Moment restoring_ = 0;  // The latest restore of another store began.
  bool erasing_ = false;
  bool may_refuse_ = false;
  bool right_clocks_ = true;
  Id last_first_ = 0;
  Counts counts_;
  std::vector<std::string> problems_;
};

}  // namespace convoy::testing
