#include "adapters/ingest/ingest.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/chapters.h"
#include "adapters/ingest/closed_captions.h"
#include "adapters/ingest/fingerprint.h"
#include "adapters/ingest/recording.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/trimmed_captions.h"
#include "base/core/cores.h"

namespace convoy::media {
namespace {

// The rest of the work is to store the result.
constexpr double kConvertingShare = 0.97;

std::vector<std::string> checked_courses(std::vector<std::string> courses) {
  for (std::string& course : courses) course = checked_course(course);
  std::erase(courses, "");
  return courses;
}

void add_once(std::vector<std::string>& all, const std::string& one) {
  if (std::ranges::count(all, one) == 0) all.push_back(one);
}

std::string own_course(const Lecture& lecture, const std::string& course) {
  if (lecture.in_course(course)) return course;
  throw std::runtime_error(fmt::format("it is not in the course {:?}", course));
}

void require_not_binned(const Lecture& lecture) {
  if (lecture.binned == 0) return;
  throw std::runtime_error("its teacher has removed it, and it is deleted unless they undo that");
}

Source survey_for(const IngestRequest& request, const std::filesystem::path& scratch,
                  Warnings& warnings) {
  // FFmpeg counts the cores that it may run on, and knows of no quota.
  const bool rationed = request.threads == 0 && std::isfinite(quota_of_cores());
  const Crew crew = request.crew ? *request.crew : share_of_machine(1);
  Source source = survey(request.file, request.tracks, scratch, warnings, crew);
  source.threads = rationed ? usable_cores() : request.threads;
  return source;
}

// A request, checked and converted, with its files in a draft. The quick checks come first.
class Changes {
 public:
  Changes(const Storage& storage, const IngestRequest& request)
      : storage_(storage), request_(request), draft_(storage) {
    if (request.title) request_.title = checked_title(*request.title);
    if (request.courses) request_.courses = checked_courses(*request.courses);
    request_.added_courses = checked_courses(request.added_courses);
    request_.removed_courses = checked_courses(request.removed_courses);
    for (const CaptionFile& captions : request.captions) read(captions);
  }

  void convert(Frame usual_key_interval, const Progress& progress) {
    digest_ = Fingerprint::of(request_.file).digest;
    const Source source = survey_for(request_, draft_.path(), warnings_);
    check_captions_against(source.frames);
    for (const Track& track : source.subtitles) {
      extract(fmt::format("subtitle track {}", track.number), track.language, source.frames,
              [&] { return extract_captions(source, track, draft_.path(), warnings_); });
    }
    chapters_ = chapters_of(source, warnings_);
    recording_ = make_recording(source, request_.key_interval.value_or(usual_key_interval),
                                draft_.path(), part_of(progress, 0, kConvertingShare), warnings_);
    if (source.picture) {
      for (const auto& service :
           find_closed_captions(draft_.path() / kClosedCaptionsFolder, source.frames)) {
        extract(service.name, "und", source.frames, service.read);
      }
    }
    // Each pass of FFmpeg's opens the file afresh.
    if (Fingerprint::of(request_.file).digest != digest_) {
      throw std::runtime_error("the file changed while it was converted; try again");
    }
  }

  void check_captions_against(Frame frames) {
    for (const auto& [language, cues] : cues_) check_captions(cues, frames, language, warnings_);
  }

  // It may be repeated, for a later description.
  void apply(Lecture& lecture) {
    if (request_.title) lecture.title = *request_.title;
    apply_courses(lecture);
    if (request_.release) apply_release(lecture);
    if (request_.owner) lecture.owner = own_course(lecture, *request_.owner);
    if (request_.downloads) lecture.downloads = *request_.downloads;
    if (recording_) {
      lecture.recording = *recording_;
      lecture.chapters = chapters_;
      lecture.trim = {};
      for (CaptionTrack& track : lecture.captions) track.untrimmed_file.clear();
      std::erase(lecture.sources, digest_);
      lecture.sources.push_back(digest_);
    }
    for (const std::string& name : request_.removed_languages) {
      const std::string language = stored_language(lecture, name);
      if (std::erase_if(lecture.captions, [&](auto& old) { return old.language == language; }) ==
          0) {
        throw std::runtime_error(fmt::format("it has no captions in language {}", language));
      }
    }
    outranked_.clear();
    for (const auto& [language, cues] : cues_) {
      const auto old = std::ranges::find(lecture.captions, language, &CaptionTrack::language);
      if (old != lecture.captions.end() && extracted_.contains(language)) {
        outranked_.insert(language);
        continue;
      }
      const CaptionTrack track{language, write_captions(draft_.path(), to_webvtt(cues))};
      if (old == lecture.captions.end()) {
        lecture.captions.push_back(track);
      } else {
        *old = track;
      }
    }
    if (cues_.empty()) return;
    check_room_for_captions(lecture, storage_, draft_);
    fit_captions_to_trim(lecture, storage_, draft_);
  }

  bool has_language(const std::string& language) const {
    return std::ranges::any_of(cues_, [&](const auto& each) { return each.first == language; });
  }
  // Whether the lecture's own captions stayed in place of one of the file's subtitle tracks.
  bool outranked(const std::string& language) const { return outranked_.contains(language); }
  const Storage::Draft& draft() const { return draft_; }
  Warnings& warnings() { return warnings_; }

 private:
  void apply_release(Lecture& lecture) const {
    if (request_.release_in) {
      lecture.own_listing(own_course(lecture, *request_.release_in)).release = *request_.release;
      return;
    }
    lecture.set_release(*request_.release);
  }

  void apply_courses(Lecture& lecture) const {
    const std::vector<std::string> before = lecture.courses;
    Lecture wanted;
    for (const auto& course : request_.courses.value_or(before)) add_once(wanted.courses, course);
    for (const std::string& course : request_.added_courses) add_once(wanted.courses, course);
    for (const std::string& course : request_.removed_courses) {
      std::erase(wanted.courses, own_course(wanted, course));
    }
    lecture.set_courses(wanted.courses);
    for (const std::string& course : before) add_once(lecture.former_courses, course);
    std::erase_if(lecture.former_courses, [&](auto& course) { return lecture.in_course(course); });
  }

  void read(const CaptionFile& captions) {
    const std::string language = checked_language(captions.language);
    if (has_language(language)) {
      throw std::runtime_error(fmt::format("two caption files have the language {}", language));
    }
    const auto about_it = [&](std::string_view problem) {
      return fmt::format("the captions {:?}: {}", captions.file.string(), problem);
    };
    Warnings warnings;
    try {
      cues_.emplace_back(language, read_captions(captions.file, draft_.path(), warnings));
    } catch (const std::runtime_error& error) {
      rethrow_if_disks(error);
      throw std::runtime_error(about_it(error.what()));
    }
    std::ranges::transform(warnings, std::back_inserter(warnings_), about_it);
  }

  void extract(const std::string& name, const std::string& tag, Frame frames,
               const std::function<Cues()>& read_cues) {
    try {
      const std::string language = checked_language(tag);
      if (has_language(language)) {
        throw std::runtime_error(fmt::format("there are other captions in language {}", language));
      }
      Cues cues = read_cues();
      check_captions(cues, frames, language, warnings_);
      cues_.emplace_back(language, std::move(cues));
      extracted_.insert(language);
    } catch (const std::runtime_error& error) {
      rethrow_if_disks(error);
      warnings_.push_back(fmt::format("{} is left out: {}", name, error.what()));
    }
  }

  const Storage& storage_;
  IngestRequest request_;
  Storage::Draft draft_;
  std::vector<std::pair<std::string, Cues>> cues_;  // By language, in the order given.
  std::set<std::string> extracted_;                 // The languages that no option named.
  std::set<std::string> outranked_;
  std::optional<Recording> recording_;
  std::vector<Chapter> chapters_;
  std::string digest_;
  Warnings warnings_;
};

}  // namespace

Ingested ingest(const Storage& storage, const IngestRequest& request, const Progress& progress,
                const std::function<void(const Lecture&)>& last_check) {
  require_recording(request.file);
  Changes changes(storage, request);
  changes.convert(kKeyInterval, progress);
  Lecture lecture{.id = request.id, .title = title_for(request.file)};
  changes.apply(lecture);
  if (!request.title && !is_utf8(request.file.stem().string())) {
    changes.warnings().push_back(fmt::format(
        "its name is not UTF-8, so the title {:?} lacks letters; `convoy lectures edit` sets "
        "another with --title",
        lecture.title));
  }
  if (last_check) last_check(lecture);
  lecture.id = storage.publish(changes.draft(), lecture);
  if (progress) progress(1);
  return {std::move(lecture), std::move(changes.warnings())};
}

void help_to_ingest(const IngestRequest& request, const std::filesystem::path& scratch) {
  Warnings not_its_business;
  help_with_recording(survey_for(request, scratch, not_its_business),
                      request.key_interval.value_or(kKeyInterval), scratch);
}

Ingested amend(const Storage& storage, LectureId id, const IngestRequest& request,
               const Progress& progress) {
  Lecture old = storage.describe(id);
  require_not_binned(old);
  Changes changes(storage, request);
  if (request.file.empty()) {
    changes.check_captions_against(old.recording.frames);
  } else {
    const bool had_picture = !old.recording.standard().picture_codec.empty();
    changes.convert(had_picture ? old.recording.key_interval : kKeyInterval, progress);
  }
  Lecture lecture = storage.change(id, changes.draft(), [&](Lecture& latest) {
    require_not_binned(latest);
    old = latest;
    changes.apply(latest);
  });
  if (progress && !request.file.empty()) progress(1);
  if (old.trimmed() && !request.file.empty()) {
    changes.warnings().push_back(
        "its trim went with the old recording, and so did any captions that it hid; students get "
        "all of the new one");
  }
  if (!old.chapters.empty() && lecture.chapters.empty()) {
    changes.warnings().push_back("its chapters went with the old recording, and the file has none");
  }
  for (const CaptionTrack& track : lecture.captions) {
    const bool outranked = changes.outranked(track.language);
    if (outranked) {
      changes.warnings().push_back(fmt::format(
          "its captions in language {0} stay, and the file's are left out; with --remove-captions "
          "{0} the file's would take their place",
          track.language));
    }
    if (lecture.recording.frames != old.recording.frames &&
        (outranked || !changes.has_language(track.language))) {
      changes.warnings().push_back(
          fmt::format("the captions in language {} were made for a recording of another length",
                      track.language));
    }
  }
  return {std::move(lecture), std::move(changes.warnings())};
}

}  // namespace convoy::media
