#pragma once

#include "adapters/media/storage.h"

namespace convoy::media {

// One writer's turn in a folder, which others take away after 2 s, so that a frozen one holds
// nobody up. It is a folder inside writers.turn, put there by a rename that fails while another is
// there. A change is a rename out of that folder or into it, which fails once it has been deleted.
class Turn {
 public:
  // Waits for it. `bytes` are what `write` will write.
  Turn(const Storage& storage, std::string_view bytes);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  // Each is false, and changes nothing, if the turn was taken away.
  bool write(const std::filesystem::path& file) const;
  bool remove(const std::filesystem::path& file) const;

 private:
  const Storage::Draft draft_;
  const std::filesystem::path own_;
};

// The folder's conditional write: no other comes between `expected` and it. False if that does not
// hold. The caller syncs the file's folder.
bool write_if(const Storage& storage, const std::filesystem::path& file, std::string_view bytes,
              const std::function<bool()>& expected);

}  // namespace convoy::media
