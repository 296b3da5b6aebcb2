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
  void follow(const std::string& mark);
  void list();
  bool all_removed(std::set<LectureId> ids) const;
  std::set<LectureId> due_again();
  // One that is only `suspected` of a change stays as it is, if it cannot be read.
  void read(const std::set<LectureId>& changed, std::set<LectureId> suspected, Catalogue catalogue);

  const Storage& storage_;
  DescriptionReader reader_{storage_};
  std::shared_ptr<const Catalogue> latest_ = std::make_shared<const Catalogue>();
  Storage::Stamps stamps_;  // Of the descriptions in hand.
  std::map<LectureId, unsigned> scans_since_change_;
  std::optional<std::string> mark_;
  int scans_until_listing_ = 0;
  std::size_t reads_ = 0;
};

}  // namespace convoy::media
