#pragma once

#include "adapters/ingest/transcode.h"
#include "adapters/media/storage.h"

namespace convoy::media {

// journal/key-frames.md has the measurements behind this.
inline constexpr Frame kKeyInterval = 50;

struct CaptionFile {
  std::filesystem::path file;
  std::string language = "und";
};

// What is left empty stays as it is, or in a new lecture takes its default.
struct IngestRequest {
  std::filesystem::path file;  // The recording.
  std::optional<std::string> title;
  std::optional<std::vector<std::string>> courses;
  std::vector<std::string> added_courses;
  std::vector<std::string> removed_courses;
  std::optional<std::int64_t> release;
  std::optional<std::string> release_in;  // The one course that `release` is for.
  std::optional<std::string> owner;
  std::optional<bool> downloads;
  std::vector<CaptionFile> captions;  // Each takes the place of any in its language.
  std::vector<std::string> removed_languages;
  std::optional<Frame> key_interval;
  TrackChoice tracks;
  std::size_t threads = 0;   // For a recording in one piece. 0 suits one that has all the cores.
  std::optional<Crew> crew;  // By default the whole machine.
  LectureId id = 0;          // For a new lecture: one that was claimed for it, or 0.
};

struct Ingested {
  Lecture lecture;
  Warnings warnings;  // Whatever may differ from what the file's owner expects.
};

// Converts a recording and publishes it. `last_check` is given the lecture just before that, and
// may throw. On any failure it throws, and has added nothing unless the error is UnknownOutcome.
Ingested ingest(const Storage& storage, const IngestRequest& request, const Progress& progress = {},
                const std::function<void(const Lecture&)>& last_check = {});

// Makes pieces for the crew's store, from which an ingest() of the same request takes them.
void help_to_ingest(const IngestRequest& request, const std::filesystem::path& scratch);

// Changes a lecture in one step, under its id. It fails as `ingest` does.
Ingested amend(const Storage& storage, LectureId id, const IngestRequest& request,
               const Progress& progress = {});

}  // namespace convoy::media
