#pragma once

#include "base/core/time.h"

namespace convoy::net {

// A wait this long uses up the rate promise's margin. So a loop that is catching up on its sockets
// keeps its other work waiting no longer.
inline constexpr Duration kStall = 100ms;

}  // namespace convoy::net
