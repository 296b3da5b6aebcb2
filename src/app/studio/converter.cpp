#include "app/studio/converter.h"

#include <spdlog/spdlog.h>

#include <random>
#include <utility>

#include "adapters/uploads/deletions.h"
#include "app/studio/findings.h"
#include "app/studio/rest.h"
#include "app/studio/workshop.h"

namespace convoy::studio {
namespace {

using State = uploads::Upload::State;

constexpr Duration kBeatEvery = 1s;
constexpr Duration kAbandonedAfter = 15s;
constexpr std::uint32_t kMostFailures = 3;

}  // namespace

Converter::Converter(const std::string& studio, const Config::Studio& settings,
                     const media::Storage& storage, const uploads::Uploads& uploads,
                     Shelves& shelves)
    : studio_(studio + "/"),
      run_(fmt::format("{}{:08x}/", studio_, std::random_device()())),
      memory_mib_(settings.memory_mib),
      storage_(storage),
      uploads_(uploads),
      shelves_(shelves) {
  while (workers_.size() < settings.conversions)
    workers_.emplace_back(std::bind_front(&Converter::work, this));
}

void Converter::wake() {
  const std::scoped_lock lock(resting_);
  news_ = true;
  woken_.notify_one();
}

void Converter::work(const std::stop_token& stop) {
  bool failing = false;
  while (!stop.stop_requested()) {
    try {
      const auto upload = claim_next();
      failing = false;
      if (upload) {
        // After a failure, another studio gets time to take the upload.
        if (!attempt(*upload, stop)) rest(stop, 2 * kLookEvery);
        continue;
      }
    } catch (const std::exception& error) {
      if (!std::exchange(failing, true))
        spdlog::error("cannot reach the uploads: {}", error.what());
    }
    std::unique_lock lock(resting_);
    woken_.wait_for(lock, stop, kLookEvery, [this] { return std::exchange(news_, false); });
  }
}

// By this machine's clock alone.
bool Converter::is_abandoned(const Upload& upload) {
  if (upload.claim.starts_with(studio_) && !upload.claim.starts_with(run_)) return true;
  const Seen now{upload.beat, std::chrono::steady_clock::now()};
  Seen& seen = seen_.try_emplace(upload.claim, now).first->second;
  if (seen.beat != now.beat) seen = now;
  return now.since - seen.since > kAbandonedAfter;
}

std::optional<uploads::Upload> Converter::claim_next() {
  const std::scoped_lock lock(claiming_);
  const std::vector<Upload> all = uploads_.list();
  std::erase_if(seen_, [&](const auto& seen) {
    return std::ranges::count(all, seen.first, &Upload::claim) == 0;
  });
  for (const Upload& listed : all) {
    if (listed.state != State::kWaiting &&
        (listed.state != State::kConverting || !is_abandoned(listed)))
      continue;
    const std::string claim = run_ + std::to_string(++claims_);
    auto upload = uploads_.change(listed.id, [&](Upload& latest) {
      if (latest.state != listed.state || latest.beat != listed.beat) return false;
      latest.state = State::kConverting;
      latest.claim = claim;
      latest.progress = 0;
      ++latest.beat;
      return true;
    });
    if (upload && upload->claim == claim) return upload;
  }
  return std::nullopt;
}

bool Converter::change_own(const Upload& claimed, const std::function<void(Upload&)>& edit) const {
  bool own = false;
  const auto upload = uploads_.change(claimed.id, [&](Upload& latest) {
    if (latest.beat < claimed.beat) throw std::runtime_error("the store gave an old record");
    own = latest.state == State::kConverting && latest.claim == claimed.claim;
    if (own) edit(latest);
    return own;
  });
  return upload && own;
}

bool Converter::attempt(const Upload& upload, const std::stop_token& stop) {
  std::stop_source ended;
  const std::stop_callback on_stop(stop, [&] { ended.request_stop(); });
  std::atomic<double> progress = 0;
  const std::jthread heart([&](const std::stop_token& over) {
    while (rest(over, kBeatEvery)) {
      try {
        const auto beat = [&](Upload& own) {
          ++own.beat;
          own.progress = progress;
        };
        if (!change_own(upload, beat)) ended.request_stop();
      } catch (const std::exception& error) {
        spdlog::warn("cannot renew the claim on upload {}: {}", upload.id, error.what());
      }
    }
  });
  std::optional<std::string> problem;
  LectureId made = 0;
  ++converting_;
  try {
    made = lecture_made_of(upload);
    if (made == 0) convert(upload, ended.get_token(), progress);
  } catch (const Unconvertible& error) {
    problem = error.what();
  } catch (const std::exception& error) {
    spdlog::error("cannot store upload {}: {}", upload.id, error.what());
    problem = "the server could not store it";
  }
  --converting_;
  if (!problem || ended.stop_requested()) {
    change_own(upload, [&](Upload& own) {
      own.state = problem ? State::kWaiting : State::kDone;
      own.problem.clear();
      if (made != 0) own.lecture = made;
    });
    return true;
  }
  const bool files_fault = kind_of(*problem) != "other";
  if (!files_fault) ++failures_;
  spdlog::warn("upload {} was not converted: {:?}", upload.id, *problem);
  change_own(upload, [&](Upload& own) {
    own.problem = *problem;
    own.state = files_fault || ++own.failures >= kMostFailures ? State::kFailed : State::kWaiting;
  });
  return files_fault;
}

void Converter::convert(const Upload& upload, const std::stop_token& stop,
                        std::atomic<double>& progress) {
  Workshop workshop(storage_, memory_mib_);
  const auto unless_stopped = [&] {
    if (stop.stop_requested()) throw Unconvertible("it was stopped");
    workshop.require_room();
  };
  if (uploads_.copy_original(upload.id, workshop.input(), unless_stopped) != upload.length) {
    throw std::runtime_error("a part of its original is missing");
  }
  const media::Storage::Draft draft(storage_);
  media::Lecture lecture =
      workshop.make_lecture(draft, stop, [&](double done) { progress = done; });
  const LectureId id = upload.lecture == 0 ? storage_.claim_id() : upload.lecture;
  const auto number = [&](Upload& own) {
    own.lecture = id;
    own.warnings = workshop.warnings();
  };
  if (!change_own(upload, number)) throw Unconvertible("it was discarded, or taken over");
  lecture.id = id;
  lecture.title = upload.title;
  lecture.courses = {upload.course};
  lecture.release = upload.release;
  lecture.owner = upload.course;
  lecture.own_listing(upload.course).course_title = upload.course_title;
  if (upload.order != 0) lecture.own_listing(upload.course).order = upload.order;
  lecture.original = upload.id;
  storage_.publish(draft, lecture);
  ++converted_;
  spdlog::info("upload {} is now lecture {}", upload.id, id);
}

// A restored record may be older than its lecture.
LectureId Converter::lecture_made_of(const Upload& upload) const {
  return is_published(upload.lecture) ? upload.lecture
                                      : uploads::lecture_of(upload.id, *shelves_.look());
}

bool Converter::is_published(LectureId id) const try {
  return id != 0 && storage_.describe(id).id == id;
} catch (const media::NoSuchLecture&) {
  return uploads::was_removed(storage_, id);
}

}  // namespace convoy::studio
