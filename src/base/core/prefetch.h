#pragma once

#include <cstddef>
#include <type_traits>

// Between two frames, what a busy process knows of a stream or a viewer leaves the processor's
// cache. Asking for all of it at once lets the misses overlap, where using them one by one would
// wait for each.

namespace convoy {

inline void fetch_early(const void* memory, std::size_t bytes) {
  constexpr std::size_t kCacheLine = 64;
  // The second level takes more requests at once than the first, which a batch would overflow too.
  constexpr int kToSecondLevel = 2;
  if (memory == nullptr) return;
  const auto* first = static_cast<const char*>(memory);
  for (std::size_t offset = 0; offset < bytes; offset += kCacheLine) {
    __builtin_prefetch(first + offset, 0, kToSecondLevel);
  }
  __builtin_prefetch(first + bytes - 1, 0, kToSecondLevel);
  // GCC drops a call that does nothing else.
  asm volatile("");
}

// Not called prefetch, as Boost's hash tables would find it in place of their own.
template <typename Object>
void fetch_early(const Object& object) {
  static_assert(std::is_class_v<Object>, "a pointer itself is not worth fetching");
  fetch_early(&object, sizeof(Object));
}

template <typename Queue>
void fetch_ends_early(const Queue& queue) {
  if (queue.empty()) return;
  fetch_early(&queue.front(), sizeof queue.front());
  fetch_early(&queue.back(), 2 * sizeof queue.back());
}

}  // namespace convoy
