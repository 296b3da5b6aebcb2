#pragma once

#include <span>

#include "roles/director/health.h"

namespace convoy {

// What the cluster would be left with if it lost one zone now.
struct ZoneOutlook {
  // The gravest is last.
  enum class Verdict : std::uint8_t { kSurvived, kUnknown, kShort };

  struct Need {
    std::string_view of;  // edges, slots, store, directors or etcd.
    std::string what;     // For the operator.
    double needed = 1;
    double left = 0;     // For certain,
    double perhaps = 0;  // and beyond that,
    std::string doubt;   // for this reason.

    Verdict verdict() const;
    // A sentence, or nothing if enough is left.
    std::string finding() const;
  };

  Verdict verdict() const;

  ZoneName zone;
  std::uint32_t nodes = 0;
  std::uint32_t nodes_up = 0;
  std::vector<Need> needs;  // The edges' and the slots' come first.
};

// "survived", "unknown" or "short".
std::string_view name_of(ZoneOutlook::Verdict verdict);

// One for each zone, if there are several. `etcd` has each member's zone, or an empty name.
std::vector<ZoneOutlook> zone_outlooks(Time now, const Roster& roster, const Health& health,
                                       std::span<const ZoneName> etcd, bool etcd_answers,
                                       std::size_t silent_in_etcd = 0);

}  // namespace convoy
