#include "adapters/ingest/ttml.h"

#include <expat.h>
#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>
#include <cmath>
#include <map>
#include <memory>
#include <set>

namespace convoy::media {
namespace {

// By their names, with no prefix: each version of TTML has other namespaces.
using Attributes = std::map<std::string, std::string>;

constexpr double kNoEndSeconds = double{kMaxLectureFrames} / kFramesPerSecond;

struct Face {
  const char* attribute;
  const char* value;
  char tag;
};
constexpr std::array<Face, 3> kFaces{{{"fontWeight", "bold", 'b'},
                                      {"fontStyle", "italic", 'i'},
                                      {"textDecoration", "underline", 'u'}}};

std::string local_name(std::string_view name) {
  return std::string(name.substr(name.rfind(':') + 1));
}

std::string value_of(const Attributes& attributes, const std::string& name) {
  return attributes.contains(name) ? boost::trim_copy(attributes.at(name)) : "";
}

// What the root says of frames and ticks.
class Clock {
 public:
  explicit Clock(const Attributes& root = {}) {
    const auto rate = [&](const char* name, const char* after, double usual) {
      const double stated = number_after(value_of(root, name), after).value_or(0);
      return stated > 0 ? stated : usual;
    };
    if (value_of(root, "timeBase") == "clock") {
      throw std::runtime_error("its times are times of day, and must count from the start");
    }
    const double pace = rate("frameRateMultiplier", "", 1) / rate("frameRateMultiplier", " ", 1);
    frames_ = rate("frameRate", "", 30) * pace;
    ticks_ = rate("tickRate", "", root.contains("frameRate") ? frames_ : 1);
    // A timecode that drops no frame numbers counts a little over a second as one.
    if (value_of(root, "timeBase") == "smpte" && !value_of(root, "dropMode").starts_with("drop")) {
      second_ = 1 / pace;
    }
  }

  double seconds(const std::string& time) const {
    static const boost::regex clock(
        R"((?:(\d{1,3}):)?(\d{1,2}):([0-5]?\d(?:[.,]\d{1,9})?)(?:[:;](\d{1,3})(?:\.\d+)?)?)");
    static const boost::regex offset(R"((\d{1,18}(?:\.\d{1,18})?)(h|m|s|ms|f|t|))");
    boost::smatch parts;
    const auto part = [&](int at) {
      return number_after(boost::replace_all_copy(parts.str(at), ",", "."), "").value_or(0);
    };
    if (boost::regex_match(time, parts, clock)) {
      if (part(4) > std::ceil(frames_)) {
        throw std::runtime_error(
            fmt::format("{:?} counts {} frames, and a second has {}; write a time as 00:01:02.500",
                        time, part(4), std::ceil(frames_)));
      }
      return (part(1) * 3600 + part(2) * 60 + part(3)) * second_ + part(4) / frames_;
    }
    if (!boost::regex_match(time, parts, offset)) {
      throw std::runtime_error(
          fmt::format("write a time as 00:01:02.500 or 62.5s, not {:?}", time));
    }
    const std::map<std::string, double> units{{"h", 3600},      {"m", 60},     {"s", 1},
                                              {"", 1},          {"ms", 0.001}, {"f", 1 / frames_},
                                              {"t", 1 / ticks_}};
    return part(1) * units.at(parts.str(2));
  }

 private:
  double frames_ = 0;  // In a second.
  double ticks_ = 0;
  double second_ = 1;
};

// A cue is the outermost paragraph or span that has times of its own, or else a paragraph.
class Reader {
 public:
  void open(const std::string& name, Attributes attributes) {
    const Element parent = open_.back();
    Element element{.span = parent.span,
                    .faces = parent.faces,
                    .cue = parent.cue,
                    .in_timed_cue = parent.in_timed_cue,
                    .keeps_lines = attributes.contains("space")
                                       ? attributes.at("space") == "preserve"
                                       : parent.keeps_lines};
    apply_styles(attributes, element.faces);
    if (name == "tt") clock_ = Clock(attributes);
    if (name == "style") styles_[value_of(attributes, "id")] = element.faces;
    if (name == "div" && !value_of(attributes, "lang").empty()) {
      languages_.insert(value_of(attributes, "lang"));
    }
    if (languages_.size() > 1) {
      throw std::runtime_error(
          fmt::format("it has the languages {}; give each a file", fmt::join(languages_, " and ")));
    }
    if (name == "br" && parent.cue) cues[*parent.cue].text += '\n';
    static const std::set<std::string> remarks{"head",  "metadata", "desc",
                                               "title", "image",    "audio"};
    element.remark = parent.remark || remarks.contains(name);
    const bool timed = read_times(attributes, parent, element);
    const bool holds_text = name == "p" || name == "span";
    if (holds_text && !element.remark && !parent.in_timed_cue && (timed || !parent.cue)) {
      element.cue = cues.size();
      element.in_timed_cue = timed;
      cues.push_back(
          {std::llround(element.span.begin * 1000), std::llround(element.span.end * 1000), ""});
    }
    open_.push_back(element);
  }

  void close() {
    const Element element = open_.back();
    open_.pop_back();
    // With no end of its own, it lasts as long as what it holds.
    const double end = element.has_end ? element.span.end : element.filled_until;
    Element& parent = open_.back();
    parent.filled_until = std::max(parent.filled_until, end);
    if (parent.turn) parent.turn = std::max(*parent.turn, end);
  }

  void add_text(std::string text) {
    const Element& element = open_.back();
    if (!element.cue || element.remark) return;
    static const boost::regex blanks("[ \t\n]+");
    if (!element.keeps_lines) text = boost::regex_replace(text, blanks, " ");
    std::string& cue = cues[*element.cue].text;
    if (cue.ends_with(' ')) boost::trim_left_if(text, boost::is_any_of(" "));
    boost::replace_all(text, "&", "&amp;");
    boost::replace_all(text, "<", "&lt;");
    boost::replace_all(text, "{\\", "&#123;\\");  // It would pass for SubRip's styling.
    for (std::size_t at = 0; at < kFaces.size(); ++at) {
      if (element.faces[at].value_or(false) && !boost::all(text, boost::is_space())) {
        text = fmt::format("<{0}>{1}</{0}>", kFaces[at].tag, text);
      }
    }
    cue += text;
  }

  Cues cues;

 private:
  using Faces = std::array<std::optional<bool>, kFaces.size()>;

  struct Element {
    Span span{0, kNoEndSeconds};
    std::optional<double> turn;  // Where its next child begins, if they follow each other.
    bool has_end = false;
    double filled_until = 0;  // The latest end among its children.
    Faces faces;
    std::optional<std::size_t> cue;
    bool in_timed_cue = false;
    bool keeps_lines = false;
    bool remark = false;
  };

  void apply_styles(const Attributes& attributes, Faces& faces) {
    std::vector<std::string> names;
    boost::split(names, value_of(attributes, "style"), boost::is_space());
    for (std::size_t at = 0; at < kFaces.size(); ++at) {
      for (const std::string& name : names) {
        if (!name.empty() && styles_[name][at]) faces[at] = styles_[name][at];
      }
      const std::string own = value_of(attributes, kFaces[at].attribute);
      if (!own.empty()) faces[at] = own == kFaces[at].value;
    }
  }

  // Times count from the parent's beginning. False if it has none of its own.
  bool read_times(const Attributes& attributes, const Element& parent, Element& element) const {
    const double origin = parent.turn.value_or(parent.span.begin);
    const auto time = [&](const char* name, double from, double otherwise) {
      return attributes.contains(name) ? from + clock_.seconds(value_of(attributes, name))
                                       : otherwise;
    };
    const double begin = time("begin", origin, origin);
    const double end = std::min(time("end", origin, HUGE_VAL), time("dur", begin, HUGE_VAL));
    if (end < begin) throw std::runtime_error("the cue ends before it begins");
    element.span = {std::min(begin, parent.span.end), std::min(end, parent.span.end)};
    if (value_of(attributes, "timeContainer") == "seq") element.turn = begin;
    element.has_end = end != HUGE_VAL;
    return attributes.contains("begin") || element.has_end;
  }

  Clock clock_;
  std::map<std::string, Faces> styles_;
  std::set<std::string> languages_;
  std::vector<Element> open_{1};
};

// As players of Flash's captions had it. By the standard they would pile up until the lecture ends.
Cues each_ended_by_the_next(Cues cues) {
  std::set<std::int64_t> beginnings;
  for (const Cue& cue : cues) beginnings.insert(cue.begin_ms);
  for (Cue& cue : cues) {
    const auto next = beginnings.upper_bound(cue.begin_ms);
    if (cue.end_ms == std::llround(kNoEndSeconds * 1000) && next != beginnings.end()) {
      cue.end_ms = *next;
    }
  }
  return cues;
}

// Expat gives text in pieces, and no exception may pass through it.
struct Parse {
  std::unique_ptr<XML_ParserStruct, void (*)(XML_Parser)> parser{XML_ParserCreate("UTF-8"),
                                                                 XML_ParserFree};
  Reader reader;
  std::string text;
  std::string problem;

  void at_tag(const std::function<void()>& step) try {
    if (!problem.empty()) return;
    reader.add_text(std::exchange(text, ""));
    step();
  } catch (const std::exception& error) {
    fail(error.what());
    XML_StopParser(parser.get(), XML_FALSE);
  }

  void fail(std::string_view reason) {
    problem = fmt::format("line {}: {}", XML_GetCurrentLineNumber(parser.get()), reason);
  }
};

}  // namespace

bool is_ttml(const std::string& text) {
  static const boost::regex first_sign(R"(\A\s*<)");
  static const boost::regex root(R"(<(\w+:)?tt(\s[^<>]*xmlns|>\s*<(\w+:)?(head|body)))");
  return boost::regex_search(text, first_sign) && boost::regex_search(text, root);
}

Cues parse_ttml(const std::string& text) {
  Parse parse;
  XML_Parser parser = parse.parser.get();
  XML_SetUserData(parser, &parse);
  XML_SetElementHandler(
      parser,
      [](void* data, const char* name, const char** pairs) {
        Attributes attributes;
        for (; *pairs != nullptr; pairs += 2) attributes[local_name(pairs[0])] = pairs[1];
        auto& self = *static_cast<Parse*>(data);
        self.at_tag([&] { self.reader.open(local_name(name), std::move(attributes)); });
      },
      [](void* data, const char* /*name*/) {
        auto& self = *static_cast<Parse*>(data);
        self.at_tag([&] { self.reader.close(); });
      });
  XML_SetCharacterDataHandler(parser, [](void* data, const char* piece, int size) {
    static_cast<Parse*>(data)->text.append(piece, size);
  });
  XML_SetSkippedEntityHandler(parser, [](void* data, const char* name, int /*is_parameter*/) {
    static_cast<Parse*>(data)->at_tag([&] {
      throw std::runtime_error(fmt::format("&{}; is not defined in the file itself", name));
    });
  });
  // XML allows nothing before its declaration.
  const std::string_view xml = std::string_view(text).substr(std::min(text.find('<'), text.size()));
  if (XML_Parse(parser, xml.data(), static_cast<int>(xml.size()), XML_TRUE) == XML_STATUS_OK) {
    return each_ended_by_the_next(std::move(parse.reader.cues));
  }
  if (parse.problem.empty()) {
    parse.fail(fmt::format("its XML is faulty: {}", XML_ErrorString(XML_GetErrorCode(parser))));
  }
  throw std::runtime_error(parse.problem);
}

}  // namespace convoy::media
