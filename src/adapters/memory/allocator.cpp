#include "adapters/memory/allocator.h"

#ifdef CONVOY_HAS_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <cstring>
#include <memory>
#endif

namespace convoy::memory {

#ifdef CONVOY_HAS_MIMALLOC

void set_up_allocator() {
  // Each stream reads a block every second. Memory that went back to the system sooner would have
  // to be faulted in again for the next.
  mi_option_set(mi_option_decommit_delay, 2000);
}

void reserve_huge_pages(std::size_t segments) {
  if (segments == 0) return;
  const std::size_t bytes = segments * kSegmentBytes;
  std::size_t mapped = bytes + kSegmentBytes;
  void* start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  std::align(kSegmentBytes, bytes, start, mapped);
  madvise(start, bytes, MADV_HUGEPAGE);
  std::memset(start, 0, bytes);
  mi_manage_os_memory(start, bytes, /*is_committed=*/true, /*is_large=*/true, /*is_zero=*/true,
                      /*numa_node=*/-1);
}

#else

void set_up_allocator() {}
void reserve_huge_pages(std::size_t /*segments*/) {}

#endif

}  // namespace convoy::memory
