#include <cmath>

#include "adapters/ingest/chapters.h"
#include "adapters/ingest/matroska.h"
#include "adapters/ingest/subtitle_script.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/timed_text.h"
#include "adapters/ingest/ttml.h"
#include "adapters/search/passages.h"
#include "base/core/invariant.h"
#include "fuzz/scratch_file.h"
#include "fuzz/target.h"

// What Convoy itself parses of a teacher's files. Each may be refused with a std::runtime_error.

namespace convoy::fuzz {
namespace {

using namespace media;

// Nothing that reads a track may fail once that has been accepted.
void try_captions(std::string_view input,
                  const std::function<Cues(const std::filesystem::path&, Warnings&)>& read) {
  Cues cues;
  try {
    Warnings warnings;
    cues = read(scratch_file("captions", input), warnings);
    check_captions(cues, kMaxLectureFrames, "en", warnings);
  } catch (const std::runtime_error&) {
    return;
  }
  const std::string stored = to_webvtt(cues);
  invariant(is_utf8(stored), "a track is UTF-8");
  const Cues again = from_webvtt(stored);
  invariant(again.size() == cues.size() && to_webvtt(again) == stored,
            "a track is read back whole");
  for (const Cue& cue : again) {
    invariant(cue.begin_ms <= cue.end_ms, "no cue ends before it begins");
    invariant(cue.text.find("-->") == std::string::npos, "no words end their cue in a browser");
  }
  to_subtitle_script(again);
  const search::Stretches stretches(stored, kMaxLectureFrames);
  search::Terms terms;
  for (std::size_t each = 0; each < stretches.size(); ++each) {
    const std::string stretch = stretches.encode(each, terms);
    search::index_terms(stretch);
    search::passages_with(search::Sought::in("one two"), stretch);
  }
}

// WebVTT, SubRip and SubViewer.
void captions(std::string_view input) {
  try_captions(input, [](const std::filesystem::path& file, Warnings&) {
    return parse_captions(read_text(file, kMaxCaptionBytes));
  });
}

void ttml(std::string_view input) {
  try_captions(input, [](const std::filesystem::path& file, Warnings& warnings) {
    return is_ttml(read_text(file, kMaxCaptionBytes))
               ? read_captions(file, file.parent_path(), warnings)
               : throw std::runtime_error("it is no TTML");
  });
}

// Any format. SCC is slow, as it goes through FFmpeg.
void caption_file(std::string_view input) {
  try_captions(input, [](const std::filesystem::path& file, Warnings& warnings) {
    return read_captions(file, file.parent_path(), warnings);
  });
}

void timed_text(std::string_view input) try {
  invariant(is_utf8(timed_cue_text(input)), "no tag parts a character");
} catch (const std::runtime_error&) {
}

void matroska(std::string_view input) {
  const std::filesystem::path file = scratch_file("recording", input);
  stated_matroska_bytes(file);
  holds_second_matroska(file);
  is_mp4_in_fragments(file);
}

// Each message is a time and a title.
void chapters(std::string_view input) {
  Source source{.frames = 1000};
  for (const std::string_view message : split_messages(input)) {
    const double seconds = number_after(message, "").value_or(0);
    if (std::isfinite(seconds))
      source.chapters.push_back({seconds, std::string(message.substr(message.find(' ') + 1))});
  }
  Warnings warnings;
  const Lecture lecture{.recording = {.frames = source.frames},
                        .chapters = chapters_of(source, warnings)};
  for (const Chapter& chapter : lecture.chapters) {
    invariant(chapter.frame < source.frames, "a chapter is within its lecture");
    if (!chapter.title.empty()) checked_title(chapter.title);
  }
  to_chapter_file(lecture);
}

const Target targets[]{{"captions", captions},         {"ttml", ttml},
                       {"caption_file", caption_file}, {"timed_text", timed_text},
                       {"matroska", matroska},         {"chapters", chapters}};

}  // namespace
}  // namespace convoy::fuzz
