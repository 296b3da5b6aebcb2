#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "adapters/media/copies.h"
#include "base/core/editions.h"
#include "base/core/library.h"

namespace convoy::media {

inline constexpr LectureId kFirstIngestedLecture = 100'000;
inline constexpr int kFormatVersion = 3;
inline constexpr const char* kFormat1Captions = "captions.vtt";
inline constexpr double kSlotBitsPerSecond = 1'500'000;
inline constexpr std::size_t kMaxRenditions = 8;
inline constexpr std::size_t kPeakSeconds = 10;
inline constexpr std::size_t kEditsKept = 16;
// The release of a lecture that waits for its teacher: the last second of the year 9999.
inline constexpr std::int64_t kUnscheduled = 253'402'300'799;

struct StoredRendition {
  std::string prefix;  // Of its two files' names.
  // Goes into every checksum, so that another rendition's files never pass for this one's.
  std::uint32_t salt = 0;
  std::uint64_t bytes = 0;
  std::uint32_t peak_bits_per_second = 0;  // Over its busiest 10 s.
  std::string picture_codec;               // As WebCodecs names it. Empty if there is no picture.
  int width = 0;
  int height = 0;
  std::uint32_t largest_frame_bytes = 0;  // 0 in a description that does not say.

  bool unmeasured() const { return largest_frame_bytes == 0 && !picture_codec.empty(); }
  std::string frames_file() const { return prefix + "frames"; }
  std::string index_file() const { return prefix + "index"; }
};

// The part of a lecture that ingest makes from one file, and that replacing it changes.
struct Recording {
  Frame frames = 0;
  Frame key_interval = 1;
  bool sound = false;
  std::vector<StoredRendition> renditions;  // By their numbers.
  std::string poster_file;                  // Empty if there is no picture.
  std::string thumbnails_file;              // The pictures over the bar. It may be empty.

  const StoredRendition& standard() const { return renditions.at(kStandardRendition); }
  bool same_as(const Recording& other) const { return standard().salt == other.standard().salt; }
};

struct CaptionTrack {
  std::string language;        // A BCP 47 tag.
  std::string file;            // What students get: only the cues that a trim leaves.
  std::string untrimmed_file;  // Empty if `file` has every cue.
};

struct Chapter {
  Frame frame = 0;    // Its first. It lasts until the next.
  std::string title;  // It may be empty.

  bool operator==(const Chapter&) const = default;
};

// The frames that students may have. The others stay stored, under the same numbers.
struct Trim {
  Frame first = 0;  // A key frame, so that no lead-in begins before it.
  Frame end = 0;    // One past the last.

  bool operator==(const Trim&) const = default;
};

// What one of a lecture's courses has decided about it.
struct Listing {
  std::int64_t release = 0;
  double order = 0;  // The lowest comes first.
  std::string course_title;

  bool operator==(const Listing&) const = default;
};

// A lecture's description (docs/library.md). The files that it names never change.
struct Lecture {
  LectureId id = 0;  // 0 until it is published.
  std::string title;
  std::vector<std::string> courses;
  std::int64_t release = 0;  // In seconds since 1970. For the courses that have no listing.
  Recording recording;
  std::vector<CaptionTrack> captions;
  std::vector<Chapter> chapters;  // In order.
  // So that no list undoes a change: the digest of each file that it has been made from, the
  // present one last, and the courses that it was taken out of.
  std::vector<std::string> sources;
  std::vector<std::string> former_courses;
  // The low bits of its latest numbers, by which a writer can tell that its edit was stored.
  std::vector<std::uint32_t> edits;
  Edition edition;  // Release 0.4.0 and those before it write none.
  // An edition that it descends from, and then each of its closings since, in any generation. Empty
  // if a release up to 0.6.0 wrote it.
  std::vector<EditionNumber> lineage;
  // The number of its latest edition that somebody decided on, as nobody does on new copies.
  EditionNumber revision = 0;
  // Of the folder that it was published in, for a copy that lacks `identity`. 0 if that has none.
  LibraryId library = 0;

  std::string owner;                        // Read it through owning_course().
  std::map<std::string, Listing> listings;  // By course. Read them through listing_in().
  Trim trim;                                // Empty for none. Read it through bounds().
  Frame trim_moved_by = 0;                  // From the start that was asked for, to a key frame.
  std::string original;  // The upload that it came from, which the library keeps.
  // Before its first trim or replacement since 0.8.0, and otherwise empty. Places of releases that
  // kept no play count as watched by this.
  RecordingCut first_cut;
  bool downloads = false;
  std::int64_t binned = 0;  // When a teacher removed it, who can still undo that.
  Copies copies;

  // The one whose teachers may change it: `owner` while that is one of its courses, else the first.
  std::string owning_course() const;
  // A course that has decided nothing has `release`, and its lectures in the order of their ids.
  Listing listing_in(const std::string& course) const;
  // The same, to be changed.
  Listing& own_listing(const std::string& course);
  // In all its courses.
  void set_release(std::int64_t time);
  // Each course that is new to it gets the latest release of those that it leaves, or if it leaves
  // none, its owner's. So no change of courses opens what a teacher has hidden.
  void set_courses(std::vector<std::string> all);
  // The earliest in any of its courses.
  std::int64_t first_release() const;
  // In some course. Reads the wall clock.
  bool released() const;
  bool trimmed() const { return trim != Trim(); }
  Trim bounds() const { return trimmed() ? trim : Trim{0, recording.frames}; }
  // Names the frames that may be played, as LectureInfo::recording. So a trim stops the lecture's
  // streams, and makes players look again, just as a replacement does.
  std::uint32_t cut() const;
  // Names its captions and chapters.
  std::uint32_t texts() const;
  // Students may download it now.
  bool has_copies() const;
  bool in_course(const std::string& course) const;
  // Numbers it as a lecture's first description, in a library of that generation.
  void begin(EditionNumber generation);
  // Numbers it as the description that replaces `before`, in a library of that generation. An edit
  // may have raised its number, and the new one is above that too. It may also have begun its
  // lineage anew, at a later edition.
  void follow(const Lecture& before, EditionNumber generation);
  // What replaces it when it is removed.
  Lecture removal(EditionNumber generation) const;
  // How many edits came after the one with that number. Nothing if `edits` does not show that one.
  std::optional<std::size_t> edits_since(EditionNumber number) const;
  // Whether it is from before the edition with that number.
  bool precedes(EditionNumber number) const { return edition.number < number; }
  // Whether it has not been through that closing: it is older, or an edit of an older one. False
  // for 0.
  bool lacks(EditionNumber closing) const;
  // The same for any of its closings that are known. Its removal does not count.
  bool lacks_a_closing_in(const Editions& known) const;
  // That, or it is known to have been removed since.
  bool reopens(const Editions& known) const {
    return lacks_a_closing_in(known) || lacks(known.removal_of(id));
  }
  LectureInfo info(Rendition rendition = kStandardRendition) const;
  std::set<std::string> files() const;
};

// No order rests on the clock, but this is not below it. So a library that was restored, or whose
// description is damaged, gives out no number twice.
EditionNumber number_after(EditionNumber number);

std::string encode(const Lecture& lecture);
// Reads formats 1 to 3. Throws if the text is damaged or of another format.
Lecture decode_lecture(LectureId id, std::string_view text);

}  // namespace convoy::media
