#include "adapters/uploads/objects.h"

#include <fcntl.h>
#include <sys/file.h>

namespace convoy::uploads {
namespace {

namespace fs = std::filesystem;

constexpr auto kPatience = 10s;

// An object's tag is its content.
class FolderObjects final : public Objects {
 public:
  explicit FolderObjects(const media::Storage& storage)
      : storage_(storage), root_(storage.local_folder()) {}

  std::optional<Object> get(const std::string& key) const override {
    const Turn turn(root_, LOCK_SH);
    const auto bytes = content_of(root_ / key);
    return bytes ? std::optional(Object{*bytes, *bytes}) : std::nullopt;
  }

  std::map<std::string, std::string> list(const std::string& folder) const override {
    std::map<std::string, std::string> tags;
    if (!fs::exists(root_ / folder)) return tags;
    const Turn turn(root_, LOCK_SH);
    for (const auto& file : fs::directory_iterator(root_ / folder)) {
      tags[file.path().filename()] = read_file(file);
    }
    return tags;
  }

  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const override {
    const media::Storage::Draft draft(storage_);
    File file(draft.path() / "object", O_WRONLY | O_CREAT);
    file.append(bytes);
    file.sync();
    const Turn turn(root_, LOCK_EX);
    fs::create_directories((root_ / key).parent_path());
    const bool expected = content_of(root_ / key) == tag;
    if (expected) fs::rename(draft.path() / "object", root_ / key);
    // Also for the one that was there, whose writer may have died before this.
    for (fs::path folder = key; !folder.empty();) {
      folder = folder.parent_path();
      File(root_ / folder, O_RDONLY).sync();
    }
    return expected;
  }

  void remove(const std::string& key) const override {
    const Turn turn(root_, LOCK_EX);
    fs::remove(root_ / key);
  }

  void remove_all(const std::string& folder) const override { fs::remove_all(root_ / folder); }

 private:
  struct Turn : File {
    Turn(const fs::path& root, int operation) : File(root / "uploads.lock", O_RDWR | O_CREAT) {
      lock(operation);
    }
  };

  static std::optional<std::string> content_of(const fs::path& file) {
    return fs::exists(file) ? std::optional(read_file(file)) : std::nullopt;
  }

  const media::Storage& storage_;
  const fs::path root_;
};

class BucketObjects final : public Objects {
 public:
  explicit BucketObjects(const s3::Settings& settings) : client_(settings, kPatience) {}

  std::optional<Object> get(const std::string& key) const override { return client_.get(key); }

  std::map<std::string, std::string> list(const std::string& folder) const override {
    std::map<std::string, std::string> tags;
    for (const auto& [key, tag] : client_.list(folder)) tags[key.substr(folder.size())] = tag;
    return tags;
  }

  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const override {
    return client_.put_if(key, bytes, tag);
  }

  void remove(const std::string& key) const override { client_.remove(key); }

  void remove_all(const std::string& folder) const override {
    for (const auto& [key, tag] : client_.list(folder)) client_.remove(key);
  }

 private:
  s3::Client client_;
};

}  // namespace

std::unique_ptr<const Objects> open_objects(const Config::Library& settings,
                                            const media::Storage& storage) {
  if (settings.bucket.empty()) return std::make_unique<FolderObjects>(storage);
  return std::make_unique<BucketObjects>(
      s3::Settings{settings.bucket, settings.bucket_region, settings.bucket_key});
}

}  // namespace convoy::uploads
