#pragma once

#include <filesystem>

#include "base/config/config.h"
#include "roles/store/ledger.h"

namespace convoy::store {

std::filesystem::path ledger_path(const Config& config);
// Reads the file, which need not exist until the ledger is written. Throws std::runtime_error.
Ledger open_ledger(const std::filesystem::path& path);
// Trouble with the ledger stops no backup. `trouble` gets why it cannot be read or written.
Ledger open_ledger_for_backup(const std::filesystem::path& path, std::string& trouble);

}  // namespace convoy::store
