#pragma once

#include <mutex>

#include "adapters/media/change_log.h"
#include "adapters/media/media_folder.h"
#include "adapters/s3/client.h"

namespace convoy::media {

// Lectures in an S3-compatible store, as docs/library.md lays it out. A lecture exists once its
// description does. A change fails only if that was not written, or says that it cannot tell.
class Bucket : public Storage {
 public:
  Bucket(const s3::Settings& settings, std::filesystem::path local_folder, User user);

  std::string name() const override { return reader_.url(); }
  bool remote() const override { return true; }
  std::string change_mark() const override;
  LibraryId identity(const std::string& mark) const override;
  Changes changed_between(const std::optional<std::string>& earlier,
                          const std::string& later) const override;
  Stamps stamps() const override;
  Stamps stamps_in_steps(const std::string& mark) const override;
  Summary summary() const override;
  void summarise() const override;
  Removed removed() const override;
  std::optional<EditionNumber> removal_of(LectureId id) const override;
  Lecture describe(LectureId id) const override;
  std::pair<Lecture, std::optional<std::string>> describe_with_stamp(LectureId id) const override;
  bool confirm_read(LectureId id, const std::optional<std::string>& stamp) const override;
  std::string read(LectureId id, const std::string& file) const override;
  std::string read(LectureId id, const std::string& file, std::uint64_t offset,
                   std::size_t size) const override;
  void write_identity(LibraryId identity) const override;
  LectureId claim_id() const override;
  LectureId publish(const Draft& draft, const Lecture& lecture) const override;
  Lecture change(LectureId id, const Draft& draft, const Edit& edit) const override;
  Edition remove(LectureId id) const override;
  void retire(LectureId id) const override;

  // Names each lecture that a copy went past.
  class LeftOut : public std::runtime_error {
    using std::runtime_error::runtime_error;
  };
  // Copies the folder's lectures under their ids, or their edits since an earlier copy, and tells
  // of each. Those that were changed or removed here stay so. Throws LeftOut at the end.
  void copy_from(const MediaFolder& folder,
                 const std::function<void(const Lecture&)>& copied) const;

 private:
  // Gives the description to be written, in the library's generation.
  using Describe = std::function<Lecture(EditionNumber generation)>;

  void write_generation(EditionNumber generation, LectureId taken) const override;
  void name_if_new(LibraryId identity) const;
  // 0 if it is damaged.
  std::optional<LibraryId> stored_identity() const;
  void upload_files(const std::filesystem::path& files, const Lecture& lecture) const;
  // Others may be copying that lecture too. False if the id has a description already, or its
  // lecture was removed.
  bool copy(const std::filesystem::path& files, const Lecture& lecture) const;
  // One lecture's part of copy_from. False if its id is another lecture's.
  bool carry_over(const MediaFolder& folder, LectureId id, bool present,
                  const std::function<void(const Lecture&)>& copied) const;
  // For one that was copied before, and is now `stored`. False if the folder has nothing newer.
  bool catch_up(const MediaFolder& folder, const Lecture& lecture, const Lecture& stored,
                const std::optional<std::string>& tag) const;
  // Whether the folder's `lecture` is later than `stored`, and would undo nothing that was done
  // here.
  bool supersedes(const Lecture& lecture, const Lecture& stored) const;
  // Whether the id is, or was, this lecture's. It takes an id that is free.
  bool claim_for_copy(const Lecture& lecture) const;
  // Throws Damaged if the store answers, but cannot give this object.
  std::optional<s3::Object> get(const s3::Client& client, const std::string& key) const;
  // Whether a patient read has found it damaged, and it is still the same object.
  bool was_waited_for_in_vain(const std::string& key) const;
  s3::Object description(const s3::Client& client, LectureId id) const;
  // The same, for an edit. Throws if it stays older than the cluster knows.
  s3::Object current_description(LectureId id, const Editions& known) const;
  // Every conditional write. Throws if the store does not honour conditions.
  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const;
  void check_conditions() const;
  // The one write that decides a change: over the description with that tag, or where there is
  // none. False if another is there.
  bool commit(LectureId id, const std::optional<std::string>& tag, const Describe& next) const;
  // Only warns if it fails, as nodes go on reading a description whose write is not counted.
  void count_write(std::uint32_t token, LectureId id, const Edition& edition) const;
  // Deletes what is left of a removed lecture. Only warns if it fails.
  void clear_away(LectureId id) const;
  ChangeLog change_log(const std::function<void(ChangeLog&)>& change) const;
  // Deletes those that `kept` does not name. It takes proof that no description ever will: that a
  // read lacks something is none, as a store may lag.
  void discard(LectureId id, const std::set<std::string>& files,
               const std::set<std::string>& kept = {}) const;
  std::string claim_of(LectureId id) const;

  s3::Client hasty_;
  s3::Client writer_;
  const s3::Client& reader_;  // One of those two.
  mutable std::atomic<bool> log_failed_ = false;
  mutable std::atomic<bool> conditions_hold_ = false;
  mutable std::mutex damage_mutex_;
  mutable std::map<std::string, std::string> waited_for_in_vain_;  // Tags, by key.
  mutable std::mutex listing_mutex_;
  mutable s3::Listing unfinished_listing_;
  mutable std::string listing_mark_;  // At which it began.
};

}  // namespace convoy::media
