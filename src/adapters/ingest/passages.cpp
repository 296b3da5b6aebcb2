#include "adapters/ingest/passages.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

namespace convoy::media {
namespace {

// A picture at a passage's edge may be rounded to just before it.
constexpr double kRoundingSeconds = 0.001;
constexpr double kSamplesPerSecond = 48'000;

double speed_of(const Passage& passage) { return passage.read.length() / passage.shown.length(); }

double last_moment(const Passage& passage) { return passage.read.end - kRoundingSeconds; }

double shown_in(const Passage& passage, double read_at) {
  const double within = std::clamp(read_at, passage.read.begin, passage.read.end);
  return passage.shown.begin + (within - passage.read.begin) / speed_of(passage);
}

// shown_at() as an expression of FFmpeg's, which must not nest deeply.
std::string time_expression(std::span<const Passage> passages) {
  const std::size_t half = passages.size() / 2;
  if (half == 0) {
    return fmt::format("{}+max(T-{},0)/{}", passages[0].shown.begin, passages[0].read.begin,
                       speed_of(passages[0]));
  }
  return fmt::format("if(lt(T,{}),{},{})", last_moment(passages[half - 1]),
                     time_expression(passages.first(half)),
                     time_expression(passages.subspan(half)));
}

// One atempo blends every sample only between half and twice the speed.
std::string tempo_filters(double speed) {
  constexpr double kRounding = 1e-6;
  const int steps = static_cast<int>(std::ceil(std::abs(std::log2(speed)) - kRounding));
  std::string filters;
  for (int step = 0; step < steps; ++step) {
    filters += fmt::format("atempo={},", std::clamp(std::pow(speed, 1.0 / steps), 0.5, 2.0));
  }
  return filters;
}

std::int64_t sample_at(double seconds) { return std::llround(seconds * kSamplesPerSecond); }

}  // namespace

double shown_at(const Passages& passages, double read_at) {
  if (passages.empty()) return read_at;
  return shown_in(
      *std::ranges::upper_bound(passages.begin(), passages.end() - 1, read_at, {}, last_moment),
      read_at);
}

Spans shown_spans(const Passages& passages, const Spans& read) {
  if (passages.empty()) return read;
  Spans shown;
  for (const Span& span : read) {
    auto passage = std::ranges::upper_bound(passages, span.begin, {}, last_moment);
    for (; passage != passages.end() && passage->read.begin < span.end; ++passage) {
      shown.push_back({shown_in(*passage, span.begin), shown_in(*passage, span.end)});
    }
  }
  return joined(std::move(shown));
}

std::string during_passages(const Passages& passages) {
  Spans kept;
  for (const Passage& passage : passages) {
    kept.push_back({passage.read.begin - kRoundingSeconds, last_moment(passage)});
  }
  return kept.empty() ? "1" : during(kept);
}

std::string picture_retiming(const Passages& passages) {
  if (passages.empty()) return "";
  // The track's end has no place in the file, and may be dated before the last passage.
  return fmt::format("select='lt(t,{})',settb=AVTB,setpts='if(isnan(POS),{},{})/TB',",
                     last_moment(passages.back()), passages.back().shown.end,
                     time_expression(passages));
}

std::string sound_retiming(const Passages& passages) {
  std::vector<std::int64_t> cuts;
  std::string parts;
  std::string chains;
  std::string results;
  std::int64_t read = 0;
  std::int64_t shown = 0;
  for (std::size_t number = 0; number < passages.size(); ++number) {
    const Passage& passage = passages[number];
    if (sample_at(passage.read.begin) > read) {
      cuts.push_back(read = sample_at(passage.read.begin));
      parts += fmt::format("[cut{}]", number);
      chains += fmt::format("[cut{}]anullsink;", number);
    }
    cuts.push_back(read = std::max(sample_at(passage.read.end), read + 1));
    const std::int64_t blank = std::max<std::int64_t>(sample_at(passage.shown.begin) - shown, 0);
    const std::int64_t samples = std::max<std::int64_t>(sample_at(passage.shown.end) - shown, 1);
    shown += samples;
    parts += fmt::format("[read{}]", number);
    chains += fmt::format(
        "[read{0}]asetpts=N/SR/TB,apad,{1}{2}asetpts=N/SR/TB,atrim=end_sample={3}[shown{0}];",
        number, tempo_filters(speed_of(passage)),
        blank == 0 ? "" : fmt::format("adelay={}S:all=1,", blank), samples);
    results += fmt::format("[shown{}]", number);
  }
  return fmt::format("asegment=samples={}{}[rest];[rest]anullsink;{}{}concat=n={}:v=0:a=1",
                     fmt::join(cuts, "|"), parts, chains, results, passages.size());
}

}  // namespace convoy::media
