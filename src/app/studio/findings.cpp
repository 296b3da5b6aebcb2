#include "app/studio/findings.h"

#include "app/studio/disk_room.h"

namespace convoy::studio {

std::string kind_of(const std::string& message) {
  static constexpr std::pair<const char*, const char*> kKinds[]{
      // NOLINT(modernize-avoid-c-arrays)
      {kNoRoom, "no_room"},
      {kOutOfTime, "too_long"},
      {"lasts more than 24 hours", "too_long"},
      {"not a whole video or sound file", "not_a_recording"},
      {"neither picture nor sound", "not_a_recording"},
      {"it is empty", "not_a_recording"},
      {"it is cut short", "cut_short"},
      {"several recordings end to end", "several_takes"},
      {"cannot decode most", "undecodable"},
      {"export it anew", "export_again"},
      {"subtitle track", "captions"},
      {"cues in language", "captions"},
      {"chapter", "chapters"},
      {"cannot be decoded", "damaged"},
      {"damaged or breaks off", "damaged"},
      {"of the file is not read", "damaged"},
      {"its clock", "damaged"},
      {"pictures share a time", "damaged"},
      {"nothing was recorded", "gaps"},
      {"it has no sound", "gaps"},
      {"its sound is all zeros", "gaps"},
      {"silent throughout", "quiet"},
      {"quiet throughout", "quiet"},
      {"its sound track is empty", "quiet"},
      {"its picture track", "no_picture"},
      {"above full scale", "loud"},
      {"on one channel alone", "one_channel"},
      {"it is shrunk", "shrunk"},
      {"is left out", "track_left_out"}};
  for (const auto& [words, kind] : kKinds) {
    if (message.find(words) != std::string::npos) return kind;
  }
  return "other";
}

nlohmann::json findings(const std::vector<std::string>& messages) {
  auto all = nlohmann::json::array();
  for (const std::string& message : messages)
    all.push_back({{"code", kind_of(message)}, {"detail", message}});
  return all;
}

}  // namespace convoy::studio
