#include "tools/emulator/recording.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>
#include <stdexcept>
#include <string>

namespace convoy::emulator {

void Spells::add(Duration start, Duration length) {
  const Duration before = entries_.empty() ? Duration{} : entries_.back().latest_end;
  entries_.push_back({start, std::max(before, start + length)});
}

Duration Spells::left_at(Duration moment) const {
  const auto next = std::ranges::upper_bound(entries_, moment, {}, &Entry::start);
  if (next == entries_.begin()) return {};
  return std::max(std::prev(next)->latest_end - moment, Duration{});
}

Recording read_recording(std::istream& input) {
  static const std::regex row(
      R"((\w{1,32}),(\d{1,6}(?:\.\d{1,6})?),([1-9]\d{0,4}),(down|up|lost))");
  std::string line;
  if (!std::getline(input, line) || line != "path,time,ms,kind") {
    throw std::invalid_argument("expected a file that begins with path,time,ms,kind");
  }
  std::map<std::string, RecordedPath> paths;
  Recording recording;
  Duration last{};
  for (int number = 2; std::getline(input, line); ++number) {
    std::smatch fields;
    if (!std::regex_match(line, fields, row)) {
      throw std::invalid_argument(
          fmt::format("line {} is not NAME,SECONDS,MS and then down, up or lost", number));
    }
    const Duration start = from_seconds(std::stod(fields[2]));
    const Duration length = std::stoi(fields[3]) * 1ms;
    if (start < last) throw std::invalid_argument(fmt::format("line {} goes back in time", number));
    last = start;
    RecordedPath& path = paths[fields[1]];
    Spells& held = fields[4] == "down" ? path.held_down : path.held_up;
    (fields[4] == "lost" ? path.lost : held).add(start, length);
    recording.period = std::max<Duration>(recording.period,
                                          std::chrono::ceil<std::chrono::seconds>(start + length));
  }
  if (paths.empty()) throw std::invalid_argument("the file has no stall");
  for (auto& [name, path] : paths) recording.paths.push_back(std::move(path));
  return recording;
}

}  // namespace convoy::emulator
