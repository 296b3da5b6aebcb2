#include "adapters/ingest/ingest.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <random>
#include <utility>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/recording.h"
#include "adapters/ingest/text.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// Reading whole files, a second run of a university's list would take a day to find nothing to do.
constexpr std::uint64_t kDigestSamples = 32;
constexpr std::uint64_t kDigestSampleBytes = 64 << 10;
// The rest of the work is to store the result.
constexpr double kConvertingShare = 0.97;

void require_recording(const fs::path& file) {
  if (!fs::exists(file)) throw std::runtime_error("there is no such file");
  if (!fs::is_regular_file(file)) throw std::runtime_error("it is not an ordinary file");
}

std::vector<std::string> checked_courses(std::vector<std::string> courses) {
  for (std::string& course : courses) course = checked_course(course);
  std::erase(courses, "");
  return courses;
}

void add_once(std::vector<std::string>& all, const std::string& one) {
  if (std::ranges::count(all, one) == 0) all.push_back(one);
}

// A request, checked and converted, with its files in a draft. The quick checks come first.
class Changes {
 public:
  Changes(const Storage& storage, const IngestRequest& request)
      : request_(request), draft_(storage) {
    if (request.title) request_.title = checked_title(*request.title);
    if (request.courses) request_.courses = checked_courses(*request.courses);
    request_.added_courses = checked_courses(request.added_courses);
    request_.removed_courses = checked_courses(request.removed_courses);
    for (std::string& language : request_.removed_languages) language = checked_language(language);
    for (const CaptionFile& captions : request.captions) read(captions);
  }

  void convert(const Progress& progress) {
    require_recording(request_.file);
    Source source = survey(request_.file, request_.tracks, draft_.path(), warnings_);
    source.threads = request_.threads;
    check_captions_against(source.frames);
    for (const Track& track : source.subtitles) extract(source, track);
    recording_ = make_recording(source, request_.key_interval, draft_.path(),
                                part_of(progress, 0, kConvertingShare), warnings_);
    digest_ = source_digest(request_.file);
  }

  void check_captions_against(Frame frames) {
    for (const auto& [language, cues] : cues_) check_captions(cues, frames, language, warnings_);
  }

  void apply(Lecture& lecture) const {
    if (request_.title) lecture.title = *request_.title;
    apply_courses(lecture);
    if (request_.release) lecture.release = *request_.release;
    if (recording_) {
      lecture.recording = *recording_;
      add_once(lecture.sources, digest_);
    }
    for (const std::string& language : request_.removed_languages) {
      if (std::erase_if(lecture.captions, [&](auto& old) { return old.language == language; }) ==
          0) {
        throw std::runtime_error(fmt::format("it has no captions in language {}", language));
      }
    }
    for (const auto& [language, cues] : cues_) {
      const CaptionTrack track{language,
                               fmt::format("{:08x}.captions.vtt", std::random_device()())};
      write_file(draft_.path() / track.file, to_webvtt(cues));
      const auto old = std::ranges::find(lecture.captions, language, &CaptionTrack::language);
      if (old == lecture.captions.end()) {
        lecture.captions.push_back(track);
      } else {
        *old = track;
      }
    }
  }

  bool has_language(const std::string& language) const {
    return std::ranges::any_of(cues_, [&](const auto& each) { return each.first == language; });
  }
  const Storage::Draft& draft() const { return draft_; }
  Warnings& warnings() { return warnings_; }

 private:
  void apply_courses(Lecture& lecture) const {
    const std::vector<std::string> before = std::exchange(lecture.courses, {});
    for (const auto& course : request_.courses.value_or(before)) add_once(lecture.courses, course);
    for (const std::string& course : request_.added_courses) add_once(lecture.courses, course);
    for (const std::string& course : request_.removed_courses) {
      if (std::erase(lecture.courses, course) == 0) {
        throw std::runtime_error(fmt::format("it is not in the course {:?}", course));
      }
    }
    for (const std::string& course : before) add_once(lecture.former_courses, course);
    std::erase_if(lecture.former_courses, [&](auto& course) { return lecture.in_course(course); });
  }

  void read(const CaptionFile& captions) {
    const std::string language = checked_language(captions.language);
    if (has_language(language)) {
      throw std::runtime_error(fmt::format("two caption files have the language {}", language));
    }
    try {
      cues_.emplace_back(language, read_captions(captions.file, draft_.path()));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("the captions {:?}: {}", captions.file.string(), error.what()));
    }
  }

  void extract(const Source& source, const Track& track) {
    try {
      const std::string language = checked_language(track.language);
      if (has_language(language)) {
        throw std::runtime_error(fmt::format("there are other captions in language {}", language));
      }
      Cues cues = extract_captions(source, track, draft_.path());
      check_captions(cues, source.frames, language, warnings_);
      cues_.emplace_back(language, std::move(cues));
    } catch (const std::runtime_error& error) {
      warnings_.push_back(
          fmt::format("subtitle track {} is left out: {}", track.number, error.what()));
    }
  }

  IngestRequest request_;
  Storage::Draft draft_;
  std::vector<std::pair<std::string, Cues>> cues_;  // By language, in the order given.
  std::optional<Recording> recording_;
  std::string digest_;
  Warnings warnings_;
};

}  // namespace

Ingested ingest(const Storage& storage, const IngestRequest& request, const Progress& progress) {
  require_recording(request.file);
  Changes changes(storage, request);
  changes.convert(progress);
  Lecture lecture{.id = request.id, .title = title_for(request.file)};
  changes.apply(lecture);
  lecture.id = storage.publish(changes.draft(), lecture);
  if (progress) progress(1);
  return {std::move(lecture), std::move(changes.warnings())};
}

Ingested amend(const Storage& storage, LectureId id, const IngestRequest& request,
               const Progress& progress) {
  const Lecture old = storage.describe(id);
  Changes changes(storage, request);
  if (request.file.empty()) {
    changes.check_captions_against(old.recording.frames);
  } else {
    changes.convert(progress);
  }
  Lecture lecture =
      storage.change(id, changes.draft(), [&](Lecture& latest) { changes.apply(latest); });
  if (progress && !request.file.empty()) progress(1);
  for (const CaptionTrack& track : lecture.captions) {
    if (lecture.recording.frames == old.recording.frames || changes.has_language(track.language)) {
      continue;
    }
    changes.warnings().push_back(fmt::format(
        "the captions in language {} were made for a recording of another length", track.language));
  }
  return {std::move(lecture), std::move(changes.warnings())};
}

std::string source_digest(const fs::path& file) {
  require_recording(file);
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = fs::file_size(file);
  std::uint64_t digest = 0;
  const std::uint64_t length = std::min(kDigestSampleBytes, size);
  for (std::uint64_t sample = 0; sample < kDigestSamples; ++sample) {
    const std::string chunk = bytes.read((size - length) * sample / (kDigestSamples - 1), length);
    digest = XXH3_64bits_withSeed(chunk.data(), chunk.size(), digest);
  }
  return fmt::format("{}-{:016x}", size, digest);
}

}  // namespace convoy::media
