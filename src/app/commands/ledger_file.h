#pragma once

#include <filesystem>

#include "roles/store/ledger.h"

namespace convoy::store {

// Reads the file, which need not exist until the ledger is written. Throws std::runtime_error.
Ledger open_ledger(const std::filesystem::path& path);

}  // namespace convoy::store
