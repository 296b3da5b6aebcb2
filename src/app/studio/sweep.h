#pragma once

#include "adapters/uploads/deletions.h"
#include "adapters/uploads/waits.h"

namespace convoy::studio {

// Deletes lectures that a teacher removed a week ago, uploads that were discarded or left
// unfinished for a week, and the records of old lectures' uploads. An original that is whole goes
// only on a teacher's word, and never while it has a lecture.
//
// Any number of studios may sweep at once, and the next sweep finishes one that broke off.
class Sweep {
 public:
  Sweep(const media::Storage& storage, const uploads::Objects& objects,
        const uploads::Uploads& uploads, const uploads::Look& look,
        std::function<uploads::Clocks()> clocks = uploads::Clocks::read);

  // Blocks. It throws if the library cannot be listed, and logs a failure to delete one thing.
  void run();

 private:
  // What to do about each thing, once it has stayed as it is for a week.
  using Plans = std::map<std::string, std::function<void()>>;

  void plan_lectures(const media::Catalogue& catalogue, Plans& plans) const;
  void plan_uploads(Plans& plans);
  void delete_lecture(const media::Lecture& listed) const;
  void delete_needless_pieces() const;
  void expire(const uploads::Upload& listed) const;

  const media::Storage& storage_;
  const uploads::Uploads& uploads_;
  const uploads::Look look_;
  const uploads::Deletions deletions_;
  uploads::Waits waits_;
  std::set<std::string> emptied_;    // Discarded uploads whose parts this has deleted,
  std::set<std::string> withdrawn_;  // and those that it has withdrawn.
};

}  // namespace convoy::studio
