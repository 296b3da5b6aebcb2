#pragma once

#include "adapters/uploads/uploads.h"

namespace convoy::uploads {

// A backup of a library that is in use may have a record that is later than the lectures or the
// parts. An upload whose lecture it lacks then waits again, and one whose parts it lacks fails.
// Returns a sentence for the operator about each. It blocks, and throws on failure.
std::vector<std::string> match_records_to_backup(const media::Storage& storage,
                                                 const Objects& objects);

}  // namespace convoy::uploads
