#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/time.h"

namespace convoy {

// One node's score, and its spells of sickness. The rules are those of docs/sick-nodes.md.
class Ailment {
 public:
  // The numbers are stored in etcd.
  enum class Cause : std::uint8_t { kStalls, kCrashes, kSlowDisk, kNetwork };
  enum class Phase : std::uint8_t { kWell, kSick, kProbation };

  // What the next director needs. It begins the phase afresh.
  struct Record {
    Phase phase = Phase::kWell;
    Cause cause = Cause::kStalls;
    std::uint32_t spells = 0;
  };

  void note_stall(Time now, Duration length);
  // `counts` if it may be the node's own. Any shows that its peers' need not be theirs.
  void note_silence(Time now, Duration length, bool counts, bool spared_none);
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
  bool unjudged() const { return unjudged_; }
  void pardon() { *this = {}; }

  Phase phase(Time now) const;
  Cause cause() const { return cause_; }
  double score(Time now) const;
  // It has lately had more than one short stall, or been strained. It is no place to move to.
  bool suspect(Time now) const;
  // It would be sick, if its peers were well.
  bool shares_trouble(Time now) const { return now < shared_until_; }

  // Its connections have fallen silent in the time that its score goes back.
  bool fell_silent(Time now) const;
  // It shares its trouble, and in the rate's last window all of its connections were held.
  bool network_fails(Time now) const;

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
  Time silent_ = Time::min();
  Time all_silent_ = Time::min();
  Time sick_until_ = Time::min();
  Time probation_until_ = Time::min();
  Time shared_until_ = Time::min();
};

// "stalls", "crashes", "slow disk" or "network".
std::string_view name_of(Ailment::Cause cause);

}  // namespace convoy
