#pragma once

#include "adapters/media/catalogue.h"
#include "adapters/uploads/uploads.h"

namespace convoy::uploads {

// Gives the library's lectures as they are when it is called.
using Look = std::function<std::shared_ptr<const media::Catalogue>()>;

// The lecture that was made of that upload, also if a teacher has removed it. Otherwise 0.
LectureId lecture_of(const std::string& upload, const media::Catalogue& catalogue);

// For a lecture that a read did not find.
bool was_removed(const media::Storage& storage, LectureId id);

// Also if it has been removed since.
bool was_published(const media::Storage& storage, LectureId id);

// Sees to it that a discarded upload becomes no lecture, under the id that it has or after a
// restore. It may be repeated. False if the cluster has yet to be told.
bool withdraw(const media::Storage& storage, const Upload& upload);

// How commands and studios delete lectures and originals. The deletion of a teacher's lecture is
// recorded first, so that any of them can finish it. Every method blocks, and throws on failure.
class Deletions {
 public:
  Deletions(const media::Storage& storage, const Objects& objects, Look look)
      : storage_(storage), objects_(objects), look_(std::move(look)) {}

  // Removes the lecture.
  Edition begin(LectureId id) const;
  // Deletes what is left of it, and then the record. False if that must wait.
  bool finish(LectureId id) const;
  std::vector<LectureId> unfinished() const;
  // For one whose lecture was never removed, or was put back.
  void abandon(LectureId id) const;

  // Deletes it, unless a lecture was made of it. False, and no change, if that is not known,
  // as when reads still show the lecture that is `gone`.
  bool release_original(const std::string& upload, LectureId gone = 0) const;

 private:
  // Empty if it needs none, and nothing if the read has lagged.
  std::optional<std::string> record_for(LectureId id) const;
  bool is_gone(LectureId id) const;

  const media::Storage& storage_;
  const Objects& objects_;
  const Look look_;
  const Uploads uploads_{objects_};
};

}  // namespace convoy::uploads
