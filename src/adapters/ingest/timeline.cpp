#include "adapters/ingest/timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/core/types.h"

namespace convoy::media {
namespace {

// Packets this near count as one span: their times are rounded, and their lengths often guessed.
constexpr double kSeam = 0.1;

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

// It halves the spans, as FFmpeg refuses a sum of a hundred terms.
std::string during(std::span<const Span> spans) {
  if (spans.size() == 1) return fmt::format("between(t,{},{})", spans[0].begin, spans[0].end);
  const std::size_t half = spans.size() / 2;
  return fmt::format("if(lt(t,{}),{},{})", spans[half].begin, during(spans.first(half)),
                     during(spans.subspan(half)));
}

std::string during_frames(Spans spans) {
  const auto before_frame = [](double seconds) {
    return (std::round(seconds * kFramesPerSecond) - 0.5) / kFramesPerSecond;
  };
  for (Span& span : spans) span = {before_frame(span.begin), before_frame(span.end)};
  return during(spans);
}

void Timeline::read_line(std::string_view line) {
  const auto packet = listing_.read_line(line);
  if (!packet) return;
  Stream& stream = streams_[packet->stream];
  const double begin = std::max(packet->decoded_at, packet->shown_at);
  const Span span{std::max(begin, 0.0), begin + packet->length};
  if (packet->key && !stream.first_key) stream.first_key = span.begin;
  if (span.end <= 0 || packet->discarded) return;
  if (packet->decoded_at > stream.latest) {
    if (stream.piling) stream.piles.back().next = span.begin;
    stream.piling = false;
  } else {
    if (!std::exchange(stream.piling, true)) stream.piles.push_back({.time = span.begin});
    ++stream.piles.back().hidden;
    stream.piles.back().seconds += packet->length;
  }
  if (packet->key && (stream.keys.empty() || span.begin > stream.keys.back().shown_at)) {
    stream.keys.push_back({span.begin, packet->decoded_at});
  }
  ++stream.packets;
  stream.latest = packet->decoded_at;
  stream.content += packet->length;
  extend(stream.spans, span);
  if (span.length() > kLongSeconds) stream.long_packets.push_back(span);
  if (packet->zeros) extend(stream.zeros, span);
  extend(stream.beginnings, {span.begin, std::min(span.end, span.begin + kBeginningSeconds)});
}

Spans Timeline::beginnings(int stream) const {
  return streams_.contains(stream) ? joined(streams_.at(stream).beginnings) : Spans{};
}

Spans Timeline::spans(int stream) const {
  return streams_.contains(stream) ? joined(streams_.at(stream).spans) : Spans{};
}

Spans Timeline::long_packets(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).long_packets : Spans{};
}

Spans Timeline::zeros(int stream) const {
  return streams_.contains(stream) ? joined(streams_.at(stream).zeros) : Spans{};
}

double Timeline::first_key(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).first_key.value_or(0) : 0;
}

std::vector<KeyFrame> Timeline::keys(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).keys : std::vector<KeyFrame>{};
}

double Timeline::content(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).content : 0;
}

std::size_t Timeline::packets(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).packets : 0;
}

std::vector<Pile> Timeline::piles(int stream) const {
  return streams_.contains(stream) ? streams_.at(stream).piles : std::vector<Pile>{};
}

}  // namespace convoy::media
