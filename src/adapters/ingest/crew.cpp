#include "adapters/ingest/crew.h"

#include <algorithm>

#include "base/core/cores.h"

namespace convoy::media {

// Half of the memory is left to the machine's other programs.
Crew share_of_machine(std::size_t conversions) {
  return {.cores = std::max<std::size_t>(usable_cores() / conversions, 1),
          .memory_bytes = usable_memory_bytes() / 2 / conversions};
}

}  // namespace convoy::media
