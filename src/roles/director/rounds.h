#pragma once

#include "base/core/time.h"

namespace convoy {

// A director places the groups, records its members and looks for a rival this often.
inline constexpr Duration kDirectorRound = 1s;
// It reads back what it keeps in etcd, which may have returned with old data or none.
inline constexpr Duration kReadBackEvery = 10s;

}  // namespace convoy
