#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "tools/sim/needs.h"

namespace convoy::sim {

nlohmann::ordered_json to_json(const Report& report, const Options& options);
// A short table for people.
std::string to_table(const Report& report, const Options& options);

nlohmann::ordered_json to_json(const ClusterNeeds& needs);
std::string to_table(const ClusterNeeds& needs, const Machines& machines);

}  // namespace convoy::sim
