#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/config/config.h"
#include "roles/store/ledger.h"

// The summaries of one student's viewings, which studios keep. `issuer` is the one on the command
// line, if any. Each throws std::runtime_error if no studio can answer, unless the config lists
// none and the library has nothing that one kept.

namespace convoy {

// The oldest first.
nlohmann::ordered_json find_viewings(const Config& config, const std::string& issuer,
                                     const StudentId& student);
// It first notes the erasure beside that ledger, with what the ledger has `written` of it.
void erase_viewings(const Config& config, const std::string& issuer, const StudentId& student,
                    const std::filesystem::path& ledger, const store::Erasures& written);
// Erases what a restored library has of the students who are noted beside the config's ledger, as
// far as it is from before their erasure. Returns a report, which is empty if there is no studio.
// It then throws if anybody else may have been erased since the backup was made.
std::string erase_viewings_again(const Config& config, WallTime backup_made);

}  // namespace convoy
