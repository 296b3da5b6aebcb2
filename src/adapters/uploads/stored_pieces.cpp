#include "adapters/uploads/stored_pieces.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <random>

namespace convoy::uploads {
namespace {

constexpr std::size_t kSealBytes = 16;

// It covers the key, so that no piece passes for another.
std::string seal_of(const std::string& key, std::string_view bytes) {
  const std::uint64_t seed = XXH3_64bits(key.data(), key.size());
  return fmt::format("{:016x}", XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

}  // namespace

StoredPieces::StoredPieces(const Objects& objects, const std::string& upload)
    : objects_(objects), folder_(kPieces + upload + "/") {}

// A bucket lists the objects below, and a folder only their folders.
std::set<std::string> StoredPieces::uploads_in(const Objects& objects) {
  std::set<std::string> uploads;
  for (const std::string& name : objects.names(kPieces))
    uploads.insert(name.substr(0, name.find('/')));
  return uploads;
}

// A bucket's client takes an object with the same bytes for its own write.
bool StoredPieces::begin(const std::string& name) const {
  std::random_device random;
  return objects_.put_if(folder_ + name + ".begun", fmt::format("{:08x}{:08x}", random(), random()),
                         std::nullopt);
}

void StoredPieces::put(const std::string& name, std::string_view bytes) const {
  const std::string key = folder_ + name;
  objects_.put_if(key, seal_of(key, bytes).append(bytes), std::nullopt);
}

std::optional<std::string> StoredPieces::get(const std::string& name) const {
  const std::string key = folder_ + name;
  const auto object = objects_.get(key);
  if (!object || object->bytes.size() < kSealBytes) return std::nullopt;
  std::string bytes = object->bytes.substr(kSealBytes);
  if (!object->bytes.starts_with(seal_of(key, bytes))) return std::nullopt;
  return bytes;
}

void StoredPieces::delete_all() const { objects_.remove_all(folder_); }

}  // namespace convoy::uploads
