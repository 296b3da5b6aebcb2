#pragma once

#include <mutex>

#include "adapters/uploads/objects.h"
#include "adapters/uploads/stored_pieces.h"

namespace convoy::uploads {

// A teacher's recording on its way to being a lecture.
struct Upload {
  enum class State : std::uint8_t { kReceiving, kWaiting, kConverting, kDone, kFailed, kDiscarded };

  std::string id;
  std::string key;       // Its client's name for the request that made it, if any.
  std::string metadata;  // The header Upload-Metadata of that request.
  std::string course;
  std::string course_title;
  std::string filename;
  std::string title;
  std::int64_t release = 0;
  double order = 0;  // Of its lecture in the course. 0 leaves that to its id.
  // The cluster's highest id when it began, if it has a release. Its lecture's is above that.
  LectureId last_lecture = 0;
  std::uint64_t length = 0;
  std::int64_t created = 0;  // In seconds since 1970, as is `changed`.
  std::int64_t changed = 0;

  State state = State::kReceiving;
  std::uint64_t offset = 0;  // The bytes before it are stored.
  // Of those bytes, as its client sent them. Nothing if a release up to 0.7.0 has written this.
  std::optional<std::uint64_t> checksum;
  std::string claim;       // Of whoever converts it.
  std::uint64_t beat = 0;  // Rises while that one lives, and before a part is replaced.
  double progress = 0;
  std::uint32_t failures = 0;
  // Set before the lecture is published, and never changed. So it is published only once.
  LectureId lecture = 0;
  std::vector<std::string> warnings;
  std::string problem;  // Empty once it is a lecture.

  bool pending() const { return state < State::kDone; }
  // Also if its teacher has since cleared it from their list.
  bool published() const { return !pending() && lecture != 0 && problem.empty(); }
  // It was whole, so a backup of it may be published.
  bool cancelled() const { return state == State::kDiscarded && offset == length && !published(); }
  // For Editions::cancelled. A later upload's is higher.
  std::uint64_t mark() const;
};

// The problem of an upload that was discarded while it had an id, but no lecture yet.
inline constexpr const char* kWithdrawn = "it was cancelled while it was published";

std::string name_of(Upload::State state);

// The bytes do not continue the upload.
class WrongOffset : public std::runtime_error {
 public:
  WrongOffset() : std::runtime_error("the upload is at another offset") {}
};

// The store does not show a part that the record counts. It may lag, or have lost it.
class MissingPart : public std::runtime_error {
 public:
  static constexpr const char* kProblem = "the server cannot find a part of what was uploaded";
  MissingPart() : std::runtime_error(kProblem) {}
};

class DamagedOriginal : public std::runtime_error {
 public:
  DamagedOriginal() : std::runtime_error("the server's copy is not what was uploaded") {}
};

// The library's uploads, which all its studios share (docs/library.md). Each is a record that
// changes by conditional writes, and the parts of its original, which never change once it counts
// them. Any thread may call it. Every method blocks, and throws on failure.
class Uploads {
 public:
  // False to leave it as it is. It may be repeated, also on its own result.
  using Edit = std::function<bool(Upload&)>;
  using UsePart = std::function<void(const std::string& key, std::string_view bytes)>;

  explicit Uploads(const Objects& objects) : objects_(objects) {}

  // Gives it an id, and returns once reads find it.
  Upload create(Upload upload) const;
  std::optional<Upload> find(const std::string& id) const;
  // The oldest first.
  std::vector<Upload> list() const;
  // Returns it as it then is. Nothing if it is gone.
  std::optional<Upload> change(const std::string& id, const Edit& edit) const;

  // Returns once the bytes are durable. Throws WrongOffset.
  void append(const std::string& id, std::uint64_t offset, std::string_view bytes) const;
  // The bytes of the part that begins at that offset, if there is one.
  std::optional<std::string> part(const std::string& id, std::uint64_t offset) const;
  // Passes on the parts that its record counts. Throws MissingPart or, after the last,
  // DamagedOriginal.
  void read_original(const Upload& upload, const UsePart& use) const;
  // For an original that may have outlived its record. It checks nothing, and returns their length.
  std::uint64_t for_each_part(const std::string& id, const UsePart& use) const;
  // Of those that its record counts.
  bool has_last_part(const Upload& upload) const;
  void delete_original(const std::string& id) const;
  void delete_record(const std::string& id) const;

  StoredPieces pieces_of(const std::string& id) const { return {objects_, id}; }
  std::set<std::string> with_pieces() const { return StoredPieces::uploads_in(objects_); }

 private:
  struct Known {
    std::optional<std::string> tag;
    std::optional<Upload> upload;  // Nothing if it is damaged.
  };

  // Returns the part that is then at that offset, which agrees with `bytes` as far as both go.
  std::string store_part(Upload& upload, std::uint64_t offset, std::string_view bytes) const;

  const Objects& objects_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, Known> listed_;
};

}  // namespace convoy::uploads
