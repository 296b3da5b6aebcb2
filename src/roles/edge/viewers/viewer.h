#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "base/core/library.h"
#include "base/core/network.h"
#include "protocol/routing/reserve.h"
#include "protocol/wire/viewer_messages.h"
#include "roles/edge/admission/passes.h"
#include "roles/edge/edge_rules.h"
#include "roles/edge/figures/edge_stats.h"
#include "roles/edge/saving/position_writer.h"
#include "roles/edge/viewers/intent.h"
#include "roles/edge/viewers/path_reports.h"
#include "roles/room/work.h"

namespace convoy {

class SharedStream;

// Allows `burst` events at once, and one per `interval` after that.
class FloodGuard {
 public:
  bool allow(Time now, Duration interval, int burst) {
    const Time next = std::max(drained_, now) + interval;
    if (next - now > interval * burst) return false;
    drained_ = next;
    return true;
  }

 private:
  Time drained_;
};

// A crowded edge declines a seek from another edge's viewer, who has an open connection to fall
// back on. One who has none asks again on this one, so they are declined once and told to ask soon.
class SeekDecline {
 public:
  bool declines(Intent intent, Origin origin) {
    const bool seeks = is_action(intent) || intent == Intent::kRefill;
    return seeks && origin == Origin::kViewing && !std::exchange(declined_, true);
  }
  bool hastens_retry(wire::RefusalReason reason, wire::Shortage short_of) const {
    return declined_ && reason == wire::RefusalReason::kEdgeFull &&
           short_of == wire::Shortage::kNone;
  }

 private:
  bool declined_ = false;
};

// A severed edge sends a viewer to try the other zones. One who asks again on this connection has
// found nothing better, so that request is served.
class Referral {
 public:
  void make() { made_ = true; }
  void on_play() { came_back_ = std::exchange(made_, false); }
  bool made() const { return made_; }
  bool came_back() const { return came_back_; }

 private:
  bool made_ = false;
  bool came_back_ = false;
};

// One connection's state, in parts. Each part has one owner, and only the owner can change it.
// Those that every frame touches come first.
struct Viewer {
  enum class State : std::uint8_t {
    kStranger,  // Never admitted.
    kIdle,      // Admitted, and owed no frames.
    kParked,    // Patient, with no stream in sight yet.
    kWaiter,    // On a stream that has not reached the viewer's first frame.
    kMember,    // Gets a copy of each of a stream's frames.
  };

  // A play that has no answer yet. It may come in any state, which lasts until the answer.
  struct Request {
    wire::Play play;
    Time arrived;
    Intent intent = intent_of(play);
    Origin origin = origin_of(play);
    SharedStream* stream = nullptr;  // Opening for it. Null while the saved position is read.
    std::optional<Frame> saved;      // What that read found, if the play replaces it.
    Demand demand = Demand::kNew;
    LectureInfo lecture;    // In the rendition asked for.
    bool covered = false;   // By a good pass: the viewer has been served up to its frame.
    bool promised = false;  // A booking for which there will be a slot.

    // One who wants no frames gets a place only by bringing it along.
    bool needs_place() const {
      return intent == Intent::kPausedHandover ? demand == Demand::kOwed
                                               : intent != Intent::kSaving;
    }
    GroupKey group() const { return {play.lecture, play.speed, play.rendition, play.recording}; }
    Time deadline() const {
      return arrived + std::clamp(play.within, wire::kShortestAnswer, wire::kLongestAnswer);
    }
  };

  class Seat {
   public:
    SharedStream* stream() const { return stream_; }
    bool halting() const { return halt_before_.has_value(); }
    // Requires that the viewer is on no stream.
    void cancel_halt() { halt_before_.reset(); }
    // The first frame that the viewer's last stream did not send.
    Frame left_at() const { return behind_at_; }

   private:
    friend SharedStream;
    friend Viewer;
    SharedStream* stream_ = nullptr;
    std::optional<Frame> waits_for_;  // Set until the stream reaches the viewer's first frame.
    std::size_t member_index_ = 0;    // Otherwise, the place among the stream's members.
    Frame behind_at_ = 0;             // The next frame of a member who is not in step.
    std::optional<Frame> halt_before_;
  };

  class Patience {
   public:
    Time until() const { return until_; }

   private:
    friend class Plays;
    friend class SharedStream;
    friend Viewer;
    std::optional<Frame> parked_at_;
    Time until_;  // It ends with the first frame.
    // The shared stream that an action has just taken the viewer off.
    StreamId left_ = 0;
    Time may_return_until_;
  };

  // Where a victim of a failure is in saving the place where they stand.
  class Victim {
   public:
    enum class Step : std::uint8_t { kSettled, kAsked, kSaving, kUnsaved };
    void settle() { step_ = Step::kSettled; }
    // Told to recover on an edge that can save, and not admitted here since.
    bool sent_away() const { return sent_away_; }
    // The edge whose silence or close is all that has made the viewer a victim, if any.
    Address silent_edge() const { return step_ == Step::kSettled ? Address() : silent_edge_; }
    Time silent_since() const { return silent_since_; }
    void on_admitted() { sent_away_ = superseded_ = false; }

   private:
    friend class Recovery;
    Step step_ = Step::kSettled;
    bool sent_away_ = false;
    bool superseded_ = false;              // As last told. Such a viewing is not waited for.
    bool ticketed_ = false;                // Since being asked.
    std::optional<Frame> interrupted_at_;  // As last told.
    Time answer_by_;
    Time saving_since_;
    Frame stands_at_ = 0;
    std::uint64_t awaited_sequence_ = 0;
    Address silent_edge_;
    Time silent_since_;  // When the recovery that names it came.
  };

  // What the viewer was last told, so that it is not told again.
  class Told {
   public:
    void forget_server() { server_.clear(); }
    void forget_company() { wait_for_company_.reset(); }
    // The stream that they were advised to leave with this much patience, or 0.
    StreamId leaves(Duration patience) const {
      return wait_for_company_ && patience >= *wait_for_company_ ? advised_on_ : 0;
    }

    // The revision of the route that they have, if it is for that speed.
    std::optional<std::uint64_t> route(SpeedPercent speed) const {
      return route_ && route_->first == speed ? std::optional(route_->second) : std::nullopt;
    }
    void on_route(SpeedPercent speed, std::uint64_t revision) { route_ = {speed, revision}; }

    // Of one who was let go, and otherwise kNever.
    Time retry_at() const { return retry_at_; }
    void on_let_go(Time retry_at) { retry_at_ = retry_at; }

    // Offers of a handover with no frames.
    std::size_t idle_offers() const { return idle_offers_; }
    Time next_idle_offer() const { return next_idle_offer_; }
    void on_idle_offer(Time next) {
      ++idle_offers_;
      next_idle_offer_ = next;
    }

   private:
    friend class StreamTable;
    Time retry_at_ = kNever;
    std::string server_;
    std::optional<Duration> wait_for_company_;
    StreamId advised_on_ = 0;
    std::optional<std::pair<SpeedPercent, std::uint64_t>> route_;
    Time next_idle_offer_;
    std::size_t idle_offers_ = 0;
  };

  class Listening {
   public:
    bool hears() const { return hears_; }

   private:
    friend class MulticastLastHop;
    Time ready_at_ = kNever;  // From then on it may be offered a channel.
    std::uint64_t channel_ = 0;
    bool hears_ = false;  // Until then it gets its own copy too.
    Time offered_;
    std::uint64_t former_ = 0;  // It may still lack that channel's last frames.
    FloodGuard repairs_;
  };

  // The viewer's share of the edge's room, and what the cluster owes them.
  class Place {
   public:
    bool held() const { return held_; }
    const Work& work() const { return work_; }
    // Of a stream that is opened for the viewer between requests.
    Demand demand() const { return demand_; }
    bool has_pass() const { return pass_.has_value(); }
    // When the cluster first admitted this viewing, on its clock.
    Duration since() const { return pass_ ? pass_->since : Duration::max(); }

   private:
    friend class Admission;
    friend class Entitlements;
    bool held_ = false;
    Demand demand_ = Demand::kNew;
    Work work_;
    std::optional<Pass> pass_;
    // Of the latest request that had the pass.
    std::uint64_t viewing_ = 0;
    wire::RequestId request_ = 0;
  };

  // With what this connection would claim its pass.
  class Claim {
    friend class PassClaims;
    wire::RequestId request_ = 0;
    Duration admitted_{};
    Time due_ = kNever;           // Until a director has told the other edges.
    bool contested_ = false;      // One of them feeds the pass too.
    bool told_directly_ = false;  // With no director, so some may not have heard.
  };

  class Conduct {
    friend class Connections;
    int seconds_backlogged_ = 0;
    int messages_backlogged_ = 0;  // That it sent in those seconds.
    Time last_heard_;
    Time asks_by_;                   // One that was never admitted is closed after this.
    std::optional<Demand> waiting_;  // It was refused for want of room, and may ask again.
    SeekDecline decline_;
    FloodGuard plays_;
    FloodGuard messages_;
  };

  LinkId link = 0;
  Time last_sent;  // Sender's.
  Time played_at;  // Sender's. By then the frames last sent will have played.
  Bytes rider;     // Sender's. A text that waits for the next message.
  std::optional<std::uint32_t> rota_line;  // Rota's.
  bool few_beats = false;                  // Connections'. As last admitted.
  PathReports path;
  Listening listening;
  std::uint32_t round = 0;  // Connections'. It spreads the checks made once a second.
  Seat seat;
  Patience patience;
  Victim victim;
  Referral referral;
  Told told;
  Claim claim;
  Conduct conduct;
  Place place;

  // Connections'.
  Grant grant;
  std::optional<Request> request;
  std::optional<GroupKey> group;  // The first play fixes the lecture, and admission the rest.
  LectureInfo lecture;            // As last admitted.

  // Saving's.
  std::shared_ptr<PositionWriter> writer;  // Null until admitted.
  // Where the viewer may go back to. Until this viewing has an acknowledgement, only frame 0 is
  // sure to be no later than the student's last.
  std::optional<Frame> acknowledged;  // At first, the stored place from which it continued.

  State state() const {
    if (seat.stream_ != nullptr) return seat.waits_for_ ? State::kWaiter : State::kMember;
    if (patience.parked_at_) return State::kParked;
    return writer ? State::kIdle : State::kStranger;
  }
  bool fed() const { return state() >= State::kParked; }
  // The latest time for a member's next message, if no request waits.
  Time member_silent_until() const {
    const Time usual = last_sent + edge_rules::kLongestSilence;
    return few_beats ? std::max(usual, played_at + edge_rules::kSilenceAfterFrames) : usual;
  }
};

}  // namespace convoy
