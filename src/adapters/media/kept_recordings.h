#pragma once

#include "adapters/media/catalogue.h"

namespace convoy::media {

// What a stream server must know to read its cache, kept on its disk for a start without the store.
// It has no courses or releases, and is not for edges: they decide who may watch, and must not do
// so by what may be old. For one thread. It never throws, as all of it can be fetched again.
class KeptRecordings {
 public:
  explicit KeptRecordings(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void keep(const Catalogue& catalogue);
  Catalogue recall() const;
  // Some of it has been deleted since, or could not be written.
  bool lost();

 private:
  const std::filesystem::path folder_;
  std::set<std::string> names_;                              // Of the files that should be there.
  std::optional<std::filesystem::file_time_type> whole_at_;  // The folder's time when all were.
  bool failing_ = false;
};

}  // namespace convoy::media
