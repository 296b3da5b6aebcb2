#include "adapters/media/summary.h"

#include <zstd.h>

#include <nlohmann/json.hpp>

namespace convoy::media {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Storage::Copy, stamp, description)

namespace {

constexpr std::size_t kMaxTextBytes = 1 << 30;

std::size_t checked(std::size_t result) {
  if (ZSTD_isError(result) != 0) throw std::runtime_error(ZSTD_getErrorName(result));
  return result;
}

}  // namespace

std::string pack_summary(const Storage::Summary& summary) {
  // A damaged description need not be UTF-8, and fails its checksum either way.
  const std::string text =
      nlohmann::json(summary).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  std::string bytes(ZSTD_compressBound(text.size()), '\0');
  bytes.resize(checked(
      ZSTD_compress(bytes.data(), bytes.size(), text.data(), text.size(), ZSTD_CLEVEL_DEFAULT)));
  return bytes;
}

Storage::Summary unpack_summary(const std::string& bytes) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMaxTextBytes) throw std::runtime_error("it is damaged");
  std::string text(size, '\0');
  checked(ZSTD_decompress(text.data(), text.size(), bytes.data(), bytes.size()));
  return nlohmann::json::parse(text).get<Storage::Summary>();
}

}  // namespace convoy::media
