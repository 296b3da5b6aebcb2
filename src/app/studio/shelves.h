#pragma once

#include <mutex>

#include "adapters/media/catalogue.h"

namespace convoy::studio {

// The library's lectures as they are now, for any thread.
class Shelves {
 public:
  explicit Shelves(const media::Storage& storage) : scanner_(storage) {}

  // Blocks, and throws if the library cannot be read.
  std::shared_ptr<const media::Catalogue> look() {
    const std::scoped_lock lock(mutex_);
    auto catalogue = scanner_.scan();
    if (catalogue->trouble) throw std::runtime_error(*catalogue->trouble);
    return catalogue;
  }

 private:
  std::mutex mutex_;
  media::CatalogueScanner scanner_;
};

}  // namespace convoy::studio
