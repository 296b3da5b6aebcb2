#pragma once

#include <mutex>
#include <utility>

#include "adapters/media/catalogue.h"

namespace convoy::studio {

// The library's lectures as they are now, for any thread.
class Shelves {
 public:
  explicit Shelves(const media::Storage& storage) : storage_(storage), scanner_(storage) {}

  // Blocks, and throws if the library cannot be read.
  std::shared_ptr<const media::Catalogue> look() {
    const std::scoped_lock lock(mutex_);
    auto catalogue = scanner_->scan();
    // A scanner that has seen lectures takes an empty library for a missing disk. After a restore
    // it may really be empty.
    const EditionNumber generation = catalogue->editions->generation;
    if (generation > std::exchange(generation_, generation) && catalogue->trouble)
      catalogue = scanner_.emplace(storage_).scan();
    if (catalogue->trouble) throw std::runtime_error(*catalogue->trouble);
    return catalogue;
  }

 private:
  const media::Storage& storage_;
  std::mutex mutex_;
  std::optional<media::CatalogueScanner> scanner_;
  EditionNumber generation_ = 0;
};

}  // namespace convoy::studio
