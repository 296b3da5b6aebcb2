#pragma once

#include "adapters/ingest/ingest.h"
#include "adapters/ingest/release_time.h"

// Adding many lectures from a CSV file (docs/lectures.md).

namespace convoy::media {

struct ListRow {
  std::size_t line = 0;
  IngestRequest request;
  Warnings warnings;  // Of cells that may not be what was meant.
};

// What a list cannot say of itself, and Convoy does not guess.
struct ListForm {
  std::string encoding = "UTF-8";
  TimeForm times;
  std::vector<std::string> ignored_columns;
};

// Each row starts from `defaults`. Throws at the first faulty line, so that a mistake in the list
// is found before anything is converted.
std::vector<ListRow> read_lecture_list(const std::filesystem::path& file,
                                       const IngestRequest& defaults, const ListForm& form);

}  // namespace convoy::media
