#include "adapters/ingest/fingerprint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSamples = 32;
constexpr std::uint64_t kSampleBytes = 64 << 10;
constexpr std::uint64_t kReadBytes = 1 << 20;

std::string hash_samples(const File& bytes, std::uint64_t size) {
  std::uint64_t hash = 0;
  const std::uint64_t length = std::min(kSampleBytes, size);
  for (std::uint64_t sample = 0; sample < kSamples; ++sample) {
    const std::string chunk = bytes.read((size - length) * sample / (kSamples - 1), length);
    hash = XXH3_64bits_withSeed(chunk.data(), chunk.size(), hash);
  }
  return fmt::format("{}-{:016x}", size, hash);
}

}  // namespace

std::string hash_all(const ReadBytes& read) {
  XXH3_state_t state{};
  XXH3_128bits_reset(&state);
  read([&](std::string_view bytes) { XXH3_128bits_update(&state, bytes.data(), bytes.size()); });
  const XXH128_hash_t hash = XXH3_128bits_digest(&state);
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

bool are_bytes_of(const std::vector<std::string>& digests, const ReadBytes& read) {
  return std::ranges::any_of(digests, [hash = hash_all(read)](const std::string& digest) {
    return digest.find(hash) != std::string::npos;
  });
}

Fingerprint Fingerprint::of(const fs::path& file) {
  require_recording(file);
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = fs::file_size(file);
  const std::string hash = hash_all([&](const auto& take) {
    for (std::uint64_t offset = 0; offset < size; offset += kReadBytes)
      take(bytes.read(offset, std::min(kReadBytes, size - offset)));
  });
  const std::string samples = hash_samples(bytes, size);
  return {samples, samples + "-" + hash, size <= kSamples * kSampleBytes};
}

std::string Fingerprint::samples_of(const fs::path& file) {
  require_recording(file);
  return hash_samples(File(file, O_RDONLY), fs::file_size(file));
}

void require_recording(const fs::path& file) {
  if (!fs::exists(file)) throw std::runtime_error("there is no such file");
  if (!fs::is_regular_file(file)) throw std::runtime_error("it is not an ordinary file");
}

}  // namespace convoy::media
