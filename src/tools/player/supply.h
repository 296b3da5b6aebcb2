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
    } else if (!interrupted()) {
      silent_ = sign == Sign::kSilence ? edge : Address();
      if (edge != witness_) suspect(edge);
    }
    state_ = kLost;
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
  void on_shown(Time now) {
    if (interrupted()) return;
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

  void suspect(const Address& edge) {
    witness_ = edge;
    explained_until_.reset();
  }

  State state_ = kSteady;
  std::optional<Time> explained_until_;
  Address witness_;  // The edge that has explained the stall, or alone can.
  Address silent_;
};

}  // namespace convoy::player
