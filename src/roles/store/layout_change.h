#pragma once

#include "roles/store/layout_plans.h"
#include "roles/store/session.h"

namespace convoy::store {

// The addresses are a new shard's.
using LayoutChange = std::variant<Replacement, Growth, std::vector<Address>, AcceptLoss>;

bool accepts_loss(const LayoutChange& change);

// Carries out the steps of the change's plan. `seed` must differ between operators.
Session::Command change_layout(Session& session, LayoutChange change, std::uint32_t seed);

}  // namespace convoy::store
