#pragma once

#include <cstddef>

// The process's allocator. A sanitized build has the sanitizer's, and these then do nothing.

namespace convoy::memory {

// Each thread takes its memory in pieces of this size.
inline constexpr std::size_t kSegmentBytes = 32 << 20;

void set_up_allocator();

// Gives the allocator huge pages for the next segments that any thread takes. They suit a thread
// that visits thousands of viewers in turn, but the first touch of one can take milliseconds. So
// all are touched now, and kept for good (journal/cheap-players.md).
void reserve_huge_pages(std::size_t segments);

}  // namespace convoy::memory
