#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>

#include "adapters/media/lecture.h"
#include "base/core/file.h"

namespace convoy::media {

class NoSuchLecture : public std::runtime_error {
 public:
  NoSuchLecture(LectureId id, const std::string& storage);
};

// The storage answers, but what it has under one name cannot be had or understood.
class Damaged : public std::runtime_error {
 public:
  Damaged(const std::string& message, std::string its_stamp)
      : std::runtime_error(message), stamp(std::move(its_stamp)) {}

  std::string stamp;
};

// A failure after which the change may stand all the same.
class UnknownOutcome : public std::runtime_error {
 public:
  UnknownOutcome(LectureId id, std::string_view problem);
};

// An edit was meant for an earlier revision, and has changed nothing.
class Overtaken : public std::runtime_error {
 public:
  explicit Overtaken(LectureId id)
      : std::runtime_error("lecture " + std::to_string(id) + " has changed meanwhile") {}
};

// It is another cluster's, or empty where the cluster's has lectures.
class ForeignLibrary : public std::runtime_error {
 public:
  ForeignLibrary(const std::string& storage, LibraryId found);
};

// What the running cluster knows of its library, for one who writes there. Any thread may call
// each. They block, and may throw if no node has ever answered.
class ClusterKnowledge {
 public:
  virtual ~ClusterKnowledge() = default;
  // Asks again. If no node answers, it gives the last answer.
  virtual Editions ask() = 0;
  // Nothing if only some nodes answer, and no director: those may have missed the latest.
  virtual std::optional<Editions> ask_all() = 0;
  // By the last answer.
  virtual LibraryId library() = 0;
  // Has the cluster remember a `highest_lecture` or `cancelled` uploads. False if no disk has that.
  virtual bool tell(const Editions& news) = 0;
};

// A node's viewers cannot wait for a store to recover, but a command can.
enum class User : std::uint8_t { kNode, kCommand };

// Where the ingested lectures are kept. Any number of threads and processes may use it at once: a
// lecture appears, changes and disappears in one step. Every method blocks, and throws on failure.
class Storage {
 public:
  // A private folder to build a lecture's files in. It is deleted with this object, or by the next
  // writer if this process dies.
  class Draft {
   public:
    explicit Draft(const Storage& storage);
    ~Draft();
    const std::filesystem::path& path() const { return path_; }

   private:
    File users_;
    std::filesystem::path path_;
  };

  // Each lecture's stamp changes when its description does.
  using Stamps = std::map<LectureId, std::string>;
  using Edit = std::function<void(Lecture&)>;
  struct Copy {
    std::string stamp;
    std::string description;
  };
  using Summary = std::map<LectureId, Copy>;
  // By the digests of their sources.
  using Removed = std::multimap<std::string, LectureId>;
  // What two marks tell.
  struct Changes {
    bool complete = false;          // Otherwise only stamps() can tell what has changed.
    Editions editions;              // Of the latest changes, and the generation.
    std::set<LectureId> made;       // Between the two.
    std::set<LectureId> under_way;  // Or abandoned, before or after their write.
    bool mark_damaged = false;      // It may be that no description can be had either.
  };

  virtual ~Storage() = default;

  // For messages.
  virtual std::string name() const = 0;
  // Too far away to stream from without a cache.
  virtual bool remote() const { return false; }
  // Changes when stamps() does, and is much cheaper. Empty if nothing was ever stored.
  virtual std::string change_mark() const = 0;
  // By that result of change_mark(). It is given with the first id at the latest.
  virtual LibraryId identity(const std::string& mark) const = 0;
  virtual Changes changed_between(const std::optional<std::string>& earlier,
                                  const std::string& later) const = 0;
  virtual Stamps stamps() const = 0;
  // The same, for a caller that asks again after a failure, each time with the latest mark. It may
  // go on from where it failed, and the stamps of lectures that have changed since are then empty.
  virtual Stamps stamps_in_steps(const std::string& /*mark*/) const { return stamps(); }
  // The lectures' ids in rising order, where that is much cheaper than stamps().
  virtual std::vector<LectureId> list() const { return {}; }
  // The ids that were given out, where that shows lectures to be missing from an empty listing.
  virtual std::vector<LectureId> claimed() const { return {}; }
  // Copies of descriptions, where reading them one by one is slow. Any may be old or missing.
  virtual Summary summary() const { return {}; }
  // Brings the summary up to date, if it is far behind and may be written. Never throws.
  virtual void summarise() const {}
  virtual Removed removed() const = 0;
  // Nothing unless a lecture that a read did not find is known to have been removed. Then the
  // removal's number, or 0 if the storage has not kept that.
  virtual std::optional<EditionNumber> removal_of(LectureId id) const = 0;
  // Throws NoSuchLecture if there is none.
  virtual Lecture describe(LectureId id) const = 0;
  // The same, with the stamp of what was read, where a read tells it. It may be a removal.
  virtual std::pair<Lecture, std::optional<std::string>> describe_with_stamp(LectureId id) const {
    return {describe(id), std::nullopt};
  }
  // Whether a read that gave this stamp, or no description, did not lag. It may change the stamp.
  virtual bool confirm_read(LectureId /*id*/, const std::optional<std::string>& /*stamp*/) const {
    return true;
  }
  virtual std::string read(LectureId id, const std::string& file) const = 0;
  virtual std::string read(LectureId id, const std::string& file, std::uint64_t offset,
                           std::size_t size) const = 0;

  static LibraryId new_identity();
  // Only on the operator's word: begins an empty library, or names an unnamed one.
  virtual void write_identity(LibraryId identity) const = 0;
  // An id that no lecture has ever had, and that nobody else will get.
  virtual LectureId claim_id() const = 0;
  // Makes the draft's files durable, then visible, under the lecture's id or, if that is 0, a new
  // one.
  virtual LectureId publish(const Draft& draft, const Lecture& lecture) const = 0;
  // Edits the latest description, so that two writers lose nothing of each other's. Files that it
  // comes to name are taken from the draft, and those that it no longer names are deleted.
  virtual Lecture change(LectureId id, const Draft& draft, const Edit& edit) const = 0;
  virtual Edition remove(LectureId id) const = 0;
  // For an id that is being published, or was to be. No lecture appears under it from now on, and
  // one that has just appeared is removed. So are the files of any attempts.
  virtual void retire(LectureId id) const = 0;
  // For a library that was restored: nodes drop what they knew, and take it as it is. Returns the
  // generation, which is above `known`. No new lecture gets an id up to `taken`. `prepare` is
  // told the generation before any node can see it.
  EditionNumber begin_generation(EditionNumber known, LectureId taken,
                                 const std::function<void(EditionNumber)>& prepare = {}) const;

  // From now on it writes only to that cluster's library, gives out none of its ids, and edits no
  // description that the cluster knows to be old. Call it before the storage is shared.
  void heed(std::shared_ptr<ClusterKnowledge> cluster) { cluster_ = std::move(cluster); }
  // Throws unless this is the library of the cluster that it heeds, if any, and is no bare folder.
  // Every Draft asks.
  void require_own() const;
  // The highest id that the cluster knows to be given out. 0 if it heeds none.
  LectureId clusters_last_lecture() const { return ask_cluster().last_lecture(); }
  // As ClusterKnowledge's, also if it heeds no cluster.
  std::optional<Editions> ask_whole_cluster() const;
  bool tell_cluster(const Editions& news) const { return !cluster_ || cluster_->tell(news); }
  // Whether a lecture above that id is `known` to be closed or deleted, of which this library has
  // no trace, as after a restore.
  bool lost_a_closed_lecture_above(LectureId id, const Editions& known) const;

  // A folder on this machine, for drafts and locks.
  const std::filesystem::path& local_folder() const { return local_folder_; }

 protected:
  explicit Storage(std::filesystem::path local_folder) : local_folder_(std::move(local_folder)) {}

  // A lower generation than the stored one is left out.
  virtual void write_generation(EditionNumber generation, LectureId taken) const = 0;
  // Empty if it heeds no cluster. Throws as require_own() does.
  Editions ask_cluster() const;
  // Before a new id is used, so that no restore of the library can free it. Throws if it cannot.
  void tell_taken(LectureId id) const;
  // Whether the cluster knows a later description, so that an edit of this one would undo that.
  static bool is_behind(const Lecture& lecture, const Editions& known, EditionNumber generation);
  std::runtime_error behind(LectureId id) const;

  // The names of the empty files that tell of a lecture once it is removed, and their meaning.
  static std::vector<std::string> removal_notes(const Lecture& lecture);
  static std::string removal_note(LectureId id, const std::string& source);
  static void read_removal_note(const std::string& name, Removed& removed);

 private:
  std::filesystem::path local_folder_;
  std::shared_ptr<ClusterKnowledge> cluster_;
  // Shared, so that a storage can be copied.
  std::shared_ptr<std::atomic<LibraryId>> verified_ = std::make_shared<std::atomic<LibraryId>>();
};

// The id that a file or key of this name stands for, if any.
std::optional<LectureId> parse_lecture_id(std::string_view name);

}  // namespace convoy::media
