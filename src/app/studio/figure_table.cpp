#include "app/studio/figure_table.h"

#include <fmt/format.h>

namespace convoy::studio {

using nlohmann::json;
using viewings::kSpanFrames;

json figure_table(const viewings::LectureFigures& kept, const media::Lecture& lecture,
                  const std::string& course) {
  viewings::Figures figures;
  for (const auto& [name, part] : kept.courses()) {
    if ((name.empty() ? lecture.owning_course() : name) == course) add(figures, part);
  }
  json spans = json::array();
  const Frame end = figures.enough_students() ? lecture.recording.frames : 0;
  for (Frame first = 0; first < end; first += kSpanFrames) {
    const viewings::Span& span = (*figures.mutable_spans())[first / kSpanFrames];
    const double frames = std::min(kSpanFrames, end - first);
    spans.push_back({{"from_s", first / kFramesPerSecond},
                     {"to_s", (first + frames) / kFramesPerSecond},
                     {"watched", static_cast<double>(span.frames()) / frames},
                     {"rewound", span.rewinds()},
                     // Below 0 if a failed edge lost the arrivals.
                     {"left", std::max<std::int64_t>(span.leavers(), 0)}});
  }
  return {{"hidden", !figures.enough_students()}, {"spans", spans}};
}

std::string as_csv(const json& table) {
  std::string text = "from_s,to_s,watched,rewound,left\n";
  for (const json& span : table.at("spans")) {
    const auto number = [&](const char* name) { return span.at(name).get<double>(); };
    text += fmt::format("{},{},{:.3f},{},{}\n", number("from_s"), number("to_s"), number("watched"),
                        number("rewound"), number("left"));
  }
  return text;
}

}  // namespace convoy::studio
