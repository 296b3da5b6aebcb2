#pragma once

namespace convoy::testing {

// While it lives, every fsync and fdatasync fails with EIO.
class FailingSyncs {
 public:
  FailingSyncs();
  ~FailingSyncs();
};

}  // namespace convoy::testing
