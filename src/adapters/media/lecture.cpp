#include "adapters/media/lecture.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/crc.hpp>
#include <chrono>
#include <cmath>
#include <ctime>
#include <random>

#include "adapters/media/edition_json.h"

namespace convoy {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordingCut, recording, first, end)

}  // namespace convoy

namespace convoy::media {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoredRendition, prefix, salt, bytes,
                                                peak_bits_per_second, picture_codec, width, height,
                                                largest_frame_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Recording, frames, key_interval, sound, renditions,
                                                poster_file, thumbnails_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CaptionTrack, language, file, untrimmed_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Trim, first, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Listing, release, order, course_title)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Chapter, frame, title)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HollowFile, bytes, checksum, piece_bytes, index, rendition)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Copies, file, cut, texts, parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Lecture, title, courses, release, recording,
                                                captions, chapters, sources, former_courses, edits,
                                                edition, owner, listings, trim, trim_moved_by,
                                                original, downloads, copies, binned, revision,
                                                library, lineage, first_cut)

namespace {

using nlohmann::json;

std::uint32_t checksum(const std::string& text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

// Format 2 began with one course and one source, under other names.
struct ListField {
  const char* first;
  const char* all;
};
constexpr std::array<ListField, 2> kListFields{{{"course", "courses"}, {"origin", "sources"}}};

// Releases 0.5.0 and 0.6.0 stored that rendition apart.
constexpr const char* kSoundAlone = "sound_alone";

json fields_of(const Lecture& lecture) {
  json fields = lecture;
  if (lecture.library == 0) fields.erase("library");
  if (lecture.first_cut == RecordingCut()) fields.erase("first_cut");
  if (lecture.copies.file.empty()) fields.erase("copies");
  if (!lecture.trimmed() || lecture.trim_moved_by == 0) fields.erase("trim_moved_by");
  return fields;
}

Lecture from_format_2(json fields) {
  if (const auto stored = fields.find("recording");
      stored != fields.end() && stored->contains(kSoundAlone)) {
    stored->at("renditions").push_back(stored->at(kSoundAlone));
  }
  for (const auto [first, all] : kListFields) {
    if (!fields.value(first, "").empty()) fields.emplace(all, json::array({fields.at(first)}));
  }
  return fields.get<Lecture>();
}

// Format 1 has one rendition, at most one language, and files with fixed names.
Lecture from_format_1(json fields) {
  fields["prefix"] = "";
  const auto only = fields.get<StoredRendition>();
  Lecture lecture{.title = fields.at("title"),
                  .recording = {.frames = fields.at("frames"),
                                .key_interval = fields.at("key_interval"),
                                .sound = fields.at("sound"),
                                .renditions = {only},
                                .poster_file = only.picture_codec.empty() ? "" : "poster.jpg"}};
  const std::string language = fields.at("captions_language");
  if (!language.empty()) lecture.captions.push_back({language, kFormat1Captions});
  return lecture;
}

bool is_plain_name(const std::string& name) {
  return !name.empty() && name.front() != '.' &&
         boost::all(name, boost::is_alnum() || boost::is_any_of(".-"));
}

// The encoder's buffer in the releases that recorded no largest frame: a second at the rendition's
// ceiling. No picture is larger.
std::uint64_t old_buffer_bytes(const Recording& recording, Rendition rendition) {
  constexpr std::uint64_t kSharp = 320'000;
  constexpr std::uint64_t kStandard = 160'000;
  constexpr std::uint64_t kMiddle = 70'000;
  constexpr std::uint64_t kLowest = 25'000;
  constexpr int kLowestSide = 480;
  const auto side = [](const StoredRendition& one) { return std::max(one.width, one.height); };
  const int own = side(recording.renditions.at(rendition));
  const int standard = side(recording.standard());
  if (rendition == kStandardRendition) return kStandard;
  if (own > standard) return kSharp;
  return own < standard && own <= kLowestSide ? kLowest : kMiddle;
}

// Where the description does not say, the most that it can be.
std::uint32_t largest_frame(const Recording& recording, Rendition rendition) {
  const StoredRendition& stored = recording.renditions.at(rendition);
  if (!stored.unmeasured()) return stored.largest_frame_bytes;
  const std::uint64_t busiest = std::uint64_t{stored.peak_bits_per_second} * kPeakSeconds / 8;
  return std::min({old_buffer_bytes(recording, rendition), busiest, stored.bytes});
}

bool shuts_out(const Lecture& before, const Lecture& after) {
  const auto stays = [&](const std::string& course) {
    return after.in_course(course) &&
           after.listing_in(course).release <= before.listing_in(course).release;
  };
  return after.first_release() > before.first_release() ||
         !std::ranges::all_of(before.courses, stays) || after.cut() != before.cut() ||
         (before.downloads && !after.downloads);
}

}  // namespace

EditionNumber number_after(EditionNumber number) {
  using std::chrono::nanoseconds;
  const nanoseconds clock = std::chrono::system_clock::now().time_since_epoch();
  // The step tells writers apart who race.
  std::random_device random;
  return std::max<EditionNumber>(number, clock.count()) +
         std::uniform_int_distribution<EditionNumber>(kEditsKept, 1 << 24)(random);
}

std::string Lecture::owning_course() const {
  if (in_course(owner)) return owner;
  return courses.empty() ? "" : courses.front();
}

Listing Lecture::listing_in(const std::string& course) const {
  const auto own = listings.find(course);
  return own == listings.end() ? Listing{release, static_cast<double>(id)} : own->second;
}

Listing& Lecture::own_listing(const std::string& course) {
  return listings.try_emplace(course, listing_in(course)).first->second;
}

void Lecture::set_release(std::int64_t time) {
  release = time;
  for (auto& [course, listing] : listings) listing.release = time;
}

void Lecture::set_courses(std::vector<std::string> all) {
  const Lecture before = *this;
  courses = std::move(all);
  std::optional<std::int64_t> of_left;
  for (const std::string& course : before.courses) {
    if (!in_course(course)) of_left = std::max(of_left.value_or(0), listing_in(course).release);
  }
  const std::int64_t inherited = of_left.value_or(listing_in(before.owning_course()).release);
  std::erase_if(listings, [&](const auto& entry) { return !in_course(entry.first); });
  owner = in_course(before.owning_course()) ? before.owning_course() : "";
  if (courses.empty()) release = inherited;
  for (const std::string& course : courses) {
    if (!before.in_course(course) && inherited != release) own_listing(course).release = inherited;
  }
}

std::int64_t Lecture::first_release() const {
  if (courses.empty()) return release;
  std::int64_t first = std::numeric_limits<std::int64_t>::max();
  for (const std::string& course : courses) first = std::min(first, listing_in(course).release);
  return first;
}

bool Lecture::released() const { return std::time(nullptr) >= first_release(); }

std::uint32_t Lecture::cut() const {
  const std::uint32_t salt = recording.standard().salt;
  if (!trimmed() && binned == 0) return salt;
  return checksum(fmt::format("{} {} {} {}", salt, trim.first, trim.end, binned)) | 1U;
}

std::uint32_t Lecture::texts() const {
  std::string all;
  for (const CaptionTrack& track : captions) all += track.language + track.file;
  for (const Chapter& each : chapters) all += fmt::format("\n{} {}", each.frame, each.title);
  return checksum(all);
}

bool Lecture::has_copies() const {
  return downloads && !copies.file.empty() && copies.cut == cut() && copies.texts == texts();
}

bool Lecture::in_course(const std::string& course) const {
  return std::ranges::find(courses, course) != courses.end();
}

void Lecture::begin(EditionNumber generation) {
  follow(Lecture(*this), generation);
  lineage = {edition.number};
}

void Lecture::follow(const Lecture& before, EditionNumber generation) {
  const EditionNumber number =
      number_after(std::max({before.edition.number, edition.number, generation}));
  edition = before.edition;
  edition.merge(
      {.number = number, .closed = shuts_out(before, *this) ? number : 0, .recording = cut()},
      generation);
  const EditionNumber asked = lineage.empty() ? 0 : lineage.front();
  lineage = before.lineage.empty() ? std::vector{before.edition.number} : before.lineage;
  if (asked > lineage.front()) {
    std::erase_if(lineage, [&](EditionNumber closing) { return closing <= asked; });
    lineage.insert(lineage.begin(), asked);
  }
  if (edition.closed == number) lineage.push_back(number);
  if (copies.file == before.copies.file) revision = number;
  first_cut = before.first_cut;
  if (first_cut == RecordingCut() && cut() != before.cut())
    first_cut = {before.recording.standard().salt, before.bounds().first, before.bounds().end};
  edits.push_back(static_cast<std::uint32_t>(number));
  if (edits.size() > kEditsKept) edits.erase(edits.begin());
}

Lecture Lecture::removal(EditionNumber generation) const {
  const EditionNumber number = number_after(std::max(edition.number, generation));
  return {.id = id, .edition = {.number = number, .closed = number, .removed = true}};
}

std::optional<std::size_t> Lecture::edits_since(EditionNumber number) const {
  const auto edit = std::find(edits.rbegin(), edits.rend(), static_cast<std::uint32_t>(number));
  if (number == 0 || edit == edits.rend()) return std::nullopt;
  return edit - edits.rbegin();
}

bool Lecture::lacks(EditionNumber closing) const {
  if (lineage.empty()) return precedes(closing);
  return closing > lineage.front() && std::ranges::find(lineage, closing) == lineage.end();
}

bool Lecture::lacks_a_closing_in(const Editions& known) const {
  return std::ranges::any_of(known.closings_of(id),
                             [this](EditionNumber closing) { return lacks(closing); });
}

LectureInfo Lecture::info(Rendition rendition) const {
  const double share = std::ceil(recording.renditions.at(rendition).peak_bits_per_second * 1000.0 /
                                 kSlotBitsPerSecond);
  std::vector<std::string> closed;
  std::ranges::copy_if(courses, std::back_inserter(closed), [&](const std::string& course) {
    return std::time(nullptr) < listing_in(course).release;
  });
  return {.frames = bounds().end,
          .key_interval = recording.key_interval,
          .millislots = static_cast<std::uint32_t>(std::max(share, 1.0)),
          .largest_frame_bytes = largest_frame(recording, rendition),
          .renditions = static_cast<Rendition>(recording.renditions.size()),
          .released = released(),
          .recording = cut(),
          .courses = courses,
          .closed_courses = std::move(closed),
          .first = trim.first,
          .untrimmed_recording = recording.standard().salt,
          .owner = owning_course(),
          .first_cut = first_cut};
}

std::set<std::string> Lecture::files() const {
  std::set<std::string> names;
  for (const StoredRendition& rendition : recording.renditions) {
    names.insert({rendition.frames_file(), rendition.index_file()});
  }
  for (const std::string& file : {recording.poster_file, recording.thumbnails_file, copies.file}) {
    if (!file.empty()) names.insert(file);
  }
  for (const CaptionTrack& track : captions) {
    names.insert(track.file);
    if (!track.untrimmed_file.empty()) names.insert(track.untrimmed_file);
  }
  return names;
}

std::string encode(const Lecture& lecture) {
  const json fields = fields_of(lecture);
  const json file{
      {"format", kFormatVersion}, {"lecture", fields}, {"checksum", checksum(fields.dump())}};
  return file.dump(2) + '\n';
}

Lecture decode_lecture(LectureId id, std::string_view text) {
  const auto file = json::parse(text);
  const json& format = file.at("format");
  if (format != 1 && format != 2 && format != kFormatVersion) {
    throw std::runtime_error(fmt::format("it has format {}, and this program reads up to format {}",
                                         format.dump(), kFormatVersion));
  }
  const json& fields = file.at("lecture");
  if (file.at("checksum") != checksum(fields.dump())) {
    throw std::runtime_error("its description does not match its checksum");
  }
  Lecture lecture = format == 1 ? from_format_1(fields) : from_format_2(fields);
  if (lecture.edition.removed) return {.id = id, .edition = lecture.edition};
  const Recording& recording = lecture.recording;
  if (recording.frames == 0 || recording.key_interval == 0 || recording.renditions.empty()) {
    throw std::runtime_error("it is empty");
  }
  const Trim bounds = lecture.bounds();
  if (bounds.first >= bounds.end || bounds.end > recording.frames ||
      bounds.first % recording.key_interval != 0) {
    throw std::runtime_error("its trim does not fit its recording");
  }
  if (recording.renditions.size() > kMaxRenditions ||
      !std::ranges::all_of(lecture.files(), is_plain_name) ||
      !std::ranges::all_of(lecture.sources, is_plain_name)) {
    throw std::runtime_error("its description names files that cannot be its own");
  }
  lecture.id = id;
  return lecture;
}

}  // namespace convoy::media
