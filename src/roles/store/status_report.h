#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "roles/store/caller.h"

namespace convoy::store {

inline constexpr std::string_view kAdviceWithNoStore =
    "If there was a store, start its replicas with their data folders. To begin an empty one, run "
    "`convoy positions found`";

// What `convoy positions status --json` prints.
// `remarks` say what else is known to be wrong with a replica, which then counts as failed.
nlohmann::ordered_json describe_status(const Layout& layout, const Caller::Replies& replies,
                                       const std::map<Address, std::string>& remarks = {});

// The same, for people.
std::string format_status(const nlohmann::ordered_json& status);

}  // namespace convoy::store
