#pragma once

#include "base/core/time.h"

namespace convoy::store {

// Before a replica that failed or refused is dialled or asked again.
inline constexpr Duration kRetryPause = 50ms;

}  // namespace convoy::store
