#include "adapters/ingest/timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numeric>

#include "adapters/ingest/ffmpeg.h"

namespace convoy::media {
namespace {

// Packets this near count as one span: their times are rounded, and their lengths often guessed.
constexpr double kSeam = 0.1;
// An encoder's hidden frames, and pictures that a recorder got at once, share a time too.
constexpr double kLongestBurst = 0.3;
// FFmpeg's flags for a packet that decodes alone, and for one that an edit has cut out.
constexpr int kKey = 1;
constexpr int kDiscarded = 4;

void extend(Spans& spans, const Span& span) {
  if (!spans.empty() && std::abs(span.begin - spans.back().end) < kSeam) {
    spans.back().end = std::max(spans.back().end, span.end);
  } else {
    spans.push_back(span);
  }
}

}  // namespace

Spans missing_from(const Spans& wanted, const Spans& present, double shortest) {
  Spans missing;
  const auto add = [&](Span span) {
    if (span.length() > shortest) missing.push_back(span);
  };
  for (Span rest : wanted) {
    auto cover = std::ranges::upper_bound(present, rest.begin, {}, &Span::end);
    for (; cover != present.end() && cover->begin < rest.end; ++cover) {
      add({rest.begin, cover->begin});
      rest.begin = cover->end;
    }
    add(rest);
  }
  return missing;
}

Spans joined(Spans spans) {
  std::ranges::sort(spans, {}, &Span::begin);
  Spans result;
  for (const Span& span : spans) {
    if (result.empty() || span.begin > result.back().end + kSeam) result.push_back(span);
    result.back().end = std::max(result.back().end, span.end);
  }
  return result;
}

double total_length(const Spans& spans) {
  return std::accumulate(spans.begin(), spans.end(), 0.0,
                         [](double sum, const Span& span) { return sum + span.length(); });
}

std::string describe_spans(const Spans& spans) {
  const Span& longest = *std::ranges::max_element(spans, {}, &Span::length);
  std::string text = fmt::format("from {} to {}", clock_text(longest.begin),
                                 clock_text(std::max(longest.end, longest.begin + 1)));
  if (spans.size() == 2) text += ", and in one more place";
  if (spans.size() > 2) text += fmt::format(", and in {} more places", spans.size() - 1);
  return text;
}

std::string clock_text(double seconds) {
  const auto whole = static_cast<std::int64_t>(seconds);
  if (whole < 3600) return fmt::format("{}:{:02}", whole / 60, whole % 60);
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

// "#tb 0: 1/90000" gives a stream's tick. A packet is "stream, dts, pts, length, size, CRC[,
// F=0x..]".
void Timeline::read_line(std::string_view line) {
  if (const auto stream = number_after(line, "#tb ")) {
    streams_[static_cast<int>(*stream)].seconds_per_tick =
        number_after(line, ": ").value_or(0) / number_after(line, "/").value_or(1);
  }
  std::vector<std::string> fields;
  boost::split(fields, line, boost::is_any_of(", "), boost::token_compress_on);
  if (line.starts_with('#') || fields.size() < 6) return;
  const auto flags = static_cast<int>(number_after(line, "F=0x").value_or(kKey));
  Stream& stream = streams_[std::stoi(fields[0])];
  const auto seconds = [&](int field) {
    return std::stod(fields[field]) * stream.seconds_per_tick;
  };
  // An unknown time is the lowest number.
  const double begin = std::max(seconds(1), seconds(2));
  const Span span{std::max(begin, 0.0), begin + seconds(3)};
  if ((flags & kKey) != 0 && !stream.first_key) stream.first_key = span.begin;
  if (span.end <= 0 || (flags & kDiscarded) != 0) return;
  if (seconds(1) > stream.latest) {
    stream.repeating = 0;
    ++stream.times;
  } else if (stream.repeating += seconds(3); stream.repeating > kLongestBurst) {
    // A capture that stores only changes shows a picture for longer than its packet says.
    const double since = stream.spans.empty() ? stream.latest : stream.spans.front().begin;
    stream.overlap += std::max(seconds(3), (stream.latest - since) / std::max(stream.times, 1.0));
  }
  stream.latest = seconds(1);
  stream.content += seconds(3);
  extend(stream.spans, span);
  extend(stream.beginnings, {span.begin, std::min(span.end, span.begin + kBeginningSeconds)});
}

Spans Timeline::beginnings(int stream) const {
  return streams_.contains(stream) ? joined(streams_.at(stream).beginnings) : Spans{};
}

Spans Timeline::spans(int stream) const {
  return streams_.contains(stream) ? joined(streams_.at(stream).spans) : Spans{};
}

double Timeline::first_key(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).first_key.value_or(0) : 0;
}

double Timeline::content(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).content : 0;
}

double Timeline::overlap(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).overlap : 0;
}

}  // namespace convoy::media
