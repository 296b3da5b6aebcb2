#include "adapters/disk_guard/disk_guard.h"

asm(".pushsection .rodata\n"
    "convoy_disk_guard_begin: .incbin \"" CONVOY_DISK_GUARD
    "\"\n"
    "convoy_disk_guard_end:\n"
    ".popsection");

// NOLINTBEGIN(modernize-avoid-c-arrays,readability-identifier-naming)
extern "C" const char convoy_disk_guard_begin[];
extern "C" const char convoy_disk_guard_end[];
// NOLINTEND(modernize-avoid-c-arrays,readability-identifier-naming)

namespace convoy::disk_guard {

std::string_view image() { return {convoy_disk_guard_begin, convoy_disk_guard_end}; }

}  // namespace convoy::disk_guard
