#pragma once

#include <vector>

#include "adapters/media/storage.h"

namespace convoy::media {

// Lectures in a plain folder, as docs/library.md lays it out.
class MediaFolder : public Storage {
 public:
  explicit MediaFolder(std::filesystem::path root) : Storage(std::move(root)) {}

  // Makes the folder and its parts, where they are missing.
  void create() const;
  // That any lecture here has ever had.
  LectureId highest_id() const;
  EditionNumber generation() const;
  std::filesystem::path path_of(LectureId id) const;

  std::string name() const override { return local_folder(); }
  // Throws if the folder is missing.
  std::string change_mark() const override;
  LibraryId identity(const std::string& mark) const override;
  Changes changed_between(const std::optional<std::string>& earlier,
                          const std::string& later) const override;
  Stamps stamps() const override;
  std::vector<LectureId> list() const override;
  std::vector<LectureId> claimed() const override;
  Removed removed() const override;
  std::optional<EditionNumber> removal_of(LectureId id) const override;
  Lecture describe(LectureId id) const override;
  std::string read(LectureId id, const std::string& file) const override;
  std::string read(LectureId id, const std::string& file, std::uint64_t offset,
                   std::size_t size) const override;
  void write_identity(LibraryId identity) const override;
  LectureId claim_id() const override;
  LectureId publish(const Draft& draft, const Lecture& lecture) const override;
  Lecture change(LectureId id, const Draft& draft, const Edit& edit) const override;
  Edition remove(LectureId id) const override;
  void retire(LectureId id) const override;

 private:
  void write_generation(EditionNumber number, LectureId taken) const override;
  void name_if_new() const;
};

}  // namespace convoy::media
