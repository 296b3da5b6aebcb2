#include "adapters/ingest/caption_markup.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <map>

#include "adapters/ingest/cue_parts.h"

namespace convoy::media {
namespace {

using boost::regex;

struct Tag {
  std::string name;  // In small letters, as are the attributes' names. "/p" for a closing one.
  std::map<std::string, std::string> attributes;
  bool whole = true;  // It is closed, and has nothing but attributes.
  std::size_t line = 0;
};

void read_attributes(const std::string& text, Tag& tag) {
  static const regex attribute(R"re((\w++)\s*+=\s*+(?:"([^"]*+)"|'([^']*+)'|([^\s/]*+))|\w++)re");
  for_each_piece(
      text, attribute,
      [&](const std::string& run) { tag.whole &= boost::all(run, boost::is_any_of(" \t\n/")); },
      [&](const boost::smatch& found) {
        tag.whole &= found[1].matched;
        tag.attributes[boost::to_lower_copy(found.str(1))] =
            boost::trim_copy(found.str(2) + found.str(3) + found.str(4));
      });
}

// "<b style='color: red'>" is one, and "a<b and c>d" has none.
bool is_face(Tag tag, const std::string& attributes) {
  static const regex face("/?[biu]");
  if (!boost::regex_match(tag.name, face)) return false;
  read_attributes(attributes, tag);
  return tag.whole && attributes.empty() == tag.attributes.empty();
}

// The two formats are loose HTML, in which an unknown tag is the author's text, as in
// "vector<int>". `on_tag` gets the formats' own, and any that seems to hold a time.
void walk(const std::string& text, std::size_t first_line, CueWords& words,
          const std::function<void(const Tag&)>& on_tag) {
  static const regex piece(R"(<!--|-->|<(/?(?:[Hh][1-6]|[A-Za-z]++))([^<>]*+)(>?))");
  static const regex space(R"((?:\s++|&nbsp;?|\xC2\xA0){1,1000})", regex::icase);
  static const regex own("sync|time|clear|p|window");
  static const regex breaks("br|hr|li|/?(?:div|center|tr|h[1-6]|blockquote)|/p");
  static const regex layout(
      "/?(?:sami|body|sync|time|clear|window|br|font|span|table|td|a|s|em|strong|pre|pos|tu|tl|ol|"
      "ul|li|required|sub|sup|big|small|strike|tt|code)");
  static const regex timed(R"((?:^|\s)(?:start|begin)\s*=\W?\d)", regex::icase);
  std::size_t line = first_line;
  std::optional<std::size_t> comment;  // The line on which it began.
  const auto add = [&](const std::string& run) {
    line += std::ranges::count(run, '\n');
    if (comment) return;
    const std::string spaced = boost::regex_replace(run, space, " ");
    words.add(words.text.ends_with(' ') ? boost::trim_left_copy(spaced) : spaced);
  };
  for_each_piece(text, piece, add, [&](const boost::smatch& found) {
    if (comment || found.str() == "<!--") {
      comment = comment.value_or(line);
      add(found.str());
      if (found.str().ends_with("-->")) comment.reset();
      return;
    }
    Tag tag{.name = boost::to_lower_copy(found.str(1)), .whole = found.length(3) > 0, .line = line};
    if (tag.name == "sync" || tag.name == "time" ||
        (tag.whole && boost::regex_match(tag.name, own)) ||
        boost::regex_search(found.str(2), timed)) {
      read_attributes(found[2], tag);
      on_tag(tag);
    } else if (is_face(tag, found[2])) {
      words.set_face(tag.name.back(), tag.name.size() == 1);
    } else if (tag.whole && boost::regex_match(tag.name, breaks)) {
      words.add("\n");
    } else if (!tag.whole || !boost::regex_match(tag.name, layout)) {
      return add(found.str());
    }
    line += std::count(found[0].first, found[0].second, '\n');
  });
  if (comment) refuse_line(*comment, "a comment is never closed");
}

// `otherwise` stands for one that is missing.
std::int64_t time_in(const Tag& tag, const char* name, std::optional<std::int64_t> otherwise,
                     std::optional<std::int64_t> (*read)(const std::string&), const char* form) {
  const auto found = tag.attributes.find(name);
  const auto ms = found == tag.attributes.end() ? otherwise : read(found->second);
  if (!tag.whole || !ms) refuse_line(tag.line, form);
  return *ms;
}

std::optional<std::int64_t> plain_ms(const std::string& text) {
  static const regex form(R"(\d{1,9}(?:\.\d+)?(?:ms)?)", regex::icase);
  if (!boost::regex_match(text, form)) return std::nullopt;
  return std::stol(text);
}

// In SAMI, a paragraph with the id "Source" names a language's speaker, and stays until the next.
class Speakers {
 public:
  bool in_source() const { return in_source_; }
  void begin_source() { in_source_ = cue_has_source_ = true; }

  // Takes the words so far. It must be called where such a paragraph begins or ends.
  void take(CueWords& words, const std::string& language) {
    const std::string part = words.finish();
    if (std::exchange(in_source_, false))
      names_[language] = part.size() <= kLongestName ? part : "";
    if (!part.empty()) text_ += (text_.empty() ? "" : "\n") + part;
  }

  std::string finish_cue(const std::string& language) {
    const std::string& name = names_[names_.contains(language) ? language : ""];
    if (!std::exchange(cue_has_source_, false) && !name.empty() && !text_.empty())
      text_.insert(0, name + "\n");
    return std::exchange(text_, "");
  }

 private:
  // A longer one shows only once, or a small file could fill the memory.
  static constexpr std::size_t kLongestName = 200;

  std::map<std::string, std::string> names_;
  std::string text_;
  bool in_source_ = false;
  bool cue_has_source_ = false;
};

// Each class is a language, whose paragraph lasts until its next. One with no class is of them all.
Cues parse_sami(const std::string& text, Warnings& warnings) {
  constexpr const char* kForm = "write a cue's time as <SYNC Start=62500>";
  static const regex body(R"(<(?:body|sync)\b)", regex::icase);
  boost::smatch found;
  if (!boost::regex_search(text, found, body)) return {};
  Cues cues;
  std::vector<std::string> classes;  // Of each cue.
  std::map<std::string, Stops> stops;
  CueWords words;
  Speakers speakers;
  const auto finish = [&](std::size_t line) {
    const std::string language = cues.empty() ? "" : classes.back();
    speakers.take(words, language);
    const std::string shown = speakers.finish_cue(language);
    words.faces.clear();
    if (cues.empty() && !shown.empty()) refuse_line(line, "the words before this have no time");
    if (!cues.empty()) cues.back().text = shown;
  };
  bool has_paragraph = false;
  const std::size_t first_line = std::count(text.begin(), found[0].first, '\n');
  walk({found[0].first, text.end()}, first_line, words, [&](const Tag& tag) {
    if (tag.name == "sync") {
      finish(tag.line);
      const std::int64_t begin = time_in(tag, "start", std::nullopt, plain_ms, kForm);
      cues.push_back({begin, time_in(tag, "end", std::max(begin, kNoEndMs), plain_ms, kForm)});
      if (cues.back().end_ms < begin) refuse_line(tag.line, kEndsBeforeItBegins);
      classes.emplace_back();
      has_paragraph = false;
      return;
    }
    if (tag.name != "p" || tag.attributes.contains("start")) refuse_line(tag.line, kForm);
    words.add("\n");
    if (cues.empty()) return;
    const auto id = tag.attributes.find("id");
    const bool is_source = id != tag.attributes.end() && boost::iequals(id->second, "source");
    if (is_source || speakers.in_source()) speakers.take(words, classes.back());
    if (const auto named = tag.attributes.find("class"); named != tag.attributes.end()) {
      const std::string name = boost::to_upper_copy(named->second);
      if (std::exchange(has_paragraph, true) && name != classes.back()) {
        finish(tag.line);
        cues.push_back({cues.back().begin_ms, cues.back().end_ms});
        classes.emplace_back();
      }
      classes.back() = name;
    }
    if (is_source) speakers.begin_source();
  });
  finish(first_line);
  Stops all;
  for (std::size_t at = 0; at < cues.size(); ++at) {
    stops[classes[at]].insert(cues[at].begin_ms);
    all.insert(cues[at].begin_ms);
  }
  for (std::size_t at = 0; at < cues.size(); ++at) {
    end_at_next(cues[at], classes[at].empty() ? all : stops[classes[at]]);
    end_at_next(cues[at], stops[""]);
  }
  stops.erase("");
  if (stops.size() > 1) {
    warnings.push_back(
        fmt::format("it has the languages {:.40} and {:.40}, which show together; give each a file",
                    stops.begin()->first, std::next(stops.begin())->first));
  }
  return cues;
}

// Words stay until their end, the window's, or the next <clear/>.
Cues parse_realtext(const std::string& text) {
  constexpr const char* kForm = R"(write a cue's times as <time begin="1:02.5" end="1:04"/>)";
  Cues cues{{0, kNoEndMs}};
  Stops stops;
  CueWords words;
  std::int64_t duration = kNoEndMs;
  bool clears_next = false;
  walk(text, 0, words, [&](const Tag& tag) {
    if (tag.name == "p") return words.add("\n");
    if (tag.name == "window") {
      if (tag.attributes.contains("duration"))
        duration = time_in(tag, "duration", kNoEndMs, clock_ms, R"(write a duration as "1:02.5")");
    } else if (tag.name == "clear") {
      clears_next = !words.text.empty();
      if (!clears_next) stops.insert(cues.back().begin_ms);
    } else {
      const auto count = [&](const char* name) { return tag.attributes.count(name); };
      if (tag.name != "time" || tag.attributes.empty() ||
          count("begin") + count("start") + count("end") != tag.attributes.size())
        refuse_line(tag.line, kForm);
      cues.back().text = words.finish();
      const char* name = count("start") != 0 ? "start" : "begin";
      const std::int64_t begin = time_in(tag, name, cues.back().begin_ms, clock_ms, kForm);
      cues.push_back({begin, time_in(tag, "end", std::max(begin, kNoEndMs), clock_ms, kForm)});
      if (cues.back().end_ms < begin) refuse_line(tag.line, kEndsBeforeItBegins);
      if (std::exchange(clears_next, false)) stops.insert(begin);
    }
  });
  cues.back().text = words.finish();
  for (Cue& cue : cues) {
    if (cue.end_ms == kNoEndMs) end_at_next(cue, {duration});
    end_at_next(cue, stops);
  }
  return cues;
}

}  // namespace

std::optional<Cues> parse_caption_markup(const std::string& text, Warnings& warnings) {
  static const regex root(R"(\A\s*<(?:(sami)|window)\b)", regex::icase);
  boost::smatch found;
  if (!boost::regex_search(text, found, root)) return std::nullopt;
  return found[1].matched ? parse_sami(text, warnings) : parse_realtext(text);
}

}  // namespace convoy::media
