#include "adapters/uploads/objects.h"

#include <fcntl.h>

#include <fstream>
#include <thread>

namespace convoy::uploads {
namespace {

namespace fs = std::filesystem;

constexpr auto kPatience = 10s;
constexpr auto kLongestTurn = 2s;
constexpr auto kTryEvery = 1ms;

// One writer's turn, which others can take away, so that a frozen one holds nobody up. It is a
// folder inside uploads.turn, put there by a rename that fails while another is there. A change is
// a rename out of that folder or into it, which fails once the folder has been deleted.
class Turn {
 public:
  Turn(const media::Storage& storage, std::string_view bytes)
      : draft_(storage), own_(storage.local_folder() / "uploads.turn" / draft_.path().filename()) {
    const fs::path staged = draft_.path() / "turn" / own_.filename();
    fs::create_directories(staged);
    File file(staged / "object", O_WRONLY | O_CREAT);
    file.append(bytes);
    file.sync();
    while (
        !rename_unless(std::errc::directory_not_empty, staged.parent_path(), own_.parent_path())) {
      for (const auto& other : fs::directory_iterator(own_.parent_path())) outwait(other);
    }
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    std::error_code left_for_the_next_writer;
    fs::remove_all(own_, left_for_the_next_writer);
  }

  // Each is false, and changes nothing, if the turn was taken away.
  bool write(const fs::path& file) const { return rename_unless(kGone, own_ / "object", file); }
  bool remove(const fs::path& file) const { return rename_unless(kGone, file, own_ / "removed"); }

 private:
  static constexpr auto kGone = std::errc::no_such_file_or_directory;

  static bool rename_unless(std::errc refusal, const fs::path& from, const fs::path& to) {
    std::error_code error;
    fs::rename(from, to, error);
    if (error == std::errc::file_exists) return false;  // XFS says this of a folder with entries.
    if (error && error != refusal) throw fs::filesystem_error("cannot rename", from, to, error);
    return !error;
  }

  static void outwait(const fs::path& other) {
    const auto end = std::chrono::steady_clock::now() + kLongestTurn;
    while (fs::exists(other) && std::chrono::steady_clock::now() < end)
      std::this_thread::sleep_for(kTryEvery);
    std::error_code error;
    fs::remove_all(other, error);
    if (error && error != kGone && error != std::errc::directory_not_empty)
      throw fs::filesystem_error("cannot remove", other, error);
  }

  const media::Storage::Draft draft_;
  const fs::path own_;
};

// An object's tag is its content.
class FolderObjects final : public Objects {
 public:
  explicit FolderObjects(const media::Storage& storage)
      : storage_(storage), root_(storage.local_folder()) {}

  std::optional<Object> get(const std::string& key) const override {
    const auto bytes = content_of(root_ / key);
    return bytes ? std::optional(Object{*bytes, *bytes}) : std::nullopt;
  }

  std::map<std::string, std::string> list(const std::string& folder) const override {
    std::map<std::string, std::string> tags;
    if (!fs::exists(root_ / folder)) return tags;
    for (const auto& file : fs::directory_iterator(root_ / folder)) {
      if (const auto bytes = content_of(file)) tags[file.path().filename()] = *bytes;
    }
    return tags;
  }

  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const override {
    bool expected = true;
    for (bool written = false; expected && !written;) {
      const Turn turn(storage_, bytes);
      fs::create_directories((root_ / key).parent_path());
      expected = content_of(root_ / key) == tag;
      written = expected && turn.write(root_ / key);
    }
    // Also for the one that was there, whose writer may have died before this.
    for (fs::path folder = key; !folder.empty();) {
      folder = folder.parent_path();
      File(root_ / folder, O_RDONLY).sync();
    }
    return expected;
  }

  void remove(const std::string& key) const override {
    while (fs::exists(root_ / key)) {
      if (Turn(storage_, "").remove(root_ / key)) return;
    }
  }

  void remove_all(const std::string& folder) const override { fs::remove_all(root_ / folder); }

 private:
  // The name may pass to another file meanwhile, so the size is that of the opened one.
  static std::optional<std::string> content_of(const fs::path& path) {
    std::ifstream file(path, std::ios::binary | std::ios::ate);
    if (!file && errno == ENOENT) return std::nullopt;
    std::string bytes(file ? static_cast<std::size_t>(file.tellg()) : 0, '\0');
    if (!file.seekg(0).read(bytes.data(), std::ssize(bytes)))
      throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
    return bytes;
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
