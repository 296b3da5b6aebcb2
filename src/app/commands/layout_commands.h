#pragma once

#include "app/cli/command.h"
#include "app/commands/store_console.h"

namespace convoy::store {

// Runs the subcommand that was given, and returns what to print.
using LayoutAction = std::function<std::string(Console&, const Config&)>;

// The subcommands of `convoy positions` that show or change which replicas the store has.
LayoutAction add_layout_commands(CLI::App& app);

}  // namespace convoy::store
