#include "adapters/uploads/objects.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "adapters/media/in_parallel.h"
#include "adapters/media/turn.h"
#include "adapters/uploads/shut_folders.h"

namespace convoy::uploads {
namespace {

namespace fs = std::filesystem;

constexpr auto kPatience = 10s;
constexpr auto kLongestLag = 5s;
constexpr auto kRereadEvery = 100ms;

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
      try {
        if (const auto bytes = content_of(file)) tags[file.path().filename()] = *bytes;
      } catch (const std::system_error&) {
        tags[file.path().filename()] = "";
      }
    }
    return tags;
  }

  std::vector<std::string> names(const std::string& folder) const override {
    std::vector<std::string> names;
    if (!fs::exists(root_ / folder)) return names;
    for (const auto& file : fs::directory_iterator(root_ / folder))
      names.push_back(file.path().filename());
    std::ranges::sort(names);
    return names;
  }

  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const override {
    if (std::ranges::none_of(kKinds,
                             [&](const Kind& kind) { return key.starts_with(kind.folder); }))
      throw std::logic_error(key + " is of no kind that a library holds");
    const bool expected = write_if(storage_, root_ / key, bytes, [&] {
      fs::create_directories((root_ / key).parent_path());
      shut_to_others(root_ / *fs::path(key).begin());
      return content_of(root_ / key) == tag;
    });
    // Also for the one that was there, whose writer may have died before this.
    for (fs::path folder = key; !folder.empty();) {
      folder = folder.parent_path();
      File(root_ / folder, O_RDONLY).sync();
    }
    return expected;
  }

  void remove(const std::string& key) const override {
    while (fs::exists(root_ / key)) {
      if (media::Turn(storage_, "").remove(root_ / key)) return;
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

  std::optional<Object> get(const std::string& key) const override {
    std::optional<Object> object;
    outwait_lag(key, [&] {
      object = client_.get(key);
      return object || !client_.list(key).contains(key);
    });
    return object;
  }

  std::map<std::string, std::string> list(const std::string& folder) const override {
    std::map<std::string, std::string> tags;
    for (const auto& [key, tag] : client_.list(folder)) tags[key.substr(folder.size())] = tag;
    return tags;
  }

  std::vector<std::string> names(const std::string& folder) const override {
    std::vector<std::string> names;
    for (const auto& [name, tag] : list(folder)) names.push_back(name);
    return names;
  }

  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const override {
    return client_.put_if(key, bytes, tag);
  }

  void remove(const std::string& key) const override { client_.remove(key); }

  void remove_all(const std::string& folder) const override {
    for (const auto& [key, tag] : client_.list(folder)) client_.remove(key);
  }

  void remove_earlier_versions(const std::string& folder) const override try {
    const std::vector<s3::Version> versions = client_.earlier_versions(folder);
    media::in_parallel(versions.size(), [&](std::size_t at) { client_.remove(versions[at]); });
  } catch (const s3::Unavailable& error) {
    throw s3::Unavailable(
        fmt::format("the bucket may keep earlier versions of the objects under {}, as {}. Under "
                    "Object Lock they "
                    "stay until their locks end",
                    folder, error.what()));
  }

 private:
  s3::Client client_;
};

}  // namespace

void outwait_lag(const std::string& key, const std::function<bool()>& caught_up) {
  for (auto left = kLongestLag / kRereadEvery; !caught_up(); --left) {
    if (left == 0) throw s3::Unavailable("the store has " + key + ", but does not give it");
    std::this_thread::sleep_for(kRereadEvery);
  }
}

std::unique_ptr<const Objects> open_objects(const Config::Library& settings,
                                            const media::Storage& storage) {
  if (settings.bucket.empty()) return std::make_unique<FolderObjects>(storage);
  return std::make_unique<BucketObjects>(
      s3::Settings{settings.bucket, settings.bucket_region, settings.bucket_key});
}

}  // namespace convoy::uploads
