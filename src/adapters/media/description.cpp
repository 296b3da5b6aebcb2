#include "adapters/media/description.h"

#include <absl/time/time.h>

#include "adapters/media/sound_rendition.h"
#include "adapters/media/thumbnails.h"

namespace convoy::media {
namespace {

using nlohmann::json;

json picture_of(const StoredRendition& rendition) {
  return {
      {"codec", rendition.picture_codec}, {"width", rendition.width}, {"height", rendition.height}};
}

json rates_of(const Recording& recording, std::size_t id) {
  const StoredRendition& rendition = recording.renditions.at(id);
  return {{"id", id},
          {"mean_kbit_s", rendition.bytes * 8 * kFramesPerSecond / recording.frames / 1000},
          {"peak_kbit_s", rendition.peak_bits_per_second / 1000}};
}

json renditions_of(const Recording& recording) {
  std::vector<json> all;
  for (const StoredRendition& rendition : recording.renditions) {
    if (rendition.picture_codec.empty()) break;
    all.push_back(rates_of(recording, all.size()));
    all.back().update(picture_of(rendition));
  }
  std::ranges::stable_sort(all, {}, [](const json& entry) {
    return std::pair<int, int>(entry.at("width"), entry.at("peak_kbit_s"));
  });
  return all;
}

// One in which a trim falls begins there.
json chapters_of(const Lecture& lecture) {
  const Trim bounds = lecture.bounds();
  json chapters = json::array();
  for (const Chapter& chapter : lecture.chapters) {
    if (chapter.frame >= bounds.end) break;
    if (chapter.frame <= bounds.first) chapters.clear();
    chapters.push_back(
        {{"frame", std::max(chapter.frame, bounds.first)}, {"title", chapter.title}});
  }
  return chapters;
}

std::optional<std::string> course_of(const Lecture& lecture,
                                     const std::vector<std::string>& viewers_courses) {
  std::vector<std::string> own = lecture.courses;
  std::erase_if(own,
                [&](auto& course) { return std::ranges::count(viewers_courses, course) == 0; });
  if (own.empty()) return std::nullopt;
  return std::ranges::min(own, {},
                          [&](auto& course) { return lecture.listing_in(course).release; });
}

}  // namespace

std::int64_t release_for(const Lecture& lecture, const std::vector<std::string>& viewers_courses) {
  const auto course = course_of(lecture, viewers_courses);
  return course ? lecture.listing_in(*course).release : lecture.first_release();
}

json describe(const Lecture& lecture, const std::vector<std::string>& viewers_courses) {
  const auto or_null = [](const std::string& text) { return text.empty() ? json() : json(text); };
  const std::string course = course_of(lecture, viewers_courses)
                                 .value_or(lecture.courses.empty() ? "" : lecture.courses.front());
  const Listing listing = lecture.listing_in(course);
  const std::int64_t release = release_for(lecture, viewers_courses);
  const Trim bounds = lecture.bounds();
  const Recording& recording = lecture.recording;
  const bool synthetic = lecture.id < kFirstIngestedLecture;
  const bool has_picture = !synthetic && !recording.standard().picture_codec.empty();
  const json sound{{"codec", "opus"}, {"sample_rate", 48'000}, {"channels", 2}};
  const auto sound_alone = sound_rendition(recording);
  json tracks = json::array();
  for (const CaptionTrack& track : lecture.captions)
    tracks.push_back({{"language", track.language}});
  return {{"id", lecture.id},
          {"title", lecture.title},
          {"course", or_null(course)},
          {"course_title", or_null(listing.course_title)},
          {"order", listing.order},
          {"owner", or_null(lecture.owning_course())},
          {"courses", lecture.courses},
          {"release", release == 0 ? json() : json(time_text(release))},
          {"recording", synthetic ? 0 : lecture.cut()},
          {"untrimmed_recording", synthetic ? 0 : recording.standard().salt},
          {"frames", bounds.end},
          {"trim", lecture.trimmed() ? json{{"first", bounds.first}, {"end", bounds.end}} : json()},
          {"downloads", lecture.downloads},
          {"download_bytes",
           lecture.has_copies() ? json(lecture.copies.parts.at(kMp4Copy).bytes) : json()},
          {"key_interval", recording.key_interval},
          {"synthetic", synthetic},
          {"picture", has_picture ? picture_of(recording.standard()) : json()},
          {"renditions", has_picture ? renditions_of(recording) : json::array()},
          {"sound", recording.sound ? sound : json()},
          {"sound_rendition", sound_alone ? rates_of(recording, *sound_alone) : json()},
          {"thumbnail_interval",
           recording.thumbnails_file.empty() ? json() : json(thumbnail_interval(recording))},
          {"captions", tracks.empty() ? json() : tracks.front()},
          {"caption_tracks", tracks},
          {"chapters", chapters_of(lecture)}};
}

std::string time_text(std::int64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_seconds),
                          absl::UTCTimeZone());
}

}  // namespace convoy::media
