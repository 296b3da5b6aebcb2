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

// Of a language or a part in an annotation, which every element within may have a copy of.
constexpr std::size_t kLongestWord = 16;

struct Face {
  const char* attribute;
  const char* value;
  char tag;  // 0 if it hides the text.
};
constexpr std::array<Face, 5> kFaces{{{"fontWeight", "bold", 'b'},
                                      {"fontStyle", "italic", 'i'},
                                      {"textDecoration", "underline", 'u'},
                                      {"display", "none", 0},
                                      {"visibility", "hidden", 0}}};

bool is_blank(const std::string& text) { return boost::all(text, boost::is_space()); }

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

// The pieces of a paragraph's text, each with its own times.
class Paragraph {
 public:
  void add(const Span& span, std::string text) {
    Cue piece{std::llround(span.begin * 1000), std::llround(span.end * 1000), std::move(text)};
    if (!pieces_.empty() && pieces_.back().begin_ms == piece.begin_ms &&
        pieces_.back().end_ms == piece.end_ms) {
      extend(pieces_.back().text, piece.text);
    } else {
      pieces_.push_back(std::move(piece));
    }
  }

  bool empty() const { return pieces_.empty(); }
  bool ends_in_space() const { return !empty() && pieces_.back().text.ends_with(' '); }

  // A cue for each time that its words change, or a blank one if it has none. Takes their bytes
  // from `room`.
  void move_to(Cues& cues, std::size_t& room) {
    const Cues pieces = std::exchange(pieces_, {});
    const std::size_t first = cues.size();
    std::map<std::int64_t, std::vector<std::size_t>> turns;  // The pieces that begin or end then.
    for (std::size_t at = 0; at < pieces.size(); ++at) {
      turns[pieces[at].begin_ms].push_back(at);
      turns[pieces[at].end_ms].push_back(at);
      // It never shows, which check_captions() tells.
      if (pieces[at].begin_ms == pieces[at].end_ms) cues.push_back(pieces[at]);
    }
    std::set<std::size_t> shown;
    for (std::int64_t since = 0; const auto& [time, turning] : turns) {
      std::string text;
      for (const std::size_t at : shown) {
        if (pieces[at].text.size() >= room) throw std::runtime_error("its cues are too long");
        room -= pieces[at].text.size() + 1;
        extend(text, pieces[at].text);
      }
      if (!is_blank(text)) cues.push_back({since, time, std::move(text)});
      for (const std::size_t at : turning) {
        if (shown.erase(at) == 0) shown.insert(at);
      }
      since = time;
    }
    if (cues.size() == first && !pieces.empty()) cues.push_back(pieces.front());
  }

 private:
  static void extend(std::string& text, const std::string& more) {
    text += text.ends_with(' ') ? boost::trim_left_copy_if(more, boost::is_any_of(" ")) : more;
  }

  Cues pieces_;
};

// Text between two paragraphs is read as one more.
class Reader {
 public:
  void open(const std::string& name, Attributes attributes) {
    const Element parent = open_.back();
    Element element{.span = parent.span,
                    .faces = parent.faces,
                    .language = parent.language,
                    .block = name == "p" || name == "div" || name == "body",
                    .keeps_lines = attributes.contains("space")
                                       ? attributes.at("space") == "preserve"
                                       : parent.keeps_lines};
    apply_styles(attributes, element);
    if (name == "tt") clock_ = Clock(attributes);
    if (name == "style") styles_[value_of(attributes, "id")] = {element.faces, element.ruby};
    if (const std::string tag = value_of(attributes, "lang"); !tag.empty() && name != "span") {
      element.language = boost::to_lower_copy(tag.substr(0, std::min(tag.find('-'), kLongestWord)));
      if (name == "div") divisions_.insert(tag);
    }
    if (divisions_.size() > 1) {
      throw std::runtime_error(
          fmt::format("it has the languages {}; give each a file", fmt::join(divisions_, " and ")));
    }
    if (!parent.remark && (name == "image" || attributes.contains("backgroundImage"))) {
      warnings_.emplace("its images are left out, with any words in them");
    }
    static const std::set<std::string> remarks{"head",  "metadata", "desc",
                                               "title", "image",    "audio"};
    element.remark = parent.remark || remarks.contains(name) || element.ruby == "delimiter";
    element.timed = read_times(attributes, parent, element) || parent.timed;
    if (element.block) paragraph_.move_to(cues, room_);
    // An empty paragraph still ends one that has no end.
    if (!element.remark && name == "p") paragraph_.add(element.span, "");
    if (!element.remark && boost::iequals(name, "br")) paragraph_.add(element.span, "\n");
    mark_ruby(element, "");
    open_.push_back(element);
  }

  void close() {
    const Element element = open_.back();
    open_.pop_back();
    mark_ruby(element, "/");
    if (element.block || open_.size() == 1) paragraph_.move_to(cues, room_);
    // With no end of its own, it lasts as long as what it holds.
    const double end = element.has_end ? element.span.end : element.filled_until;
    Element& parent = open_.back();
    parent.filled_until = std::max(parent.filled_until, end);
    if (parent.turn) parent.turn = std::max(*parent.turn, end);
  }

  void add_text(std::string text) {
    const Element& element = open_.back();
    if (element.remark || text.empty()) return;
    static const boost::regex blanks("[ \t\n]+");
    if (!element.keeps_lines) text = boost::regex_replace(text, blanks, " ");
    if (is_blank(text)) {
      if (!paragraph_.empty()) paragraph_.add(element.span, text);
      return;
    }
    boost::replace_all(text, "&", "&amp;");
    boost::replace_all(text, "<", "&lt;");
    boost::replace_all(text, "{\\", "&#123;\\");  // It would pass for SubRip's styling.
    if (paragraph_.ends_in_space()) boost::trim_left_if(text, boost::is_any_of(" "));
    for (std::size_t at = 0; at < kFaces.size(); ++at) {
      if (!element.faces[at].value_or(false)) continue;
      if (kFaces[at].tag == 0) {
        warnings_.emplace("its hidden text is left out");
        return;
      }
      text = fmt::format("<{0}>{1}</{0}>", kFaces[at].tag, text);
    }
    if (!element.timed) warnings_.emplace("it has text with no times, which shows from the start");
    if (!element.language.empty()) languages_.insert(element.language);
    paragraph_.add(element.span, std::move(text));
  }

  void report(Warnings& warnings) const {
    warnings.insert(warnings.end(), warnings_.begin(), warnings_.end());
    if (languages_.size() < 2) return;
    warnings.push_back(fmt::format("its paragraphs in the languages {} are shown together",
                                   fmt::join(languages_, " and ")));
  }

  Cues cues;

 private:
  using Faces = std::array<std::optional<bool>, kFaces.size()>;

  struct Element {
    Span span{0, kNoEndSeconds};
    std::optional<double> turn;  // Where its next child begins, if they follow each other.
    bool timed = false;          // It has times, or something round it has.
    bool has_end = false;
    double filled_until = 0;  // The latest end among its children.
    Faces faces;
    std::string language;  // Of its paragraph.
    std::string ruby;      // Its part in an annotation, which its children do not inherit.
    bool block = false;
    bool keeps_lines = false;
    bool remark = false;
  };

  struct Style {
    Faces faces;
    std::string ruby;
  };

  void mark_ruby(const Element& element, std::string_view slash) {
    if (element.remark || (element.ruby != "container" && element.ruby != "text")) return;
    paragraph_.add(element.span,
                   fmt::format("<{}{}>", slash, element.ruby == "text" ? "rt" : "ruby"));
  }

  void apply_styles(const Attributes& attributes, Element& element) {
    Faces& faces = element.faces;
    std::vector<std::string> names;
    boost::split(names, value_of(attributes, "style"), boost::is_space());
    for (std::size_t at = 0; at < kFaces.size(); ++at) {
      for (const std::string& name : names) {
        if (!name.empty() && styles_[name].faces[at]) faces[at] = styles_[name].faces[at];
      }
      const std::string own = value_of(attributes, kFaces[at].attribute);
      if (!own.empty()) faces[at] = own == kFaces[at].value;
    }
    element.ruby = value_of(attributes, "ruby").substr(0, kLongestWord);
    for (const std::string& name : names) {
      if (element.ruby.empty() && !name.empty()) element.ruby = styles_[name].ruby;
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
  std::map<std::string, Style> styles_;
  std::set<std::string> divisions_;  // Their languages.
  std::set<std::string> languages_;  // Of the paragraphs.
  std::set<std::string> warnings_;
  Paragraph paragraph_;
  // Words that appear one by one are repeated in each later cue of their paragraph.
  std::size_t room_ = kMaxCaptionTextBytes;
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

Cues parse_ttml(const std::string& text, Warnings& warnings) {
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
    parse.reader.report(warnings);
    return each_ended_by_the_next(std::move(parse.reader.cues));
  }
  if (parse.problem.empty()) {
    parse.fail(fmt::format("its XML is faulty: {}", XML_ErrorString(XML_GetErrorCode(parser))));
  }
  throw std::runtime_error(parse.problem);
}

}  // namespace convoy::media
