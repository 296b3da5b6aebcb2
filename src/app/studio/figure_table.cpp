#include "app/studio/figure_table.h"

#include <fmt/format.h>

namespace convoy::studio {

using nlohmann::json;
using viewings::kSpanFrames;

json figure_table(const viewings::LectureFigures& kept, const media::Lecture& lecture,
                  const std::string& course) {
  viewings::Figures figures;
  for (const viewings::Figures& total : kept.totals()) {
    if (total.recording() == lecture.recording.standard().salt && total.course() == course)
      figures = total;
  }
  json spans = json::array();
  bool hidden = true;
  double watched_s = 0;
  const Frame end = lecture.recording.frames;
  for (Frame first = 0; first < end; first += kSpanFrames) {
    const viewings::Span& span = (*figures.mutable_disclosed())[first / kSpanFrames];
    const double frames = std::min(kSpanFrames, end - first);
    // A span that nobody watched is blank too, or it would show where a lone student stopped.
    const auto if_enough = [&](auto total) {
      return span.enough_students() ? json(total) : json();
    };
    spans.push_back(
        {{"from_s", first / kFramesPerSecond},
         {"to_s", (first + frames) / kFramesPerSecond},
         {"watched", if_enough(static_cast<double>(span.frames() - span.frames_of_part()) / frames +
                               span.times_of_part())},
         {"rewound", if_enough(span.rewinds())},
         // Below 0 if a failed edge lost the arrivals.
         {"left", if_enough(std::max<std::int64_t>(span.leavers(), 0))}});
    if (!span.enough_students()) continue;
    hidden = false;
    watched_s += static_cast<double>(span.frames()) / kFramesPerSecond;
  }
  if (hidden) return {{"hidden", true}, {"spans", json::array()}};
  return {{"hidden", false}, {"spans", spans}, {"watched_s", watched_s}};
}

std::string as_csv(const json& table) {
  std::string text = "from_s,to_s,watched,rewound,left\n";
  for (const json& span : table.at("spans")) {
    const auto number = [&](const char* name) { return span.at(name).get<double>(); };
    text += fmt::format("{},{},", number("from_s"), number("to_s"));
    text += span.at("watched").is_null() ? ",,\n"
                                         : fmt::format("{:.3f},{},{}\n", number("watched"),
                                                       number("rewound"), number("left"));
  }
  return text;
}

}  // namespace convoy::studio
