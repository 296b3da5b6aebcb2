#include "adapters/media/description.h"

#include <absl/time/time.h>

namespace convoy::media {
namespace {

using nlohmann::json;

json picture_of(const StoredRendition& rendition) {
  return {
      {"codec", rendition.picture_codec}, {"width", rendition.width}, {"height", rendition.height}};
}

json renditions_of(const Recording& recording) {
  std::vector<json> all;
  for (const StoredRendition& rendition : recording.renditions) {
    json entry = picture_of(rendition);
    entry["id"] = all.size();
    entry["mean_kbit_s"] = rendition.bytes * 8 * kFramesPerSecond / recording.frames / 1000;
    entry["peak_kbit_s"] = rendition.peak_bits_per_second / 1000;
    all.push_back(std::move(entry));
  }
  std::ranges::stable_sort(all, {}, [](const json& entry) {
    return std::pair<int, int>(entry.at("width"), entry.at("peak_kbit_s"));
  });
  return all;
}

}  // namespace

json describe(const Lecture& lecture) {
  const Recording& recording = lecture.recording;
  const bool synthetic = lecture.id < kFirstIngestedLecture;
  const bool has_picture = !synthetic && !recording.standard().picture_codec.empty();
  const json sound{{"codec", "opus"}, {"sample_rate", 48'000}, {"channels", 2}};
  json tracks = json::array();
  for (const CaptionTrack& track : lecture.captions)
    tracks.push_back({{"language", track.language}});
  json chapters = json::array();
  for (const Chapter& chapter : lecture.chapters) {
    chapters.push_back({{"frame", chapter.frame}, {"title", chapter.title}});
  }
  return {{"id", lecture.id},
          {"title", lecture.title},
          {"course", lecture.courses.empty() ? json() : json(lecture.courses.front())},
          {"courses", lecture.courses},
          {"release", lecture.release == 0 ? json() : json(time_text(lecture.release))},
          {"recording", synthetic ? 0 : recording.standard().salt},
          {"frames", recording.frames},
          {"key_interval", recording.key_interval},
          {"synthetic", synthetic},
          {"picture", has_picture ? picture_of(recording.standard()) : json()},
          {"renditions", has_picture ? renditions_of(recording) : json::array()},
          {"sound", recording.sound ? sound : json()},
          {"captions", tracks.empty() ? json() : tracks.front()},
          {"caption_tracks", tracks},
          {"chapters", chapters}};
}

std::string time_text(std::int64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_seconds),
                          absl::UTCTimeZone());
}

}  // namespace convoy::media
