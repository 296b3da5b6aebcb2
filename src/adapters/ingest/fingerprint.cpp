#include "adapters/ingest/fingerprint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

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

Fingerprint Fingerprint::of(const fs::path& file) {
  require_recording(file);
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = fs::file_size(file);
  XXH3_state_t state{};
  XXH3_128bits_reset(&state);
  for (std::uint64_t offset = 0; offset < size; offset += kReadBytes) {
    const std::string chunk = bytes.read(offset, std::min(kReadBytes, size - offset));
    XXH3_128bits_update(&state, chunk.data(), chunk.size());
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(&state);
  const std::string samples = hash_samples(bytes, size);
  return {samples, fmt::format("{}-{:016x}{:016x}", samples, hash.high64, hash.low64),
          size <= kSamples * kSampleBytes};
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
