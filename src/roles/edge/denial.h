#pragma once

#include "protocol/wire/viewer_messages.h"

namespace convoy {

// Why a viewer gets no frames.
struct Denial {
  wire::RefusalReason reason = wire::RefusalReason::kEdgeFull;
  wire::Shortage short_of = wire::Shortage::kNone;
  wire::Cause cause = wire::Cause::kNone;
};

}  // namespace convoy
