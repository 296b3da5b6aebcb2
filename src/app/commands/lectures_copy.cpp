#include "app/commands/lectures_copy.h"

#include <spdlog/spdlog.h>

#include <random>

#include "adapters/ingest/fingerprint.h"
#include "adapters/media/bucket.h"
#include "adapters/media/in_parallel.h"
#include "adapters/uploads/deletions.h"
#include "adapters/uploads/object_copy.h"
#include "protocol/viewings/viewings.pb.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using uploads::Objects;
using uploads::Uploads;
using State = uploads::Upload::State;

constexpr int kMostPasses = 3;

bool has_whole_original(const Uploads& uploads, const Lecture& lecture) {
  return are_bytes_of(lecture.sources, [&](const auto& take) {
    uploads.for_each_part(lecture.original,
                          [&](const std::string& /*key*/, std::string_view bytes) { take(bytes); });
  });
}

// Goes on past what it cannot copy, unless the bucket is away.
class LibraryCopy {
 public:
  LibraryCopy(const fs::path& from, const Bucket& bucket, const Objects& objects)
      : folder_(from), bucket_(bucket), to_(objects) {}

  void run(const std::function<void(const Lecture&)>& on_copied) {
    for (int pass = 1;; ++pass) {
      const auto before = teachers_work();
      copy_everything(on_copied);
      if (teachers_work() == before) break;
      if (pass < kMostPasses) continue;
      problems_.emplace_back("the folder keeps changing; stop its studios, and copy again");
      break;
    }
    if (has(uploads::kRecords)) {
      for (const std::string& id : to_.names(uploads::kRecords))
        attempt(uploads::kRecords + id, [&] { stop_if_dropped(id); });
    }
    if (has(uploads::kViewings)) hand_over_viewings();
    if (!problems_.empty()) throw std::runtime_error(fmt::format("{}", fmt::join(problems_, "\n")));
  }

 private:
  std::pair<Storage::Stamps, std::map<std::string, std::string>> teachers_work() const {
    return {folder_.stamps(), from_->list(uploads::kRecords)};
  }

  void copy_everything(const std::function<void(const Lecture&)>& on_copied) {
    problems_.clear();
    try {
      bucket_.copy_from(folder_, on_copied);
    } catch (const Bucket::LeftOut& error) {
      problems_.emplace_back(error.what());
    }
    for (const LectureId id : folder_.list())
      attempt(fmt::format("the original of lecture {}", id), [&] { copy_original(id); });
    for (const auto& [kind, mirrored] : uploads::kKinds) {
      if (mirrored && has(kind)) copy_all(kind);
    }
  }

  bool has(const char* kind) const { return exists(folder_.local_folder() / kind); }

  void attempt(const std::string& thing, const std::function<void()>& copy) try {
    copy();
  } catch (const std::exception& error) {
    bucket_.change_mark();  // Throws if the whole store is away.
    const std::scoped_lock lock(mutex_);
    problems_.push_back(fmt::format("cannot copy {}: {}", thing, error.what()));
  }

  // False for one that was removed there, or whose id is another's.
  bool is_in_bucket(const Lecture& lecture) const try {
    const Lecture stored = bucket_.describe(lecture.id);
    return lecture.original.empty() ? stored.recording.same_as(lecture.recording)
                                    : stored.original == lecture.original;
  } catch (const NoSuchLecture&) {
    if (uploads::was_removed(bucket_, lecture.id)) return false;
    throw;
  }

  void copy_parts(const std::string& upload) const {
    old_uploads_.for_each_part(upload, std::bind_front(&uploads::ObjectCopy::overwrite, &copy_));
  }

  void copy_original(LectureId id) const {
    const Lecture lecture = folder_.describe(id);
    if (lecture.original.empty() || !is_in_bucket(lecture)) return;
    copy_.once(uploads::kOriginals + lecture.original, [&] {
      if (has_whole_original(old_uploads_, lecture)) {
        copy_parts(lecture.original);
      } else if (!has_whole_original(Uploads(to_), lecture)) {
        throw std::runtime_error("it is damaged in the folder; restore it, and copy again");
      }
      if (!is_in_bucket(lecture)) Uploads(to_).delete_original(lecture.original);
    });
  }

  void copy_all(const char* kind) {
    std::vector<std::string> keys;
    for (const auto& file : fs::recursive_directory_iterator(folder_.local_folder() / kind)) {
      if (!is_directory(file.symlink_status()))
        keys.push_back(file.path().lexically_relative(folder_.local_folder()));
    }
    std::ranges::sort(keys);
    const auto copy = [&](const std::string& key) { attempt(key, [&] { copy_object(key); }); };
    // An edge's batches must arrive in order, and after the figures that hold its earlier ones.
    const auto batches = std::ranges::stable_partition(
        keys, [](const std::string& key) { return !key.starts_with(uploads::kBatches); });
    in_parallel(keys.size() - batches.size(), [&](std::size_t at) { copy(keys[at]); });
    std::ranges::for_each(batches, copy);
  }

  void copy_object(const std::string& key) const {
    const std::string name = fs::path(key).filename();
    if (key.starts_with(uploads::kFigures)) {
      const auto id = parse_lecture_id(name);
      if (!id || !exists(folder_.path_of(*id)) || !is_in_bucket(folder_.describe(*id))) return;
    }
    const bool carried = copy_.carry(key, [&] {
      if (key.starts_with(uploads::kRecords)) copy_unconverted(name);
    });
    if (!carried)
      throw std::runtime_error("it has changed in the bucket too, and stays as it is there");
  }

  void copy_unconverted(const std::string& id) const {
    const auto upload = old_uploads_.find(id);
    if (!upload || upload->state == State::kDone || upload->state == State::kDiscarded) return;
    old_uploads_.read_original(*upload, [](const auto&...) {});
    copy_parts(id);
  }

  // A cancelled upload leaves no record. That proves too little to delete its copy, which fails
  // instead: no studio then publishes it, unless its teacher asks.
  void stop_if_dropped(const std::string& id) const {
    const std::string key = uploads::kRecords + id;
    if (!copy_.is_orphan(key)) return;
    const Uploads new_uploads(to_);
    const auto upload = new_uploads.find(id);
    if (!upload) return;
    const bool untouched = copy_.is_untouched(key);
    const bool queued = upload->state == State::kWaiting || upload->state == State::kConverting;
    const bool published_there = upload->state == State::kDone && !untouched &&
                                 !uploads::was_removed(bucket_, upload->lecture);
    const auto came_of_it = [&](LectureId made) { return folder_.describe(made).original == id; };
    if ((!queued && !published_there) || std::ranges::any_of(folder_.list(), came_of_it)) return;
    const auto left = new_uploads.change(id, [&](uploads::Upload& latest) {
      if (!untouched || latest.state != upload->state || latest.beat != upload->beat) return false;
      latest.state = State::kFailed;
      latest.problem = "it seems to have been cancelled while the library was moved";
      return true;
    });
    throw std::runtime_error(fmt::format(
        "{:?} of course {:?} is gone from the folder, as if cancelled; {}", upload->title,
        upload->course,
        left && left->state == State::kFailed
            ? "in the bucket it is now a failed upload, which its teacher may try again"
            : "a studio has taken it up in the bucket, so cancel it or remove its lecture there"));
  }

  void hand_over_viewings() const {
    viewings::Batch order;
    order.set_repeat_erasures(true);
    copy_.overwrite(fmt::format("{}copy.{:08x}", uploads::kBatches, std::random_device()()),
                    order.SerializeAsString());
    spdlog::warn("{} still holds students' summaries: delete it once the studios use the bucket",
                 (folder_.local_folder() / uploads::kViewings).string());
  }

  const MediaFolder folder_;
  const Bucket& bucket_;
  const std::unique_ptr<const Objects> from_ = uploads::open_objects({}, folder_);
  const Objects& to_;
  const Uploads old_uploads_{*from_};
  const uploads::ObjectCopy copy_{*from_, to_};
  std::mutex mutex_;
  std::vector<std::string> problems_;
};

}  // namespace

void copy_library(const fs::path& from, const Storage& storage, const Objects& objects,
                  const std::function<void(const Lecture&)>& on_copied) {
  const auto* bucket = dynamic_cast<const Bucket*>(&storage);
  if (bucket == nullptr) throw std::runtime_error("set library.bucket to the store to copy to");
  LibraryCopy(from, *bucket, objects).run(on_copied);
}

}  // namespace convoy::media
