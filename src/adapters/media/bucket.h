#pragma once

#include "adapters/media/change_log.h"
#include "adapters/media/media_folder.h"
#include "adapters/s3/client.h"

namespace convoy::media {

// Lectures in an S3-compatible store, as docs/library.md lays it out. A lecture exists once its
// description does. A change fails only if that was not written, or says that it cannot tell.
class Bucket : public Storage {
 public:
  Bucket(const s3::Settings& settings, std::filesystem::path local_folder);

  std::string name() const override { return reader_.url(); }
  bool remote() const override { return true; }
  std::string change_mark() const override;
  std::optional<std::set<LectureId>> changed_between(const std::string& earlier,
                                                     const std::string& later) const override;
  Stamps stamps() const override;
  Summary summary() const override;
  void summarise() const override;
  Removed removed() const override;
  Lecture describe(LectureId id) const override;
  std::string read(LectureId id, const std::string& file) const override;
  std::string read(LectureId id, const std::string& file, std::uint64_t offset,
                   std::size_t size) const override;
  LectureId claim_id() const override;
  LectureId publish(const Draft& draft, const Lecture& lecture) const override;
  Lecture change(LectureId id, const Draft& draft, const Edit& edit) const override;
  void remove(LectureId id) const override;

  // Copies the folder's lectures under their ids, and tells of each. Those that are here already,
  // or were removed from here, are left. Throws if an id names another lecture here.
  void copy_from(const MediaFolder& folder,
                 const std::function<void(const Lecture&)>& copied) const;

 private:
  // False if the id has a description already, or its lecture was removed.
  bool create(const std::filesystem::path& files, const Lecture& lecture) const;
  // Runs `write`, which changes the lecture's description, so that nodes learn of it.
  void announce(LectureId id, const std::function<void()>& write) const;
  ChangeLog change_log(const std::function<void(ChangeLog&)>& change) const;
  // Runs `write`, which adds to `files` each file that it may leave with no use, and then deletes
  // those that the lecture's description does not name.
  void tidy_after(LectureId id,
                  const std::function<void(std::set<std::string>& files)>& write) const;
  std::string claim_of(LectureId id) const;

  // A viewer cannot wait for a store to recover, but a finished conversion is worth it.
  s3::Client reader_;
  s3::Client writer_;
};

}  // namespace convoy::media
