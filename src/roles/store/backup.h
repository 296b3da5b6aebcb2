#pragma once

#include "roles/store/ledger.h"

namespace convoy::store {

// Gives `keep`, as packed entries, every position that was acknowledged before it began.
Session::Command back_up(Session& session, Ledger& ledger,
                         std::function<void(const std::string&)> keep);

}  // namespace convoy::store
