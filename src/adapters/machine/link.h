#pragma once

#include <optional>
#include <string>

namespace convoy::machine {

// What a node sends by.
struct Link {
  std::string interface;  // Empty for loopback,
  double mbit_s = 0;      // which alone may have no rate.
};

// The link of a node that listens on `host`, at the given rate or else its interface's. Throws if
// neither is known, and names `setting` as the cure.
Link find_link(const std::string& host, std::optional<double> mbit_s, std::string_view setting);

// By any program. Absent if Linux cannot be asked.
std::optional<double> bytes_sent_on(const std::string& interface);

}  // namespace convoy::machine
