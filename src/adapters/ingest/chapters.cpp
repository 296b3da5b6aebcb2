#include "adapters/ingest/chapters.h"

#include <fmt/format.h>

#include <boost/regex.hpp>
#include <cmath>

#include "adapters/ingest/text.h"

namespace convoy::media {
namespace {

// Every node holds every description, and a page of the catalogue has 48.

}  // namespace

std::vector<Chapter> chapters_of(const Source& source, Warnings& warnings) {
  std::vector<Mark> marks = source.chapters;
  std::ranges::stable_sort(marks, {}, &Mark::seconds);
  std::vector<Chapter> chapters;
  for (const Mark& mark : marks) {
    const double frame = std::round((mark.seconds - source.start_seconds) * kFramesPerSecond);
    if (frame >= source.frames || chapters.size() == kMaxChapters) break;
    chapters.push_back({static_cast<Frame>(std::max(frame, 0.0)), as_title(mark.title)});
    if (mark.title.size() > kMaxTitleBytes) {
      warnings.push_back(fmt::format("the title of chapter {} is cut to {} bytes", chapters.size(),
                                     kMaxTitleBytes));
    }
  }
  if (chapters.size() < marks.size()) {
    warnings.push_back(fmt::format(
        "{} of its {} chapters are left out: they begin after it ends, or after the first {}",
        marks.size() - chapters.size(), marks.size(), kMaxChapters));
  }
  return chapters;
}

std::string to_chapter_file(const Lecture& lecture) {
  static const boost::regex special(R"([=;#\\])");
  std::vector<Chapter> chapters = lecture.chapters;
  // In MP4 the first begins at the start.
  if (!chapters.empty() && chapters.front().frame != 0)
    chapters.insert(chapters.begin(), Chapter());
  std::string text = ";FFMETADATA1\n";
  for (std::size_t at = 0; at < chapters.size(); ++at) {
    const Frame end = at + 1 < chapters.size() ? chapters[at + 1].frame : lecture.recording.frames;
    // FFmpeg takes any line's last backslash for an escape, even one that is escaped itself.
    text += fmt::format("[CHAPTER]\nTIMEBASE=1/{}\nSTART={}\nEND={}\ntitle={}{}\n",
                        kFramesPerSecond, chapters[at].frame, end,
                        boost::regex_replace(chapters[at].title, special, R"(\\$&)"),
                        chapters[at].title.ends_with('\\') ? " " : "");
  }
  return text;
}

}  // namespace convoy::media
