#include "app/commands/lectures_copy.h"

#include "adapters/media/bucket.h"
#include "adapters/uploads/uploads.h"

namespace convoy::media {
namespace {

// Before their lectures, as the folder may be retired once those are copied.
void copy_originals(const MediaFolder& folder, const uploads::Objects& bucket) {
  const std::filesystem::path originals = folder.local_folder() / uploads::kOriginals;
  if (!exists(originals)) return;
  const auto objects = uploads::open_objects({}, folder);
  for (const auto& parts : std::filesystem::directory_iterator(originals)) {
    uploads::Uploads(*objects).copy_original(parts.path().filename(), bucket);
  }
}

}  // namespace

void copy_library(const std::filesystem::path& from, const Storage& storage,
                  const uploads::Objects& objects,
                  const std::function<void(const Lecture&)>& on_copied) {
  const auto* bucket = dynamic_cast<const Bucket*>(&storage);
  if (bucket == nullptr) throw std::runtime_error("set library.bucket to the store to copy to");
  const MediaFolder folder(from);
  copy_originals(folder, objects);
  bucket->copy_from(folder, on_copied);
}

}  // namespace convoy::media
