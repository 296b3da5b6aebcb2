#include "tools/emulator/profile.h"

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <regex>
#include <sstream>

namespace convoy::emulator {
namespace {

const std::map<std::string, std::string> kNamed{
    {"clean", ""},
    {"fibre", "rtt=20,jitter=1,loss=0.01,down=100,up=50,queue=50"},
    {"wifi", "rtt=40,jitter=20,loss=0.5,faded=50,down=30,up=10,queue=100,outage=150-300/60"},
    {"mobile", "rtt=70,jitter=40,loss=1,faded=50,down=5,up=2,queue=250,outage=1000/120"},
    {"weak", "rtt=100,down=1,up=0.5,queue=250"}};

[[noreturn]] void refuse(const std::string& item, std::string_view problem) {
  throw std::invalid_argument(fmt::format("{:?} in a link's profile: {}", item, problem));
}

double number(const std::string& item, const std::string& text, double most) {
  static const std::regex shape(R"(\d{1,6}(\.\d{1,6})?)");
  if (!std::regex_match(text, shape) || std::stod(text) > most) {
    refuse(item, fmt::format("expected a number from 0 to {}", most));
  }
  return std::stod(text);
}

Duration millis(const std::string& item, const std::string& text) {
  return from_seconds(number(item, text, 60'000) / 1000);
}

Spell spell(const std::string& item, const std::string& text) {
  static const std::regex shape("([^-/]+)(?:-([^/]+))?/(.+)");
  std::smatch parts;
  if (text == "0") return {};
  if (!std::regex_match(text, parts, shape))
    refuse(item, "expected MS/SECONDS, MS-MS/SECONDS or 0");
  const Spell spell{millis(item, parts[1]), millis(item, parts[parts[2].matched ? 2 : 1]),
                    from_seconds(number(item, parts[3], 100'000))};
  if (spell.shortest > spell.longest || spell.longest >= spell.every) {
    refuse(item, "the lengths must rise, and be shorter than the time between two");
  }
  return spell;
}

Recording recording(const std::string& item, const std::string& file) try {
  std::ifstream input(file);
  if (!input) throw std::invalid_argument("cannot read that file");
  return read_recording(input);
} catch (const std::invalid_argument& error) {
  refuse(item, error.what());
}

void change(Profile& profile, const std::string& item) {
  const std::string key = item.substr(0, item.find('='));
  const std::string value = item.substr(std::min(key.size() + 1, item.size()));
  if (key == "rtt") {
    profile.round_trip = millis(item, value);
  } else if (key == "share") {
    profile.share = number(item, value, 100) / 100;
  } else if (key == "jitter") {
    profile.jitter = millis(item, value);
  } else if (key == "loss") {
    profile.loss = number(item, value, 50) / 100;
  } else if (key == "faded") {
    profile.faded = number(item, value, 100) / 100;
  } else if (key == "down") {
    profile.down_bits_per_second = number(item, value, 100'000) * 1e6;
  } else if (key == "up") {
    profile.up_bits_per_second = number(item, value, 100'000) * 1e6;
  } else if (key == "queue") {
    profile.queue = millis(item, value);
  } else if (key == "outage") {
    profile.outages = spell(item, value);
  } else if (key == "hold") {
    profile.holds = spell(item, value);
  } else if (key == "blackout") {
    profile.blackouts = spell(item, value);
  } else if (key == "stalls") {
    profile.stalls = recording(item, value);
  } else {
    refuse(item,
           "expected clean, fibre, wifi, mobile or weak first, and then KEY=VALUE, where KEY is "
           "rtt, jitter, loss, faded, down, up, queue, outage, hold, blackout, stalls or share");
  }
}

}  // namespace

Profile parse_profile(std::string_view text) {
  std::string changes(text);
  const std::string first = changes.substr(0, changes.find(','));
  if (const auto named = kNamed.find(first); named != kNamed.end()) {
    changes.replace(0, first.size(), named->second);
  }
  Profile profile;
  std::istringstream items(changes);
  for (std::string item; std::getline(items, item, ',');) {
    if (!item.empty()) change(profile, item);
  }
  if (profile.jitter > profile.round_trip) refuse(std::string(text), "jitter exceeds rtt");
  if (profile.down_bits_per_second + profile.up_bits_per_second > 0 && profile.queue == 0s) {
    refuse(std::string(text), "down and up need a queue");
  }
  return profile;
}

}  // namespace convoy::emulator
