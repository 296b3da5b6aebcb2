#include "adapters/rocksdb/table_blocks.h"

#include <lz4.h>
#include <xxhash.h>

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// A table begins with its data blocks. Each is followed by its compression (1) and a checksum (4),
// and nothing but the index says where it ends. database_options() fixes both kinds.

namespace convoy::store {
namespace {

constexpr char kPlain = 0;
constexpr char kLz4 = 4;
constexpr std::size_t kTrailerBytes = 5;
// Most are near 4 KiB, but one entry of the log of changes holds a whole commit.
constexpr std::size_t kLargestBlock = 64 << 20;
// After each key: its kind (1), and the number of its write (7).
constexpr std::size_t kKeySuffixBytes = 8;
constexpr char kPut = 1;

struct Row {
  std::string key;
  char kind = 0;
  std::string_view value;
};

std::uint32_t little_endian_at(std::string_view bytes, std::size_t offset) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

std::optional<std::size_t> take_varint(std::string_view& bytes) {
  std::size_t number = 0;
  for (int shift = 0; shift < 32 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<unsigned char>(bytes.front());
    bytes.remove_prefix(1);
    number |= std::size_t{byte & 127U} << shift;
    if (byte < 128) return number;
  }
  return std::nullopt;
}

// The first length that is followed by its own checksum.
std::optional<std::size_t> length_of_block(std::string_view rest) {
  constexpr std::uint32_t kCompressionFactor = 0x6b9083d9;
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  for (std::size_t hashed = 0, end = 1; end + kTrailerBytes <= rest.size(); ++end) {
    if (rest[end] != kPlain && rest[end] != kLz4) continue;
    XXH3_64bits_update(&state, &rest[hashed], end - hashed);
    hashed = end;
    const auto hash = static_cast<std::uint32_t>(XXH3_64bits_digest(&state));
    if ((hash ^ rest[end] * kCompressionFactor) == little_endian_at(rest, end + 1)) return end;
  }
  return std::nullopt;
}

// Empty if it is malformed.
std::string expand(std::string_view block) {
  const std::size_t size = take_varint(block).value_or(0);
  std::string plain(size <= kLargestBlock ? size : 0, '\0');
  const int made = LZ4_decompress_safe(block.data(), plain.data(), static_cast<int>(block.size()),
                                       static_cast<int>(plain.size()));
  return made == static_cast<int>(size) ? plain : std::string();
}

// Each row shares a prefix with the last. The block ends with some offsets and their count.
std::vector<Row> rows_in(std::string_view block) {
  if (block.size() < 4) return {};
  const std::size_t tail = 4 * (std::size_t{1} + little_endian_at(block, block.size() - 4));
  if (tail > block.size()) return {};
  block.remove_suffix(tail);
  std::vector<Row> rows;
  for (std::string key; !block.empty();) {
    const auto shared = take_varint(block);
    const auto own = take_varint(block);
    const auto value = take_varint(block);
    if (!shared || !own || !value || *shared > key.size() || *own + *value > block.size() ||
        *shared + *own < kKeySuffixBytes) {
      return {};
    }
    key.resize(*shared);
    key += block.substr(0, *own);
    const std::size_t suffix = key.size() - kKeySuffixBytes;
    rows.push_back({key.substr(0, suffix), key[suffix], block.substr(*own, *value)});
    block.remove_prefix(*own + *value);
  }
  return rows;
}

}  // namespace

void read_table_blocks(std::string_view file,
                       const std::function<void(std::string_view, std::string_view)>& put) {
  std::optional<std::string> last;
  while (const std::optional<std::size_t> length = length_of_block(file)) {
    const std::string_view block = file.substr(0, *length);
    const std::string plain = file[*length] == kLz4 ? expand(block) : std::string(block);
    const std::vector<Row> rows = rows_in(plain);
    if (rows.empty()) return;  // It is the filter, which follows the data.
    for (const Row& row : rows) {
      if (row.key < last) return;
      // A key's latest write comes first.
      if (row.key != last && row.kind == kPut) put(row.key, row.value);
      last = row.key;
    }
    file.remove_prefix(*length + kTrailerBytes);
  }
}

}  // namespace convoy::store
