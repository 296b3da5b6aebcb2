#pragma once

#include <thread>

#include "app/studio/shelves.h"
#include "app/studio/viewing_archive.h"

namespace convoy::studio {

// Answers edges' and operators' questions about viewings, and keeps the archive in order.
class ViewingDesk {
 public:
  ViewingDesk(const media::Storage& storage, Shelves& shelves, const ViewingArchive& archive);

  // Any thread may call it, and may be blocked. It does not throw.
  viewings::Answer answer(const viewings::Question& question) const;

 private:
  void keep_filing(const std::stop_token& stop) const;

  const media::Storage& storage_;
  Shelves& shelves_;
  const ViewingArchive& archive_;
  std::jthread clerk_;
};

}  // namespace convoy::studio
