#include "adapters/ingest/closed_captions.h"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>
#include <map>
#include <set>
#include <sstream>
#include <utility>

#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// The captions are its stream 1. A name in a graph is escaped twice.
Arguments captions_input(const fs::path& pictures) {
  static const boost::regex special(R"([\\':,;\[\]=\s])");
  std::string name = output_name(pictures);
  for (int level = 0; level < 2; ++level) name = boost::regex_replace(name, special, R"(\\$&)");
  return {"-f", "lavfi", "-i", fmt::format("movie={}[out0+subcc]", name)};
}

// Two bytes of CEA-608, with their parity.
struct Pair {
  std::int64_t frame = 0;  // Of 30 in a second.
  unsigned bytes = 0;
};

std::int64_t frame_at(double seconds) {
  return static_cast<std::int64_t>(std::max(seconds, 0.0) * 30);
}

// FFmpeg would pass "<b>" on as markup. So that sign goes through it as the solid block, and the
// other way round.
unsigned with_signs_swapped(unsigned bytes) {
  constexpr unsigned kLess = 0xBC;
  constexpr unsigned kBlock = 0x7F;
  const auto swap = [](unsigned byte) {
    const unsigned letter = byte & 0x7FU;
    return letter == '<' ? kBlock : letter == kBlock ? kLess : byte;
  };
  const bool letters = (bytes & 0x6000U) != 0;
  return letters ? swap(bytes >> 8U) << 8U | swap(bytes & 0xFFU) : bytes;
}

std::string with_signs_swapped_back(const std::string& text) {
  static const boost::regex either("(&lt;)|█");
  return boost::regex_replace(text, either, "(?1█:&lt;)", boost::format_all);
}

// One channel of CEA-608, as a file in the format SCC. FFmpeg begins a cue at the last return or
// clearing, however long before its words. So orders wait for the words that they place, and a cue
// is ended as those come to a blank screen, or are painted in a new place.
class Channel {
 public:
  void add(const Pair& pair) {
    const unsigned code = pair.bytes & 0x7F7FU;
    const bool words = code >= 0x2000 || (code >= 0x1130 && code < 0x1140);  // Or a sign, as ♪.
    const auto is = [&](unsigned order) {
      return (code | 0x100U) == ((order & 0x7F7FU) | 0x100U);  // The second field's have that bit.
    };
    const bool clears = is(kClear);
    const bool shows = is(kShow);
    if (is(kLoad) || is(kPaint) || std::ranges::any_of(kRollUp, is)) {
      mode_ = is(kPaint) ? kPaint : pair.bytes;
    } else if (shows && mode_ == 0) {
      first_mode_ = mode_ = kLoad;
    }
    const bool repeats = code == last_order_;  // Orders are sent twice.
    last_order_ = code < 0x2000 && !repeats ? code : 0;
    if (is(kBackspace)) {
      if (!repeats) take_back_a_letter();
      return;
    }
    const bool moves = !words && (code & 0x40U) != 0;
    if (words && blank_) {
      // The first does nothing, but FFmpeg skips an order that repeats the last.
      waiting_.insert(waiting_.end(), {0x94A2, kClear});
    } else if (moves && std::exchange(painted_, false)) {
      // In the mode for text, a return leaves the screen as it is.
      waiting_.insert(waiting_.end(), {kText, kReturn, mode_});
    }
    waiting_.push_back(pair.bytes);
    if (!words && !clears && !shows) return;
    blank_ = clears;
    painted_ = words && mode_ == kPaint;
    has_words |= words;
    for (const unsigned due : std::exchange(waiting_, {})) sent_.push_back({pair.frame, due});
  }

  // Words that are still on the screen last until `end`. FFmpeg would lose them.
  Cues read(double end, const fs::path& folder) const {
    std::string text = "Scenarist_SCC V1.0\n" + line({0, first_mode_});
    for (const Pair& pair : sent_) text += line({pair.frame, with_signs_swapped(pair.bytes)});
    write_file(folder / "captions.scc", text + line({frame_at(end), kClear}));
    Arguments input = input_arguments(folder / "captions.scc", "scc");
    input.insert(input.begin(), "-copyts");
    Cues cues = convert_captions(input, folder);
    // Between two orders that waited together. Their words are in the cue before.
    std::erase_if(cues, [](const Cue& cue) { return cue.begin_ms == cue.end_ms; });
    for (Cue& cue : cues) cue.text = with_signs_swapped_back(cue.text);
    return cues;
  }

  bool has_words = false;  // Many cameras and encoders send only padding.

 private:
  static constexpr unsigned kLoad = 0x9420;
  static constexpr unsigned kBackspace = 0x94A1;
  static constexpr std::array<unsigned, 3> kRollUp{0x9425, 0x9426, 0x94A7};
  static constexpr unsigned kPaint = 0x9429;
  static constexpr unsigned kText = 0x94AB;
  static constexpr unsigned kClear = 0x942C;
  static constexpr unsigned kReturn = 0x94AD;
  static constexpr unsigned kShow = 0x942F;

  static std::string line(const Pair& pair) {
    return fmt::format("\n{:02}:{:02}:{:02}:{:02}\t{:04x}\n", pair.frame / 108'000,
                       pair.frame / 1800 % 60, pair.frame / 30 % 60, pair.frame % 30, pair.bytes);
  }

  // FFmpeg does not know that order.
  void take_back_a_letter() {
    if (!waiting_.empty() || sent_.empty() || (sent_.back().bytes & 0x6000U) == 0) return;
    unsigned& letters = sent_.back().bytes;
    if ((letters & 0x7FU) == 0) {
      sent_.pop_back();
    } else {
      letters = (letters & 0xFF00U) | 0x80U;
    }
  }

  std::vector<Pair> sent_;
  std::vector<unsigned> waiting_;
  unsigned first_mode_ = kRollUp[0];  // A recording may begin after the order that set it.
  unsigned mode_ = 0;
  unsigned last_order_ = 0;
  bool blank_ = true;
  bool painted_ = false;  // Since the last move.
};

// Sorts CEA-608 into its four channels. FFmpeg would mix two of them.
class Channels {
 public:
  // An order names its channel, and words follow the last. Lower codes frame a programme's details.
  void add(unsigned field, Pair pair) {
    constexpr unsigned kEndOfDetails = 0x0F;
    const unsigned code = pair.bytes >> 8U & 0x7FU;  // Less its parity.
    if (code == 0) return;
    std::optional<Channel*>& channel = current_.at(field);
    if (code < ' ') {
      const bool second = code >= 0x18;
      Channel& named = all_.at(2 * field + (second ? 1 : 0));
      if (code == kEndOfDetails) early_.at(field).clear();
      hand_over_early(field, named);
      channel = code < 0x10 ? nullptr : &named;
      if (second) pair.bytes ^= 0x8800U;
    }
    if (!channel) {
      early_.at(field).push_back(pair);
    } else if (*channel != nullptr) {
      (*channel)->add(pair);
    }
  }

  // Those that have words. They are read in `folder`.
  std::vector<CaptionService> services(double end, const fs::path& folder) {
    for (const unsigned field : {0U, 1U}) hand_over_early(field, all_.at(2 * std::size_t{field}));
    std::vector<CaptionService> services;
    for (int number = 1; const Channel& channel : all_) {
      const std::string name = fmt::format("the closed caption channel CC{}", number++);
      if (channel.has_words) services.push_back({name, [=] { return channel.read(end, folder); }});
    }
    return services;
  }

 private:
  void hand_over_early(unsigned field, Channel& channel) {
    for (const Pair& pair : std::exchange(early_.at(field), {})) channel.add(pair);
  }

  std::array<Channel, 4> all_;
  std::array<std::optional<Channel*>, 2> current_;
  // Words before a field's first order, as where a recording begins in mid-line.
  std::array<std::vector<Pair>, 2> early_;
};

// By the frame at which each line of the file begins.
std::multimap<std::int64_t, std::string> scc_lines(const std::string& text) {
  static const boost::regex form(
      R"((\d\d?):(\d\d):(\d\d)([:;.,])(\d\d)((?:\s+[[:xdigit:]]{4})*+))");
  std::multimap<std::int64_t, std::string> lines;
  std::istringstream stream(text);
  std::string line;
  for (int number = 1; std::getline(stream, line); ++number) {
    boost::trim(line);
    if (line.empty() || is_scc(line)) continue;
    boost::smatch parts;
    if (!boost::regex_match(line, parts, form)) {
      throw std::runtime_error(fmt::format(
          "line {}: write a line of SCC as a time and codes, such as 00:01:02:15 9420 c1c2",
          number));
    }
    const auto part = [&](int at) { return std::stol(parts[at]); };
    const std::int64_t count = ((part(1) * 60 + part(2)) * 60 + part(3)) * 30 + part(5);
    // After a colon no numbers are dropped, so 30 frames of NTSC last 1.001 s.
    lines.emplace(parts[4] == ":" ? (count * 1001 + 500) / 1000 : count, parts[6]);
  }
  return lines;
}

// Adds those that the pictures carry. Returns whether they also carry words in CEA-708.
bool read_pairs(const fs::path& pictures, Channels& channels) {
  if (read_file(pictures).find("GA94") == std::string::npos) return false;
  const fs::path samples = pictures.parent_path() / "samples";
  const auto packets = copy_packets(captions_input(pictures), 1, samples).packets;
  const std::string bytes = read_file(samples);
  const auto byte = [&](std::size_t at) -> unsigned {
    return static_cast<unsigned char>(bytes.at(at));
  };
  bool has_708 = false;
  for (std::size_t begin = 0; const ListedPacket& packet : packets) {
    // A byte tells whether the next two are valid, and of which field, or of CEA-708.
    for (std::size_t at = begin; at + 3 <= begin + packet.bytes; at += 3) {
      if ((byte(at) & 4U) == 0) continue;
      const unsigned field = byte(at) & 3U;
      has_708 |= field == 2 && (byte(at + 1) & 0x7FU) >= 'A';
      if (field >= 2) continue;
      channels.add(field, {frame_at(packet.shown_at), byte(at + 1) << 8U | byte(at + 2)});
    }
    begin += packet.bytes;
  }
  return has_708;
}

}  // namespace

bool is_scc(const std::string& text) {
  return boost::trim_left_copy(text).starts_with("Scenarist_SCC");
}

Cues read_scc(const std::string& text, const fs::path& scratch, Warnings& warnings) {
  Channels channels;
  std::int64_t frame = 0;  // One pair goes out in each.
  for (const auto& [begin, codes] : scc_lines(text)) {
    frame = std::max(frame, begin);
    std::istringstream stream(codes);
    for (unsigned bytes = 0; stream >> std::hex >> bytes;) channels.add(0, {frame++, bytes});
  }
  const auto services = channels.services(double{kMaxLectureFrames} / kFramesPerSecond, scratch);
  if (services.empty()) throw std::runtime_error("it has no cue with times and text");
  if (services.size() > 1) warnings.push_back(services.back().name + " is left out");
  return services.front().read();
}

std::vector<CaptionService> find_closed_captions(const fs::path& folder, Frame frames) {
  Channels channels;
  bool has_708 = false;
  for (const fs::path& pictures : std::set<fs::path>(fs::directory_iterator(folder), {})) {
    has_708 |= read_pairs(pictures, channels);
  }
  auto services = channels.services(static_cast<double>(frames) / kFramesPerSecond, folder);
  // It is nearly always a copy of the others.
  if (services.empty() && has_708) {
    services.push_back({"its closed caption service",
                        []() -> Cues { throw std::runtime_error("FFmpeg cannot read CEA-708"); }});
  }
  return services;
}

}  // namespace convoy::media
