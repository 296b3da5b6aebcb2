#pragma once

#include <thread>

#include "app/studio/shelves.h"
#include "app/studio/viewing_archive.h"
#include "app/studio/viewing_expiry.h"

namespace convoy::studio {

// Answers edges' and operators' questions about viewings, and keeps the archive in order.
class ViewingDesk {
 public:
  ViewingDesk(const media::Storage& storage, const uploads::Objects& objects, Shelves& shelves,
              std::uint32_t summary_days);

  // Any thread may call it, and may be blocked. It does not throw.
  viewings::Answer answer(const viewings::Question& question) const;

 private:
  // What stayed in library.folder when the library moved from there to a bucket.
  struct Leftovers {
    Leftovers(const media::Storage& storage, std::uint32_t summary_days)
        : objects(uploads::open_objects({}, storage)),
          archive(*objects, summary_days),
          expiry(*objects, summary_days) {}

    const std::unique_ptr<const uploads::Objects> objects;
    const ViewingArchive archive;
    ViewingExpiry expiry;
  };

  void keep_filing(const std::stop_token& stop);
  void tidy();

  const media::Storage& storage_;
  Shelves& shelves_;
  const ViewingArchive archive_;
  ViewingExpiry expiry_;
  const std::unique_ptr<Leftovers> leftovers_;
  bool attributed_ = false;
  std::jthread clerk_;
};

}  // namespace convoy::studio
