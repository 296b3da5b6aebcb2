#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/time.h"

namespace convoy {

// One node's score, and its spells of sickness. The rules are those of docs/sick-nodes.md.
class Ailment {
 public:
  // The numbers are stored in etcd.
  enum class Cause : std::uint8_t { kStalls, kCrashes, kSlowDisk };
  enum class Phase : std::uint8_t { kWell, kSick, kProbation };

  // What the next director needs. It begins the phase afresh.
  struct Record {
    Phase phase = Phase::kWell;
    Cause cause = Cause::kStalls;
    std::uint32_t spells = 0;
  };

  void note_stall(Time now, Duration length);
  void note_crash(Time now);
  // Once a second, for as long as that lasts.
  void note_slow_disk(Time now);
  // It is short of processor time. That is an overload, and adds nothing to its score.
  void note_strain(Time now) { strained_ = now; }
  // Only a node that has lately served somebody falls sick.
  void note_load(Time now) { loaded_ = now; }

  // Acts on what has been noted. While most of its peers are `suspect` too, the cause is `shared`,
  // and no spell begins. True if one does.
  bool judge(Time now, bool shared);
  void pardon() { *this = {}; }

  Phase phase(Time now) const;
  Cause cause() const { return cause_; }
  double score(Time now) const;
  // It has lately had more than one short stall, or been strained. It is no place to move to.
  bool suspect(Time now) const;
  // It would be sick, if its peers were well.
  bool shares_trouble(Time now) const { return now < shared_until_; }

  Record record(Time now) const;
  // A spell of this term outranks it.
  void recall(Time now, const Record& record);

 private:
  void add(Time now, Cause cause, double weight);
  Duration rest() const;
  bool forgiven(Time now) const;

  double score_ = 0;
  Time scored_{};
  bool unjudged_ = false;
  Cause cause_ = Cause::kStalls;
  std::uint32_t spells_ = 0;
  Time loaded_ = Time::min();
  Time strained_ = Time::min();
  Time sick_until_ = Time::min();
  Time probation_until_ = Time::min();
  Time shared_until_ = Time::min();
};

// "stalls", "crashes" or "slow disk".
std::string_view name_of(Ailment::Cause cause);

}  // namespace convoy
