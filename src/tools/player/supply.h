#pragma once

#include <cstdint>

namespace convoy::player {

// What a viewing waits for from the cluster. web/player/core/supply.ts has the same states.
class Supply {
 public:
  // The edge may be holding the first frame back.
  bool patient() const { return state_ == kPatient || state_ == kPatientVictim; }
  // No frame has come since a failure.
  bool interrupted() const {
    return state_ == kInterrupted || state_ == kPatientVictim || state_ == kLost;
  }
  // The feed needs a `recover`.
  bool lost() const { return state_ == kLost || state_ == kGoneBack; }
  bool victim() const { return interrupted() || lost(); }

  void reset() { state_ = kSteady; }
  void begin_patience() { state_ = kPatient; }
  void end_patience() {
    if (patient()) state_ = interrupted() ? kInterrupted : kSteady;
  }
  void interrupt() { state_ = patient() ? kPatientVictim : kInterrupted; }
  void lose() { state_ = kLost; }
  void go_back() { state_ = interrupted() ? kLost : kGoneBack; }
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

  State state_ = kSteady;
};

}  // namespace convoy::player
