#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace convoy::fuzz {

// Takes any bytes, and fails by crashing. Its seeds are in seeds/NAME.
struct Target {
  using Run = void (*)(std::string_view input);

  Target(const char* name, Run run) { all().emplace(name, run); }

  static std::map<std::string, Run>& all() {
    static std::map<std::string, Run> targets;
    return targets;
  }
};

// Cuts an input into messages at each "~\n", which leaves binary ones whole and seeds readable.
inline std::vector<std::string_view> split_messages(std::string_view input) {
  std::vector<std::string_view> messages;
  while (!input.empty()) {
    messages.push_back(input.substr(0, input.find("~\n")));
    input.remove_prefix(std::min(input.size(), messages.back().size() + 2));
  }
  return messages;
}

// Zero once the input is used up.
inline unsigned take_byte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  return byte;
}

}  // namespace convoy::fuzz
