#include "adapters/ingest/subtitle_script.h"

#include <fmt/format.h>

#include <boost/regex.hpp>
#include <map>
#include <set>

#include "adapters/ingest/character_reference.h"

namespace convoy::media {
namespace {

// As FFmpeg begins a script of its own.
constexpr const char* kHead =
    "[Script Info]\nScriptType: v4.00+\nPlayResX: 384\nPlayResY: 288\n\n[V4+ Styles]\n"
    "Format: Name, Fontname, Fontsize, PrimaryColour, Alignment\n"
    "Style: Default,Arial,16,&Hffffff,2\n\n[Events]\n"
    "Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n";

// The format has no escapes, so an order that does nothing parts a sign from what follows it.
std::string script_text(const std::string& cue_text) {
  static const boost::regex special(
      R"(<(/?)([biu])(?:\.[^<>]*)?>|(&#?\w+;)|<(/?)rt(?:\.[^<>]*)?>|<[^<>]*>|[\\{\n])");
  return boost::regex_replace(cue_text, special, [](const boost::smatch& found) -> std::string {
    if (found[2].matched)
      return fmt::format("{{\\{}{:d}}}", found[2].str(), found[1].length() == 0);
    if (found[4].matched) return found[4].length() == 0 ? "(" : ")";  // MP4 has no ruby.
    std::string text = found[3].matched ? referenced_text(found[3]) : "";
    if (text.empty() ||
        (static_cast<unsigned char>(text[0]) < ' ' && text != "\n" && text != "\t")) {
      text = found.str();
      if (text.starts_with('<')) return "";
    }
    return text == "\n" ? "\\N" : text == "\\" || text == "{" ? text + "{\\q}" : text;
  });
}

std::string time_text(std::int64_t ticks) {
  return fmt::format("{}:{:02}:{:02}.{:02}", ticks / 360'000, ticks / 6000 % 60, ticks / 100 % 60,
                     ticks % 100);
}

}  // namespace

std::string to_subtitle_script(const Cues& cues, std::size_t room) {
  if (repeated_bytes(cues) > room) throw std::runtime_error("too many cues overlap");
  std::vector<std::string> scripted(cues.size());
  std::map<std::int64_t, std::vector<std::size_t>> turns;  // The cues that begin or end then.
  for (std::size_t cue = 0; cue < cues.size(); ++cue) {
    scripted[cue] = script_text(cues[cue].text);
    for (const std::int64_t ms : {cues[cue].begin_ms, cues[cue].end_ms}) {
      turns[(ms + 5) / 10].push_back(cue);
    }
  }
  std::string script = kHead;
  std::set<std::size_t> shown;
  std::int64_t since = 0;
  for (const auto& [time, turning] : turns) {
    std::vector<std::string_view> texts;
    texts.reserve(shown.size());
    for (const std::size_t cue : shown) texts.emplace_back(scripted[cue]);
    if (!texts.empty()) {
      script += fmt::format("Dialogue: 0,{},{},Default,,0,0,0,,{}\n", time_text(since),
                            time_text(time), fmt::join(texts, "{\\r}\\N"));
    }
    for (const std::size_t cue : turning) {
      if (shown.erase(cue) == 0) shown.insert(cue);
    }
    since = time;
  }
  return script;
}

}  // namespace convoy::media
