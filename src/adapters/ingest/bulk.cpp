#include "adapters/ingest/bulk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <future>
#include <mutex>
#include <thread>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/fingerprint.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/trimmed_captions.h"
#include "adapters/media/catalogue.h"
#include "adapters/media/description.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using Kind = RowOutcome::Kind;

// What the library has or had of one recording.
struct Traces {
  std::vector<Lecture> lectures;  // Also those that have had it replaced.
  std::optional<LectureId> removed;
  bool surely_removed = false;  // Otherwise only its samples match.

  bool empty() const { return lectures.empty() && !removed; }
};

std::string title_of(const IngestRequest& request) {
  return request.title.value_or(title_for(request.file));
}

// The row's courses that the lecture is not in.
std::vector<std::string> other_courses(const IngestRequest& request, const Lecture& lecture) {
  auto courses = request.courses.value_or(std::vector<std::string>());
  std::erase_if(courses, [&](auto& course) { return course.empty() || lecture.in_course(course); });
  return courses;
}

// The row's courses that none of them is or was in.
std::vector<std::string> new_courses(const IngestRequest& request,
                                     const std::vector<Lecture>& lectures) {
  auto courses = other_courses(request, {});
  for (const Lecture& lecture : lectures) {
    std::erase_if(courses, [&](auto& course) {
      return lecture.in_course(course) || std::ranges::count(lecture.former_courses, course) != 0;
    });
  }
  return courses;
}

// Sources that are known only by their samples are in no certain order.
bool surely_holds(const Lecture& lecture, const Fingerprint& file) {
  return lecture.sources.size() == 1 ? file.is(lecture.sources.front())
                                     : lecture.sources.back() == file.digest;
}

std::runtime_error doubt(const std::string& reason, LectureId id) {
  return std::runtime_error(fmt::format(
      "{0}; if the row means lecture {1}, `convoy lectures edit {1} --add-course` shares that, and "
      "otherwise add the file by itself as a lecture of its own",
      reason, id));
}

bool surely_made_from(const Lecture& lecture, const Fingerprint& file) {
  return std::ranges::any_of(lecture.sources, [&](auto& source) { return file.is(source); });
}

// The samples go, so that no other file can be vouched for.
Lecture vouch(const Storage& storage, LectureId id, const Fingerprint& file) {
  return storage.change(id, Storage::Draft(storage), [&](Lecture& latest) {
    const auto samples = std::ranges::find(latest.sources, file.samples);
    if (samples == latest.sources.end()) throw std::runtime_error("its lecture changed; try again");
    *samples = latest.sources.size() == 1 ? file.digest : file.unordered();
  });
}

bool has_captions(const Storage& storage, const Lecture& lecture, const CaptionFile& captions) {
  const auto track =
      std::ranges::find(lecture.captions, captions.language, &CaptionTrack::language);
  Warnings told_at_ingest;
  return track != lecture.captions.end() &&
         storage.read(lecture.id, whole_file(*track)) ==
             to_webvtt(
                 read_captions(captions.file, Storage::Draft(storage).path(), told_at_ingest));
}

Warnings differences(const Storage& storage, const IngestRequest& request, const Lecture& lecture) {
  Warnings warnings;
  const auto differs = [&](const std::string& what) {
    warnings.push_back(
        fmt::format("{} not the list's; `convoy lectures edit {}` changes that", what, lecture.id));
  };
  if (request.title && request.title != lecture.title) differs("its title is");
  if (request.release && request.release != release_for(lecture, other_courses(request, {}))) {
    differs("its release is");
  }
  for (const CaptionFile& captions : request.captions) {
    const std::string what = "its captions in language " + captions.language;
    try {
      if (!has_captions(storage, lecture, captions)) differs(what + " are");
    } catch (const std::exception& error) {
      warnings.push_back(
          fmt::format("{} cannot be compared with the list's: {}", what, error.what()));
    }
  }
  for (const std::string& course : other_courses(request, lecture)) {
    if (std::ranges::count(lecture.former_courses, course) == 0) continue;
    warnings.push_back(fmt::format(
        "it was taken out of the course {0:?}; `convoy lectures edit {1} --add-course {0:?}` "
        "puts it back",
        course, lecture.id));
  }
  return warnings;
}

// Puts the one lecture that holds the row's recording into the courses that lack it.
Lecture share(const Storage& storage, const IngestRequest& request, const Fingerprint& file,
              const Traces& traces) {
  std::vector<LectureId> holders;
  for (const Lecture& lecture : traces.lectures) {
    if (surely_holds(lecture, file)) holders.push_back(lecture.id);
  }
  const auto unsure = [](LectureId id) {
    return doubt(fmt::format("lecture {} was made from this file or one like it, but may hold "
                             "another recording now",
                             id),
                 id);
  };
  if (holders.empty()) throw unsure(traces.lectures.front().id);
  if (holders.size() > 1) {
    throw doubt(fmt::format("the lectures {} hold this recording", fmt::join(holders, " and ")),
                holders.front());
  }
  if (traces.removed) {
    throw doubt(fmt::format("lecture {} held this recording too, and was removed", *traces.removed),
                holders.front());
  }
  const auto courses = new_courses(request, traces.lectures);
  return storage.change(holders.front(), Storage::Draft(storage), [&](Lecture& latest) {
    if (!surely_holds(latest, file)) throw unsure(latest.id);
    for (const std::string& course : new_courses(request, {latest})) {
      if (std::ranges::count(courses, course) == 0) continue;
      const std::int64_t release =
          request.release.value_or(latest.listing_in(latest.owning_course()).release);
      latest.courses.push_back(course);
      if (release != latest.release) latest.own_listing(course).release = release;
    }
  });
}

// A run takes days, so each row is judged by the library and its file as they are in its turn.
class ListRun {
 public:
  ListRun(const Storage& storage, const std::vector<ListRow>& rows, const ListOptions& options)
      : storage_(storage), rows_(rows), options_(options), scanner_(storage) {
    for (const ListRow& row : rows) {
      try {
        by_samples_[Fingerprint::samples_of(row.request.file)].insert(row.request.file);
      } catch (const std::exception&) {
        continue;  // The row fails in its turn.
      }
    }
    look();
  }

  // Nothing when no row is left.
  std::optional<std::pair<const ListRow*, RowOutcome>> do_next() {
    std::unique_lock lock(mutex_);
    if (next_ == rows_.size()) return std::nullopt;
    const ListRow& row = rows_[next_++];
    try {
      return {{&row, do_row(row.request, lock)}};
    } catch (const std::exception& error) {
      RowOutcome failed;
      failed.error = error.what();
      return {{&row, std::move(failed)}};
    }
  }

 private:
  class AddedMeanwhile : public std::exception {};

  // Lets go of the lock while it converts, or waits for another row's conversion.
  RowOutcome do_row(IngestRequest request, std::unique_lock<std::mutex>& lock) {
    const Fingerprint file = Fingerprint::of(request.file);
    const bool repeated = conversions_.contains(file.digest);
    if (repeated) {
      await_earlier_row(file, lock);
      // Two rows may publish within one tick of a file system's clock.
      if (traces_of(file).empty()) scanner_.distrust_mark();
    }
    if (const Traces traces = traces_of(file); repeated || !traces.empty()) {
      return settle(request, file, traces);
    }
    if (!options_.same_titles) refuse_second_take(request);
    request.id = storage_.claim_id();
    std::promise<void> converted;
    conversions_.emplace(file.digest, converted.get_future());
    lock.unlock();
    try {
      Ingested result = ingest(storage_, request, {}, [&](const Lecture& lecture) {
        if (!surely_holds(lecture, file)) throw std::runtime_error("the file changed; try again");
        const std::scoped_lock again(mutex_);
        if (!traces_of(file).empty()) throw AddedMeanwhile();
      });
      converted.set_value();
      return {Kind::kAdded, std::move(result)};
    } catch (const AddedMeanwhile&) {
      converted.set_value();
    } catch (const std::exception&) {
      converted.set_exception(std::current_exception());
      throw;
    }
    lock.lock();
    return settle(request, file, traces_of(file));
  }

  // The rows of one recording go in the list's order, and fail if its conversion did.
  void await_earlier_row(const Fingerprint& file, std::unique_lock<std::mutex>& lock) {
    std::shared_future<void> earlier = conversions_.at(file.digest);
    std::packaged_task<void()> pass_on([earlier] { earlier.get(); });
    conversions_.at(file.digest) = pass_on.get_future();
    lock.unlock();
    earlier.wait();
    lock.lock();
    pass_on();
    earlier.get();
  }

  // A row whose recording is or was a lecture.
  RowOutcome settle(const IngestRequest& request, const Fingerprint& file, Traces traces) {
    if (traces.lectures.empty()) {
      if (!traces.removed) throw std::runtime_error("the library does not show its lecture yet");
      Ingested gone{{.id = *traces.removed, .title = title_of(request)}};
      if (!traces.surely_removed) {
        gone.warnings.push_back(fmt::format(
            "an older release kept only samples of the removed lecture {}'s source, and they "
            "match; if this file has been edited since, add it by itself",
            *traces.removed));
      }
      return {Kind::kRemoved, std::move(gone)};
    }
    Lecture& lecture = *std::ranges::min_element(traces.lectures, {}, [&](const Lecture& one) {
      return std::tuple(new_courses(request, {one}).size(), !surely_holds(one, file),
                        !surely_made_from(one, file), other_courses(request, one).size(),
                        one.title != title_of(request));
    });
    if (!surely_holds(lecture, file) && is_another_rows(lecture, request, file)) {
      throw std::runtime_error(fmt::format(
          "this row and another, with different files, may both mean lecture {}; check it by "
          "watching, and add the other file by itself",
          lecture.id));
    }
    if (!surely_made_from(lecture, file)) {
      if (!options_.vouch) {
        throw std::runtime_error(fmt::format(
            "an older release kept only samples of lecture {0}'s source, and they match; if the "
            "list's files have not been edited since, run it once with --vouch, and otherwise "
            "`convoy lectures replace {0} FILE` gives the lecture this one",
            lecture.id));
      }
      lecture = vouch(storage_, lecture.id, file);
    }
    const bool joins = !new_courses(request, traces.lectures).empty();
    if (joins) lecture = share(storage_, request, file, traces);
    return {joins ? Kind::kShared : Kind::kPresent,
            {lecture, differences(storage_, request, lecture)}};
  }

  bool is_another_rows(const Lecture& lecture, const IngestRequest& request,
                       const Fingerprint& file) const {
    const std::string& source = lecture.sources.back();
    return (file.may_be(source) || lecture.title != title_of(request)) &&
           is_listed(source, request.file, file.digest);
  }

  // Whether a row names this source, leaving out one file and its copies.
  bool is_listed(const std::string& source, const fs::path& other_than = {},
                 const std::string& its_digest = "") const {
    auto alike = by_samples_.upper_bound(source);
    if (alike == by_samples_.begin() || !source.starts_with((--alike)->first)) return false;
    return std::ranges::any_of(alike->second, [&](const fs::path& path) {
      if (path == other_than) return false;
      const Fingerprint file = Fingerprint::of(path);
      return file.digest != its_digest && file.may_be(source);
    });
  }

  // Also the file of a lecture whose description lacks its digest, as older releases left some.
  void refuse_second_take(const IngestRequest& request) const {
    const std::string title = title_of(request);
    for (const auto& [id, lecture] : catalogue_->lectures) {
      if (lecture->title != title) continue;
      // A teacher may have moved the release that the list gave.
      const std::int64_t release = request.release.value_or(0);
      const auto is_then = [&, &its = *lecture](const std::string& course) {
        return its.listing_in(course).release == release;
      };
      if (release != lecture->release && std::ranges::none_of(other_courses(request, {}), is_then))
        continue;
      const bool same_course =
          request.courses ? other_courses(request, *lecture).empty() : lecture->courses.empty();
      const auto listed = [&](const std::string& source) {
        return conversions_.contains(source) || is_listed(source);
      };
      if (!same_course || std::ranges::any_of(lecture->sources, listed)) continue;
      throw std::runtime_error(fmt::format(
          "lecture {0} has this title, course and release, and may be from another file; `convoy "
          "lectures replace {0} FILE` gives it this one, and --same-titles adds this beside it",
          id));
    }
  }

  Traces traces_of(const Fingerprint& file) {
    look();
    Traces traces;
    const auto matches = [&](const std::string& source) { return file.may_be(source); };
    for (const auto& [id, lecture] : catalogue_->lectures) {
      if (std::ranges::any_of(lecture->sources, matches)) traces.lectures.push_back(*lecture);
    }
    for (const auto& [id, lecture] : catalogue_->binned) {
      if (!std::ranges::any_of(lecture->sources, matches)) continue;
      traces.removed = id;
      traces.surely_removed = surely_made_from(*lecture, file);
    }
    for (const std::string& source : {file.samples, file.unordered(), file.digest}) {
      for (auto [note, end] = removed_.equal_range(source); note != end; ++note) {
        // A removal that fails leaves its notes.
        if (catalogue_->find(note->second)) continue;
        traces.removed = note->second;
        traces.surely_removed = file.is(source);
      }
    }
    return traces;
  }

  void look() {
    const auto latest = scanner_.scan();
    if (latest->trouble) throw std::runtime_error(*latest->trouble);
    if (!latest->unreadable.empty()) {
      throw std::runtime_error(fmt::format("lecture {} is unreadable, and might be added twice",
                                           *latest->unreadable.begin()));
    }
    // A lecture's notes are written before it goes.
    if (latest != catalogue_) removed_ = storage_.removed();
    catalogue_ = latest;
  }

  const Storage& storage_;
  const std::vector<ListRow>& rows_;
  const ListOptions options_;
  std::map<std::string, std::set<fs::path>> by_samples_;  // The rows' files.
  std::mutex mutex_;
  CatalogueScanner scanner_;
  std::shared_ptr<const Catalogue> catalogue_;
  Storage::Removed removed_;
  std::map<std::string, std::shared_future<void>> conversions_;  // Of this run, by digest.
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
