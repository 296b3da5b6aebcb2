#include "roles/store/digests.h"

#include <xxhash.h>

namespace convoy::store {
namespace {

std::uint64_t hash_key(const Entry& entry) {
  return XXH3_64bits(entry.key.data(), entry.key.size());
}

}  // namespace

std::vector<std::uint64_t> digest(const std::vector<Entry>& entries, std::size_t buckets) {
  std::vector<std::uint64_t> digests(buckets);
  if (buckets == 0) return digests;
  for (const Entry& entry : entries) {
    const std::uint64_t key_hash = hash_key(entry);
    digests[key_hash % buckets] +=
        XXH3_64bits_withSeed(entry.value.data(), entry.value.size(), key_hash);
  }
  return digests;
}

std::string pack_differing(const std::vector<Entry>& entries,
                           std::span<const std::uint64_t> their_digests) {
  const std::vector<std::uint64_t> digests = digest(entries, their_digests.size());
  std::string packed;
  for (const Entry& entry : entries) {
    if (!digests.empty()) {
      const std::size_t bucket = hash_key(entry) % digests.size();
      if (digests[bucket] == their_digests[bucket]) continue;
    }
    append_entry(packed, entry.key, entry.value);
  }
  return packed;
}

}  // namespace convoy::store
