#pragma once

#include <stdexcept>

namespace convoy {

// Nothing names a file of settings, and none is in the usual places.
struct NoConfig : std::runtime_error {
  NoConfig()
      : std::runtime_error(
            "found no cluster: run `convoy up` in this folder, or name a file with --config") {}
};

}  // namespace convoy
