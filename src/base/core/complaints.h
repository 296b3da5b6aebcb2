#pragma once

#include "base/core/time.h"

namespace convoy {

// A trouble that lasts, or that outsiders can cause at any rate, is logged this often.
inline constexpr Duration kComplaintPeriod = 10s;

}  // namespace convoy
