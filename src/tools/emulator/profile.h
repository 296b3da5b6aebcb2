#pragma once

#include <string_view>

#include "base/core/time.h"
#include "tools/emulator/recording.h"

namespace convoy::emulator {

// A spell that recurs on each link.
struct Spell {
  Duration shortest{};
  Duration longest{};
  Duration every{};  // 0 for never.
};

// What one link does to packets. The defaults do nothing.
struct Profile {
  double share = 1;  // Of the links. The others are clean.
  Duration round_trip{};
  Duration jitter{};                // The round trip is this much shorter or longer at most.
  double loss = 0;                  // Each way, as a fraction of the packets.
  double faded = 0;                 // The share of the loss that comes in fades of about 10 ms.
  double down_bits_per_second = 0;  // 0 for no limit.
  double up_bits_per_second = 0;
  Duration queue{};
  Spell outages;     // Hold packets. They come at random, so two may be close.
  Spell holds;       // Hold packets. They come exactly `every` apart, from a random moment.
  Spell blackouts;   // Likewise, but lose them.
  Recording stalls;  // Each link replays one of its paths, in step with the others that drew it.
};

// A profile's name, or changes to `clean`, or a name and changes: "wifi", "rtt=100",
// "fibre,hold=250/30". Throws std::invalid_argument, with a message for the user.
Profile parse_profile(std::string_view text);

}  // namespace convoy::emulator
