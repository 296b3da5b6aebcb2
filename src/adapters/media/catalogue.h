#pragma once

#include <memory>
#include <set>

#include "adapters/media/description_reader.h"
#include "adapters/media/storage.h"

namespace convoy::media {

// What a node knows of the stored lectures at one moment.
struct Catalogue {
  std::map<LectureId, std::shared_ptr<const Lecture>> lectures;
  // They are there, but their latest descriptions could not be read. An older one might open them.
  std::set<LectureId> unreadable;
  // Why the storage cannot be listed. The lectures are then the last that were seen.
  std::optional<std::string> trouble;
  bool listed = false;  // It has been read at least once, and held a library.

  std::shared_ptr<const Lecture> find(LectureId id) const;
  // Whether a lecture that is not here may exist all the same.
  bool unsure_of(LectureId id) const;
};

// Keeps a catalogue up to date, reading only the descriptions that changed. For one thread.
//
// The mark and listings only note which lectures must be read, and a note stays until a read has
// answered it. A remote storage's reads may lag, so a change is read again at doubling intervals,
// and an answer that is older than one before it counts only if it persists, as after a restore.
class CatalogueScanner {
 public:
  explicit CatalogueScanner(const Storage& storage) : storage_(storage) {}

  // Blocks. Logs what it cannot read, and never throws.
  std::shared_ptr<const Catalogue> scan();

  // Makes the next scan find also what has not moved the mark.
  void distrust_mark() { scans_until_listing_ = 0; }

  // How many descriptions it has read one by one.
  std::size_t reads() const { return reads_; }

 private:
  using Reading = DescriptionReader::Reading;

  struct Entry {
    std::shared_ptr<const Lecture> lecture;  // The newest that was read, if any.
    std::string stamp;                       // That one's.
    std::string listed_stamp;
    bool outdated = false;  // It is known to have changed, and has not been read since.
    // If all that tells of that change is a listed stamp, that stamp.
    std::optional<std::string> only_sign;
    std::optional<std::uint32_t> awaited_edit;  // It closed the lecture, and no read has shown it.

    void outdate(const std::optional<std::string>& listed = std::nullopt);
  };

  void follow(const std::string& mark);
  void list();
  bool all_removed(std::set<LectureId> ids) const;
  void watch(LectureId id);
  void suspect_watched();
  // Whether the storage gave any answer but damage. Throws if it is away, or fails on one that is
  // outdated. The answers that came are kept.
  bool read(const std::set<LectureId>& ids);
  void take(Reading reading);
  bool goes_back(const Reading& reading) const;
  void keep_open_if_restored(const Reading& older);
  void publish(std::optional<std::string> trouble);

  const Storage& storage_;
  DescriptionReader reader_{storage_};
  std::shared_ptr<const Catalogue> latest_ = std::make_shared<const Catalogue>();
  std::map<LectureId, Entry> entries_;
  bool listed_ = false;
  bool touched_ = false;           // The entries may differ from `latest_`.
  std::set<LectureId> suspected_;  // To be read, and to stay as they are until then.
  std::set<LectureId> removed_;
  std::map<LectureId, unsigned> scans_since_change_;
  std::map<LectureId, unsigned> older_answers_;  // In a row.
  std::optional<std::string> mark_;
  int scans_until_listing_ = 0;
  std::size_t reads_ = 0;
};

}  // namespace convoy::media
