#pragma once

#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "adapters/ingest/packet_listing.h"

namespace convoy::media {

// In seconds.
struct Span {
  double begin = 0;
  double end = 0;

  double length() const { return end - begin; }
};

// In order, and apart from each other.
using Spans = std::vector<Span>;

// The parts of `wanted` that `present` does not cover, where they last over `shortest`.
Spans missing_from(const Spans& wanted, const Spans& present, double shortest);
Spans joined(Spans spans);
double total_length(const Spans& spans);
// Such as "from 0:04 to 0:19, and in 2 more places".
std::string describe_spans(const Spans& spans);
// Such as "4:05" or "1:04:05".
std::string clock_text(double seconds);

// An expression of FFmpeg's, which is 1 while `t` is in one of the spans. There must be one.
std::string during(std::span<const Span> spans);
// The same for the lecture's frames, of which each shows the picture that is nearest in time.
std::string during_frames(Spans spans);

// Packets that have the time of the one before them.
struct Pile {
  double time = 0;
  double next = std::numeric_limits<double>::infinity();  // The time of the packet after them.
  std::size_t hidden = 0;                                 // How many they are.
  double seconds = 0;                                     // The sum of their lengths.
};

struct KeyFrame {
  double shown_at = 0;
  double decoded_at = 0;
};

// When each stream of a file has something, read from the lines of FFmpeg's `framecrc` format.
class Timeline {
 public:
  static constexpr double kBeginningSeconds = 1;
  static constexpr double kLongSeconds = 0.3;

  void read_line(std::string_view line);

  // Streams are counted as the output has them. One with no packets has no spans.
  Spans spans(int stream) const;
  // The same, with no more of each packet than its beginning.
  Spans beginnings(int stream) const;
  // Its packets that are said to last over `kLongSeconds`, one by one.
  Spans long_packets(int stream) const;
  // Where its packets are all zeros.
  Spans zeros(int stream) const;
  std::vector<Pile> piles(int stream) const;
  std::size_t packets(int stream) const;
  // The sum of its packets' lengths.
  double content(int stream) const;
  // The time of its first packet that decodes alone, or 0.
  double first_key(int stream) const;
  // All such packets that are shown, in order.
  std::vector<KeyFrame> keys(int stream) const;

 private:
  struct Stream {
    Spans spans;
    Spans beginnings;
    Spans long_packets;
    Spans zeros;
    double latest = std::numeric_limits<double>::lowest();
    std::vector<Pile> piles;
    bool piling = false;
    std::size_t packets = 0;
    double content = 0;
    std::optional<double> first_key;
    std::vector<KeyFrame> keys;
  };

  PacketListing listing_;
  std::map<int, Stream> streams_;
};

}  // namespace convoy::media
