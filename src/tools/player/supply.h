#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/core/network.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::player {

// What a viewing waits for from the cluster. web/player/core/supply.ts has the same states.
class Supply {
 public:
  // How the frames stopped. Only an edge's word shows that the trouble is not the viewer's own.
  enum class Sign : std::uint8_t { kWord, kSilence, kClose };

  // The edge may be holding the first frame back.
  bool patient() const { return state_ == kPatient || state_ == kPatientVictim; }
  // No frame has come since a failure.
  bool interrupted() const {
    return state_ == kInterrupted || state_ == kPatientVictim || state_ == kLost;
  }
  // The feed needs a `recover`.
  bool lost() const { return state_ == kLost || state_ == kGoneBack; }
  bool victim() const { return interrupted() || lost(); }
  // An edge has said that the latest stall is no failure.
  bool explained() const { return explained_until_.has_value(); }
  // The edge whose silence or close is the only sign of a failure, if any.
  const Address& silent() const { return silent_; }
  // The cluster calls that edge sound, and a dial is to show whether it lets students in.
  bool redialling() const { return door_ == Door::kDialled && !silent_.empty(); }

  void reset() { state_ = kSteady; }
  void begin_patience() { state_ = kPatient; }
  void end_patience() {
    if (patient()) state_ = interrupted() ? kInterrupted : kSteady;
  }
  void interrupt() {
    suspect({});
    silent_.clear();
    state_ = patient() ? kPatientVictim : kInterrupted;
  }
  // `edge` may yet be cleared. Nothing that was said before a close explains it.
  void lose(const Address& edge, Sign sign) {
    if (sign == Sign::kClose) {
      if (!interrupted() || explained()) silent_ = edge;
      suspect(silent_);
      if (silent_ == edge || door_ == Door::kDialled) door_ = Door::kUntried;
    } else if (!interrupted()) {
      note_silence(edge);
      if (sign == Sign::kWord) silent_.clear();
    }
    state_ = kLost;
  }
  void note_silence(const Address& edge) {
    door_ = Door::kOpen;
    silent_ = edge;
    if (edge != witness_) suspect(edge);
  }
  // A silence may end in a close.
  void on_closed(const Address& edge) {
    if (edge == silent_ && door_ == Door::kOpen) door_ = Door::kUntried;
  }
  // It covers the present stall, and any that begins by `until`. No edge can speak for another.
  void explain(const Address& edge, Time until) {
    if (interrupted() && edge != witness_) return;
    witness_ = edge;
    explained_until_ = std::max(explained_until_.value_or(until), until);
  }
  // What has been found out about a silent edge outweighs what it said before.
  void judge(const Address& edge, wire::EdgeHealth health, Time now) {
    if (silent_.empty() || edge != silent_) return;
    if (health == wire::EdgeHealth::kSound) explain(edge, now);
    if (health == wire::EdgeHealth::kFailed) suspect(edge);
  }
  // The same, as a successor tells it. Returns true if the silent edge is now to be dialled, which
  // matters only to a screen that `runs_out` of video.
  bool hear_of_silent(wire::EdgeHealth health, bool runs_out, Time now) {
    if (silent_.empty() || door_ == Door::kShut) return false;
    const bool dials =
        runs_out && door_ == Door::kUntried && health == wire::EdgeHealth::kSound && !explained();
    if (dials) door_ = Door::kDialled;
    judge(silent_, health, now);
    return dials;
  }
  // A rejection came while another edge was in reach, so it was not the viewer's own trouble.
  void end_redial(bool rejected) {
    if (!redialling()) return;
    door_ = rejected ? Door::kShut : Door::kOpen;
    if (rejected) suspect(silent_);
  }
  void on_shown(Time now) {
    if (interrupted() || redialling()) return;
    silent_.clear();
    if (explained_until_ < now) explained_until_.reset();
  }
  void go_back() {
    silent_.clear();
    state_ = interrupted() ? kLost : kGoneBack;
  }
  // An edge feeds the viewing again.
  void regain() {
    if (lost()) state_ = interrupted() ? kInterrupted : kSteady;
  }
  // `held` frames were at the edge before its stream server failed.
  void on_frames(bool held) { state_ = held ? kInterrupted : kSteady; }

 private:
  enum State : std::uint8_t {
    kSteady,         // Frames flow, or none are wanted.
    kPatient,        // It plays from memory, and waits for a stream to pass.
    kInterrupted,    // An edge is finding it another stream.
    kPatientVictim,  // Both.
    kLost,           // Its frames have stopped, and no edge is finding more.
    kGoneBack,       // It has left its stream, as the store has no quorum.
  };

  // Whether the silent edge lets students in. Only a close puts that in question.
  enum class Door : std::uint8_t { kOpen, kUntried, kDialled, kShut };

  void suspect(const Address& edge) {
    witness_ = edge;
    explained_until_.reset();
  }

  State state_ = kSteady;
  Door door_ = Door::kOpen;
  std::optional<Time> explained_until_;
  Address witness_;  // The edge that has explained the stall, or alone can.
  Address silent_;
};

}  // namespace convoy::player
