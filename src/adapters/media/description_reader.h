#pragma once

#include <list>
#include <memory>
#include <set>

#include "adapters/media/storage.h"

namespace convoy::media {

// Reads many descriptions at once. One whose file hangs costs only its own lecture: it keeps a
// thread, and is not tried again until that returns or the file is another.
class DescriptionReader {
 public:
  struct Reading {
    LectureId id = 0;
    std::shared_ptr<const Lecture> lecture;
    std::optional<std::string> problem;  // With neither, there is no such lecture.
    std::optional<std::string> stamp;
    std::optional<EditionNumber> removal;  // As Storage::removal_of gives it.
  };

  struct Answers {
    std::vector<Reading> readings;
    std::optional<std::string> outage;  // Why the storage did not give the rest.
  };

  explicit DescriptionReader(const Storage& storage);
  // Waits for reads that hang.
  ~DescriptionReader();

  // Those with these ids, and as far as is known these stamps. Blocks. Throws if too many hang.
  Answers read(Storage::Stamps wanted);

 private:
  class Batch;

  const Storage& storage_;
  std::list<Batch> batches_;  // The last one, and those that hang.
};

}  // namespace convoy::media
