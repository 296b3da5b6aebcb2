#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "roles/store/caller.h"

namespace convoy::store {

inline constexpr std::string_view kAdviceWithNoStore =
    "If there was a store, start its replicas with their data folders. To begin an empty one, run "
    "`convoy positions found`";

// What `convoy positions status --json` prints.
nlohmann::ordered_json describe_status(const Layout& layout, const Caller::Replies& replies);

// The same, for people.
std::string format_status(const nlohmann::ordered_json& status);

}  // namespace convoy::store
