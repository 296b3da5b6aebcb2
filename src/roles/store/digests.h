#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "protocol/positions/entry.h"

// Finds where two replicas' pages of one range differ, without sending either page. Keys are dealt
// into buckets by a hash, and each bucket's entries are summed into one digest.

namespace convoy::store {

std::vector<std::uint64_t> digest(const std::vector<Entry>& entries, std::size_t buckets);

// Packs the entries of every bucket whose digest is not the one given. With no digests, packs all.
std::string pack_differing(const std::vector<Entry>& entries,
                           std::span<const std::uint64_t> their_digests);

}  // namespace convoy::store
