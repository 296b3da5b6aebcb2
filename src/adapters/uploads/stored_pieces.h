#pragma once

#include <set>

#include "adapters/uploads/objects.h"

namespace convoy::uploads {

// The finished pieces of one upload's conversion, which studios share and which outlast them. Any
// may be deleted at any time, as it can be made again. Every method blocks, and throws on failure.
class StoredPieces {
 public:
  StoredPieces(const Objects& objects, const std::string& upload);

  // The uploads of which a piece has been begun.
  static std::set<std::string> uploads_in(const Objects& objects);

  // False if somebody has done so before.
  bool begin(const std::string& name) const;
  void put(const std::string& name, std::string_view bytes) const;
  // Nothing if it is missing or damaged.
  std::optional<std::string> get(const std::string& name) const;
  void delete_all() const;

 private:
  const Objects& objects_;
  std::string folder_;
};

}  // namespace convoy::uploads
