#pragma once

#include "base/config/config.h"

namespace convoy::node {

// Throws if the node lacks a setting that its role needs. A start and a check both call it.
void require_settings(const Config& config, const NodeConfig& node);

// For root, and for good. The units run as that user, who may be unable to read what root can.
void become_owner_of(const std::filesystem::path& folder);

// Loads all that a start would, and prints what that was. It takes no port and writes no file, so
// it can run beside the node.
void check_node(const Config& config, const std::string& name, const NodeConfig& node);

// Whether it can start only as a unit, which is given a folder.
bool lacks_data(const NodeConfig& node);

}  // namespace convoy::node
