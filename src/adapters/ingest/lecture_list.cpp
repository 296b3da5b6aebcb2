#include "adapters/ingest/lecture_list.h"

#include <fmt/format.h>
#include <unicode/normalizer2.h>

#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>
#include <set>
#include <sstream>

#include "adapters/ingest/text.h"
#include "base/csv/csv_reader.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxListBytes = 64 << 20;
constexpr std::string_view kCaptionsIn = "captions:";
const std::set<std::string> kColumns{"file", "title", "course", "release", "captions", "language"};

// Spreadsheets also pad with no-break spaces.
std::string trimmed(const std::string& text) {
  static const boost::regex blanks("\\A(?:\\s|\xC2\xA0)+|(?:\\s|\xC2\xA0)+\\z");
  return boost::regex_replace(text, blanks, "");
}

// People break a long title in its cell.
std::string on_one_line(const std::string& text) {
  return boost::regex_replace(text, boost::regex(" *[\n\t][\n\t ]*"), " ");
}

std::string plain_name(const std::string& column) {
  return boost::to_lower_copy(on_one_line(trimmed(column)));
}

std::string read_list_text(const fs::path& file, const std::string& encoding) {
  try {
    return read_text(file, kMaxListBytes, encoding);
  } catch (const NotUtf8& error) {
    throw std::runtime_error(
        fmt::format("{}, or state its encoding, such as --encoding windows-1252", error.what()));
  }
}

// An accent is one character on most systems, and two on macOS.
std::optional<fs::path> find_file(const fs::path& folder, const std::string& name) {
  UErrorCode status = U_ZERO_ERROR;
  std::vector<std::string> spellings{name};
  for (const auto* form :
       {icu::Normalizer2::getNFCInstance(status), icu::Normalizer2::getNFDInstance(status)}) {
    form->normalize(icu::UnicodeString::fromUTF8(name), status)
        .toUTF8String(spellings.emplace_back());
  }
  for (const std::string& spelling : spellings) {
    std::error_code no_such_file;
    if (fs::is_regular_file(folder / spelling, no_such_file)) return folder / spelling;
  }
  return std::nullopt;
}

// Headings may stand above the header, and need not be well-formed. Rows may not.
void check_headings(const std::string& text, char delimiter, const fs::path& folder) {
  std::istringstream lines(text);
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    bool names_a_file = false;
    try {
      std::istringstream nothing;
      read_csv(line, nothing, delimiter, number, [&](std::size_t /*line*/, auto fields) {
        for (const auto& field : fields)
          names_a_file |= find_file(folder, trimmed(field)).has_value();
        return true;
      });
    } catch (const CsvError&) {
      // As does the first line of a row with a break in a cell.
      names_a_file = find_file(folder, trimmed(line.substr(0, line.find(delimiter)))).has_value();
    }
    if (names_a_file) {
      throw std::runtime_error(fmt::format(
          "line {}: it names a file, but stands above the header; put the header first", number));
    }
  }
}

// Either may be meant, as a code such as 6.00 or a lecture for no course, so neither stops the
// list.
void warn_of_courses(std::vector<ListRow>& rows) {
  static const boost::regex reformatted(
      R"(\d+[.,]0+|\d[.,]\d+[Ee]\+\d+|#[A-Z/0]+[!?]|#N/A|(?i:nan)|(?:\xEF\xBC[\x90-\x99])+)");
  const auto has_course = [](const ListRow& row) { return row.request.courses.has_value(); };
  const bool some_have = std::ranges::any_of(rows, has_course);
  for (ListRow& row : rows) {
    if (some_have && !has_course(row)) {
      row.warnings.emplace_back("it has no course, though other rows do, so no course shows it");
    }
    for (const std::string& course : row.request.courses.value_or(std::vector<std::string>())) {
      if (!boost::regex_match(course, reformatted)) continue;
      row.warnings.push_back(
          fmt::format("its course {:?} looks as if a spreadsheet rewrote it, and only a course of "
                      "exactly that code shows it; format the column as text",
                      course));
    }
  }
}

class ListBuilder {
 public:
  ListBuilder(fs::path folder, const IngestRequest& defaults, const ListForm& form)
      : folder_(std::move(folder)), defaults_(defaults), form_(form) {}

  void add(std::size_t line, std::span<const std::string> fields) {
    std::vector<std::string> cells;
    for (const std::string& field : fields) cells.push_back(trimmed(field));
    while (!cells.empty() && cells.back().empty()) cells.pop_back();
    if (columns_.empty()) {
      header_ = cells;
      return read_header(cells);
    }
    if (cells.empty() || cells == header_) return;
    if (ignored("")) cells.resize(columns_.size());
    if (cells.size() > columns_.size()) {
      throw std::runtime_error(
          "it has more fields than the header; put a title's commas in quotes");
    }
    std::map<std::string, std::string> named;
    for (std::size_t at = 0; at < cells.size(); ++at) {
      if (cells[at].empty() || ignored(columns_[at])) continue;
      if (columns_[at].empty()) {
        throw std::runtime_error(fmt::format(
            "{:?} is in a column with no name; name it, or pass --ignore-column \"\"", cells[at]));
      }
      named[columns_[at]] = cells[at];
    }
    rows.push_back({line, read_row(named)});
  }

  std::vector<ListRow> rows;

 private:
  bool ignored(const std::string& name) const {
    return std::ranges::any_of(form_.ignored_columns, [&](const std::string& column) {
      return plain_name(column) == name;
    });
  }

  // A column of any other name may hold release times, and its lectures would open at once.
  void read_header(const std::vector<std::string>& cells) {
    for (const std::string& cell : cells) {
      const std::string name = plain_name(cell);
      if (!name.empty() && !ignored(name)) {
        if (!kColumns.contains(name) && !name.starts_with(kCaptionsIn)) {
          throw std::runtime_error(fmt::format(
              "the column {0:?} is none of file, title, course, release, captions, language and "
              "captions:LANGUAGE; rename it, or pass --ignore-column {0:?}",
              on_one_line(cell)));
        }
        if (std::ranges::count(columns_, name) != 0) {
          throw std::runtime_error(fmt::format("there are two columns named {:?}", cell));
        }
      }
      columns_.push_back(name);
    }
  }

  fs::path existing(const std::string& name) const {
    if (auto path = find_file(folder_, name)) return *std::move(path);
    throw std::runtime_error(fmt::format("there is no file {:?}", (folder_ / name).string()));
  }

  IngestRequest read_row(const std::map<std::string, std::string>& cells) const {
    if (!cells.contains("file")) throw std::runtime_error("it names no file");
    IngestRequest request = defaults_;
    const std::string language = cells.contains("language") ? cells.at("language") : "und";
    for (const std::string& name : columns_) {
      if (!cells.contains(name)) continue;
      const std::string& text = cells.at(name);
      if (name == "file") request.file = existing(text);
      if (name == "title") request.title = checked_title(on_one_line(text));
      if (name == "course") request.courses = {{checked_course(text)}};
      if (name == "release") request.release = parse_release(text, form_.times);
      if (name == "captions")
        request.captions.push_back({existing(text), checked_language(language)});
      if (name.starts_with(kCaptionsIn)) {
        request.captions.push_back(
            {existing(text), checked_language(trimmed(name.substr(kCaptionsIn.size())))});
      }
    }
    return request;
  }

  fs::path folder_;
  const IngestRequest& defaults_;
  const ListForm& form_;
  std::vector<std::string> header_;
  std::vector<std::string> columns_;
};

}  // namespace

std::vector<ListRow> read_lecture_list(const fs::path& file, const IngestRequest& defaults,
                                       const ListForm& form) {
  const std::string text = read_list_text(file, form.encoding);
  // The header is the first line with a field named "file". What is beside that is the delimiter.
  static const boost::regex header(
      "^(?:[^\n]*?([,;\t|]))?(?:[ \"]|\xC2\xA0)*file(?:[ \"]|\xC2\xA0)*(?:([,;\t|])|$)",
      boost::regex::icase);
  boost::smatch found;
  if (!boost::regex_search(text, found, header)) {
    throw std::runtime_error("it has no header with a column named `file`");
  }
  const char delimiter = (found[1].str() + found[2].str() + ",").front();
  check_headings(std::string(text.begin(), found[0].first), delimiter, file.parent_path());
  ListBuilder builder(file.parent_path(), defaults, form);
  std::istringstream rows(std::string(found[0].first, text.end()));
  read_csv("", rows, delimiter, 1 + std::count(text.begin(), found[0].first, '\n'),
           [&](std::size_t line, auto fields) {
             try {
               builder.add(line, fields);
             } catch (const std::runtime_error& error) {
               throw std::runtime_error(fmt::format("line {}: {}", line, error.what()));
             }
             return true;
           });
  if (builder.rows.empty()) throw std::runtime_error("it has no row below its header");
  warn_of_courses(builder.rows);
  return std::move(builder.rows);
}

}  // namespace convoy::media
