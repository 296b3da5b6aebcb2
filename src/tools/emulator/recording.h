#pragma once

#include <istream>
#include <vector>

#include "base/core/time.h"

namespace convoy::emulator {

// They are added in order of their starts, and may overlap.
class Spells {
 public:
  void add(Duration start, Duration length);
  // How much longer the spells that have begun by `moment` last, or 0.
  Duration left_at(Duration moment) const;

 private:
  struct Entry {
    Duration start;
    Duration latest_end;  // Of this one and all before it.
  };
  std::vector<Entry> entries_;
};

struct RecordedPath {
  Spells held_down;
  Spells held_up;
  Spells lost;
};

// The stalls of some real paths.
struct Recording {
  std::vector<RecordedPath> paths;
  Duration period{};  // Until the last stall has ended, in whole seconds.
};

// CSV with the header `path,time,ms,kind`, in order of time. A kind is `down` or `up`, which hold
// packets that way, or `lost`. Throws std::invalid_argument, with a message for the user.
Recording read_recording(std::istream& input);

}  // namespace convoy::emulator
