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
  };

  explicit DescriptionReader(const Storage& storage);
  // Waits for reads that hang.
  ~DescriptionReader();

  // Blocks. Throws s3::Unavailable if the store is away.
  std::vector<Reading> read(const std::set<LectureId>& ids, const Storage::Stamps& stamps);

 private:
  class Batch;

  const Storage& storage_;
  std::list<Batch> batches_;  // The last one, and those that hang.
};

}  // namespace convoy::media
