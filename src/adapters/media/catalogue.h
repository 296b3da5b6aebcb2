#pragma once

#include <memory>
#include <set>

#include "adapters/media/description_reader.h"
#include "adapters/media/storage.h"

namespace convoy::media {

// What a node knows of the stored lectures at one moment.
struct Catalogue {
  std::map<LectureId, std::shared_ptr<const Lecture>> lectures;
  // Removed by a teacher, who can still undo that. To viewers they do not exist.
  std::map<LectureId, std::shared_ptr<const Lecture>> binned;
  // They are there, but their latest descriptions could not be read. An older one might open them.
  std::set<LectureId> unreadable;
  // The storage gives an older description of them than is known to exist, or none.
  std::set<LectureId> behind;
  std::shared_ptr<const Editions> editions = std::make_shared<const Editions>();
  // Why the storage cannot be listed. The lectures are then the last that were seen.
  std::optional<std::string> trouble;
  bool listed = false;  // It has been read at least once, and held a library.

  std::shared_ptr<const Lecture> find(LectureId id) const;
  // Whether a lecture that is not here may exist all the same.
  bool unsure_of(LectureId id) const;
  // What is wrong with single lectures, or nothing.
  std::optional<std::string> complaint() const;
};

// Keeps a catalogue up to date, reading only the descriptions that changed. For one thread.
//
// The mark and listings only note which lectures must be read, and a note stays until a read has
// answered it. A read may give any old description, so their editions decide: the scanner takes
// none below one that it has had, and serves none that lacks a closing that it knows of.
class CatalogueScanner {
 public:
  // A node that does not decide who may watch has no need to heed closings. It still serves no
  // recording that it knows to be replaced.
  explicit CatalogueScanner(const Storage& storage, bool heed_closings = true)
      : storage_(storage), heed_closings_(heed_closings) {}

  // Blocks. Logs what it cannot read, and never throws.
  std::shared_ptr<const Catalogue> scan();

  // What the cluster knows. It counts from the next scan.
  void learn(const Editions& editions);

  // Makes the next scan find also what has not moved the mark.
  void distrust_mark() { scans_until_listing_ = 0; }

  // How many descriptions it has read one by one.
  std::size_t reads() const { return reads_; }

 private:
  using Reading = DescriptionReader::Reading;

  struct Entry {
    std::shared_ptr<const Lecture> lecture;  // The newest that was read, if any.
    EditionNumber place = 0;                 // That one's, in the order. It outlives the lecture.
    Edition newest;                          // That is known to exist.
    std::string stamp;                       // Of what the last read gave.
    std::string listed_stamp;
    bool outdated = false;  // It may have changed in any way, and has not been read since.
    bool behind = false;    // The last read gave less than is known.
    bool unlisted = false;  // The last listing lacked it, and no read has found it since.
    bool removed = false;

    bool lacks_newest() const { return !removed && (!lecture || place < newest.number); }
    // Requires a lecture.
    bool replaced() const { return place < newest.number && newest.rules_out(lecture->cut()); }
    bool operator==(const Entry&) const = default;
  };

  void keep_to(LibraryId library);
  // Throws ForeignLibrary.
  void check_identity(const std::string& mark);
  // Of a folder that has files of lectures, but no identity. 0 while it has no description.
  LibraryId identity_by_descriptions(const std::string& mark);
  void begin_generation(EditionNumber generation);
  void follow(const std::string& mark);
  void list_if_due(const std::string& mark, bool changes_known);
  void list(const std::string& mark);
  std::set<LectureId> find_outdated(std::size_t probes);
  bool all_removed(std::set<LectureId> ids) const;
  void suspect_those_behind();
  // Whether the storage gave any answer but damage. Throws if it is away, or fails on one that is
  // outdated. The answers that came are kept.
  bool read(const std::set<LectureId>& ids);
  void take(Reading reading);
  void take_description(Entry& entry, std::shared_ptr<const Lecture> lecture,
                        const std::string& stamp);
  void take_absence(Entry& entry, std::optional<EditionNumber> removal) const;
  // True if that is news.
  bool note(Entry& entry, const Edition& edition) const;
  void publish(std::optional<std::string> trouble);

  const Storage& storage_;
  const bool heed_closings_;
  DescriptionReader reader_{storage_};
  std::shared_ptr<const Catalogue> latest_ = std::make_shared<const Catalogue>();
  std::map<LectureId, Entry> entries_;
  Editions known_;  // Only its generation, closings and removals are kept.
  bool listed_ = false;
  bool touched_ = false;   // The entries may differ from `latest_`.
  bool settled_ = false;   // No entry was outdated, and none has changed since.
  LibraryId library_ = 0;  // Whose lectures the entries are.
  bool told_ = false;      // The cluster has named that library, so no other is read.
  LectureId highest_lecture_ = 0;
  std::pair<std::string, LibraryId> described_;  // What descriptions named, at that mark.
  std::set<LectureId> suspected_;                // To be read, and to stay as they are until then.
  EditionNumber generation_ = 0;
  LectureId last_reread_ = 0;
  std::optional<std::string> mark_;
  int scans_until_listing_ = 0;
  std::size_t reads_ = 0;
};

}  // namespace convoy::media
