#include "adapters/ingest/bulk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <future>
#include <mutex>
#include <thread>

#include "adapters/ingest/text.h"
#include "adapters/media/catalogue.h"
#include "adapters/media/description.h"

namespace convoy::media {
namespace {

using Kind = RowOutcome::Kind;

std::shared_ptr<const Catalogue> lectures_in(const Storage& storage) {
  auto catalogue = CatalogueScanner(storage).scan();
  if (catalogue->trouble) throw std::runtime_error(*catalogue->trouble);
  if (!catalogue->unreadable.empty()) {
    throw std::runtime_error(fmt::format("lecture {} is unreadable, and might be added twice",
                                         *catalogue->unreadable.begin()));
  }
  return catalogue;
}

std::string title_of(const IngestRequest& request) {
  return request.title.value_or(title_for(request.file));
}

// The row's courses that the lecture is not in.
std::vector<std::string> other_courses(const IngestRequest& request, const Lecture& lecture) {
  auto courses = request.courses.value_or(std::vector<std::string>());
  std::erase_if(courses, [&](auto& course) { return course.empty() || lecture.in_course(course); });
  return courses;
}

Warnings differences(const IngestRequest& request, const Lecture& lecture) {
  Warnings warnings;
  const auto differs = [&](const char* what) {
    warnings.push_back(fmt::format("its {} is not the list's; `convoy lectures edit {}` changes it",
                                   what, lecture.id));
  };
  if (request.title && request.title != lecture.title) differs("title");
  if (request.release && request.release != lecture.release) differs("release");
  if (request.captions.size() > lecture.captions.size()) differs("set of captions");
  for (const std::string& course : other_courses(request, lecture)) {
    warnings.push_back(fmt::format(
        "it was taken out of the course {0:?}; `convoy lectures edit {1} --add-course {0:?}` "
        "puts it back",
        course, lecture.id));
  }
  return warnings;
}

// A row whose recording is a lecture already.
RowOutcome join_courses(const Storage& storage, const IngestRequest& request, Lecture lecture) {
  const auto joining = [&](const Lecture& latest) {
    auto courses = other_courses(request, latest);
    std::erase_if(courses,
                  [&](auto& one) { return std::ranges::count(latest.former_courses, one); });
    return courses;
  };
  const bool shared = !joining(lecture).empty();
  if (shared) {
    lecture = storage.change(lecture.id, Storage::Draft(storage), [&](Lecture& latest) {
      const std::int64_t release = request.release.value_or(0);
      if (release > std::max<std::int64_t>(latest.release, std::time(nullptr))) {
        throw std::runtime_error(fmt::format(
            "it is lecture {}, which has one release for all its courses and would open before {}; "
            "run the list again then, or add the file by itself as a lecture of its own",
            latest.id, time_text(release)));
      }
      for (const std::string& course : joining(latest)) latest.courses.push_back(course);
    });
  }
  return {shared ? Kind::kShared : Kind::kPresent, {lecture, differences(request, lecture)}};
}

class ListRun {
 public:
  ListRun(const Storage& storage, const std::vector<ListRow>& rows, const ListOptions& options)
      : storage_(storage), rows_(rows) {
    std::set<std::string> listed;
    for (const ListRow& row : rows) {
      digests_.push_back(std::async(std::launch::deferred, source_digest, row.request.file));
      try {
        listed.insert(digests_.back().get());
      } catch (const std::exception&) {
        continue;  // The row fails in its turn.
      }
    }
    const auto catalogue = lectures_in(storage);
    removed_ = storage.removed();
    for (const auto& [id, lecture] : catalogue->lectures) {
      std::promise<Lecture> there;
      there.set_value(*lecture);
      const std::shared_future<Lecture> outcome = there.get_future();
      for (const std::string& source : lecture->sources) known_.emplace(source, outcome);
      const auto is_listed = [&](const std::string& source) { return listed.contains(source); };
      if (!options.same_titles && std::ranges::none_of(lecture->sources, is_listed)) {
        unlisted_.emplace(lecture->title, lecture);
      }
    }
  }

  // Nothing when no row is left.
  std::optional<std::pair<const ListRow*, RowOutcome>> do_next() {
    std::unique_lock lock(mutex_);
    if (next_ == rows_.size()) return std::nullopt;
    const ListRow& row = rows_[next_];
    try {
      const std::string digest = digests_[next_++].get();
      IngestRequest request = row.request;
      if (known_.contains(digest)) {
        const std::shared_future<Lecture> earlier = known_.at(digest);
        lock.unlock();
        return {{&row, join_courses(storage_, request, earlier.get())}};
      }
      if (removed_.contains(digest)) {
        return {
            {&row, {Kind::kRemoved, {{.id = removed_.at(digest), .title = title_of(request)}}}}};
      }
      refuse_second_take(request);
      request.id = storage_.claim_id();
      std::promise<Lecture> outcome;
      known_.emplace(digest, outcome.get_future());
      lock.unlock();
      return {{&row, {Kind::kAdded, add(request, outcome)}}};
    } catch (const std::exception& error) {
      return {{&row, {.error = error.what()}}};
    }
  }

 private:
  // Also the file of a lecture whose description lacks its digest, as older releases left some.
  void refuse_second_take(const IngestRequest& request) const {
    for (auto [at, end] = unlisted_.equal_range(title_of(request)); at != end; ++at) {
      const auto& lecture = at->second;
      const bool same_course =
          request.courses ? other_courses(request, *lecture).empty() : lecture->courses.empty();
      if (!same_course || request.release.value_or(0) != lecture->release) continue;
      throw std::runtime_error(fmt::format(
          "lecture {0} has this title, course and release, and may be from another file; `convoy "
          "lectures replace {0} FILE` gives it this one, and --same-titles adds this beside it",
          lecture->id));
    }
  }

  Ingested add(const IngestRequest& request, std::promise<Lecture>& outcome) {
    try {
      Ingested result = ingest(storage_, request);
      outcome.set_value(result.lecture);
      return result;
    } catch (const std::exception&) {
      outcome.set_exception(std::current_exception());
      throw;
    }
  }

  const Storage& storage_;
  const std::vector<ListRow>& rows_;
  std::vector<std::shared_future<std::string>> digests_;  // Of each row.
  Storage::Removed removed_;
  // The lectures that are no row's, by title.
  std::multimap<std::string, std::shared_ptr<const Lecture>> unlisted_;
  std::mutex mutex_;
  // What became of each recording, by its digest. It is pending while a thread converts it.
  std::map<std::string, std::shared_future<Lecture>> known_;
  std::size_t next_ = 0;
};

}  // namespace

void ingest_list(const Storage& storage, const std::vector<ListRow>& rows,
                 const ListOptions& options,
                 const std::function<void(const ListRow&, const RowOutcome&)>& report) {
  std::filesystem::create_directories(storage.local_folder());
  const File only_list(storage.local_folder() / "lists.lock", O_RDWR | O_CREAT);
  if (!only_list.lock(LOCK_EX | LOCK_NB)) {
    throw std::runtime_error("another list is being ingested here; wait until it is done");
  }
  ListRun run(storage, rows, options);
  std::mutex reporting;
  std::vector<std::jthread> workers(std::min(options.jobs, rows.size()));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      while (const auto done = run.do_next()) {
        const std::scoped_lock lock(reporting);
        report(*done->first, done->second);
      }
    });
  }
}

}  // namespace convoy::media
