#pragma once

#include "adapters/ingest/lecture_list.h"

namespace convoy::media {

struct RowOutcome {
  enum class Kind : std::uint8_t { kAdded, kShared, kPresent, kRemoved, kFailed };

  Kind kind = Kind::kFailed;
  Ingested result;  // Of a removed lecture, only its id and the row's title.
  std::string error;
};

struct ListOptions {
  std::size_t jobs = 1;
  // Adds a new recording whose title, course and release are another lecture's. That is off because
  // such a row is usually a second take, which should replace the first.
  bool same_titles = false;
  // The operator's word that a file which matches an older lecture's samples is its source. The
  // lecture then keeps the file's whole digest.
  bool vouch = false;
};

// Ingests the rows, with ids in the list's order. A recording that the storage has or had is not
// added again, but joins its row's course if just one lecture can be meant. A row that fails stops
// no other. `report` is called for each row, by one thread at a time. Throws if the storage cannot
// be read, or is busy with a list.
void ingest_list(const Storage& storage, const std::vector<ListRow>& rows,
                 const ListOptions& options,
                 const std::function<void(const ListRow&, const RowOutcome&)>& report);

}  // namespace convoy::media
