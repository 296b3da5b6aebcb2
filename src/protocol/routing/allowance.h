#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace convoy {

// The director's word on what an edge's machine can still take. Only it sees all that runs there.
struct Allowance {
  // The edge takes no newcomer once it has taken so many since it started. Victims and handovers
  // do not count, so a failure changes nothing.
  std::uint64_t newcomers = UINT64_MAX;
  bool tight = false;  // Work that can give way must.
  // It outlasts a change of director, and is no guide for longer.
  Time lapses = Time::min();

  static constexpr Duration kLasts = 20s;

  Allowance at(Time now) const { return now < lapses ? *this : Allowance{}; }
};

}  // namespace convoy
