#include "app/studio/converter.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <random>
#include <utility>

#include "adapters/ingest/fingerprint.h"
#include "adapters/ingest/machine_fault.h"
#include "adapters/uploads/deletions.h"
#include "app/studio/disk_room.h"
#include "app/studio/findings.h"
#include "app/studio/rest.h"
#include "base/core/cores.h"

namespace convoy::studio {
namespace {

using State = uploads::Upload::State;

constexpr Duration kBeatEvery = 1s;
constexpr Duration kAbandonedAfter = 15s;
constexpr Duration kAskAgainAfter = 500ms;
constexpr Duration kLongestPause = 5min;
constexpr std::uint32_t kMostFailures = 3;
constexpr const char* kHeldBack =
    "it is hidden until you release it, as the library was restored and it may have been hidden "
    "or cancelled before that";

// Each conversion may have every core, as the others may be idle.
media::Crew crew_for(const Config::Studio& settings) {
  media::Crew crew = media::share_of_machine(std::max<std::size_t>(settings.conversions, 1));
  crew.cores = usable_cores();
  return crew;
}

// It counts the processor time that the thread has had.
clockid_t clock_of_this_thread() {
  clockid_t clock{};
  ::pthread_getcpuclockid(::pthread_self(), &clock);
  return clock;
}

std::chrono::nanoseconds time_on(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Converter::Converter(const std::string& studio, const Config::Studio& settings,
                     const media::Storage& storage, const uploads::Uploads& uploads,
                     Shelves& shelves)
    : studio_(studio + "/"),
      run_(fmt::format("{}{:08x}/", studio_, std::random_device()())),
      memory_mib_(settings.memory_mib),
      crew_(crew_for(settings)),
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
      storage_.require_own();
      const auto upload = claim_next();
      failing = false;
      if (upload) {
        attempt(*upload, stop);
        continue;
      }
      if (const auto others = next_to_help()) {
        help(*others, stop);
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
  const Seen now{upload.beat, std::chrono::steady_clock::now()};
  Seen& seen = seen_.try_emplace(upload.claim, now).first->second;
  if (seen.beat != now.beat) seen = now;
  return now.since - seen.since > kAbandonedAfter;
}

bool Converter::can_claim(const Upload& upload) {
  const auto pause = pauses_.find(upload.id);
  if (pause != pauses_.end() && std::chrono::steady_clock::now() < pause->second.end) return false;
  // A later claim under this name is that of a living twin.
  const bool predecessors = upload.claim.starts_with(studio_) && claims_at_start_ &&
                            claims_at_start_->contains(upload.claim);
  return upload.state == State::kWaiting ||
         (upload.state == State::kConverting && (predecessors || is_abandoned(upload)));
}

bool Converter::has_own_work() {
  const std::scoped_lock lock(claiming_);
  return std::ranges::any_of(uploads_.list(), std::bind_front(&Converter::can_claim, this));
}

std::optional<uploads::Upload> Converter::claim_next() {
  const std::scoped_lock lock(claiming_);
  const std::vector<Upload> all = uploads_.list();
  std::erase_if(seen_, [&](const auto& seen) {
    return std::ranges::count(all, seen.first, &Upload::claim) == 0;
  });
  std::erase_if(pauses_, [&](const auto& pause) {
    const auto upload = std::ranges::find(all, pause.first, &Upload::id);
    return upload == all.end() || !upload->pending();
  });
  if (!claims_at_start_) {
    claims_at_start_.emplace();
    for (const Upload& listed : all) claims_at_start_->insert(listed.claim);
  }
  for (const Upload& listed : all) {
    if (!can_claim(listed)) continue;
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

std::optional<uploads::Upload> Converter::next_to_help() {
  const std::scoped_lock lock(claiming_);
  if (seen_.empty()) return std::nullopt;  // No other studio converts anything.
  const std::set<std::string> in_pieces = uploads_.with_pieces();
  std::erase_if(helped_, [&](const std::string& id) { return !in_pieces.contains(id); });
  for (const std::string& id : in_pieces) {
    if (helped_.contains(id) || pauses_.contains(id)) continue;
    auto upload = uploads_.find(id);
    if (!upload || upload->state != State::kConverting || upload->claim.starts_with(run_)) continue;
    helped_.insert(id);
    return upload;
  }
  return std::nullopt;
}

// The upload's own studio meets any fault of the file's too, and is the one to report it.
void Converter::help(const Upload& upload, const std::stop_token& stop) {
  std::stop_source ended;
  const std::stop_callback on_stop(stop, [&] { ended.request_stop(); });
  const std::jthread watch([&](const std::stop_token& over) {
    // An idle worker, here or elsewhere, gets one look to take other work first.
    for (int looks_with_work = 0; rest(over, kLookEvery);) {
      try {
        const auto latest = uploads_.find(upload.id);
        looks_with_work = has_own_work() ? looks_with_work + 1 : 0;
        if (looks_with_work > 1) {
          const std::scoped_lock lock(claiming_);
          helped_.erase(upload.id);
        }
        if (!latest || !latest->pending() || lacks_room_for_pieces(latest->problem) ||
            looks_with_work > 1) {
          ended.request_stop();
        }
      } catch (const std::exception&) {
        ended.request_stop();
      }
    }
  });
  try {
    Workshop workshop(storage_, memory_mib_);
    fetch_original(upload, workshop, ended.get_token());
    PieceClerk clerk(workshop.folder(), uploads_.pieces_of(upload.id), PieceClerk::Role::kHelper,
                     pieces_made_);
    workshop.make_pieces(crew_, clerk, ended.get_token());
  } catch (const std::exception& error) {
    if (!ended.stop_requested())
      spdlog::warn("cannot help to convert upload {}: {:?}", upload.id, std::string(error.what()));
  }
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

// A worker that waits for a process or for the store wakes again and again. One whose disk hangs
// does not.
void Converter::keep_claim(const Upload& upload, clockid_t worker,
                           const std::atomic<double>& progress, std::stop_source& ended,
                           const std::stop_token& over) {
  Duration still{};
  bool hangs = false;
  for (std::chrono::nanoseconds ran{}; rest(over, kBeatEvery);) {
    const auto before = std::exchange(ran, time_on(worker));
    still = ran == before ? still + kBeatEvery : Duration();
    if (const bool now = still >= kAbandonedAfter; now != std::exchange(hangs, now))
      now ? ++hanging_ : --hanging_;
    if (ran == before) continue;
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
  if (hangs) --hanging_;
}

void Converter::attempt(const Upload& upload, const std::stop_token& stop) {
  std::stop_source ended;
  const std::stop_callback on_stop(stop, [&] { ended.request_stop(); });
  std::atomic<double> progress = 0;
  const std::jthread heart([&, worker = clock_of_this_thread()](const std::stop_token& over) {
    keep_claim(upload, worker, progress, ended, over);
  });
  std::optional<Failure> failure;
  LectureId made = 0;
  ++converting_;
  try {
    made = lecture_made_of(upload);
    if (made == 0) convert(upload, ended.get_token(), progress);
  } catch (const std::exception&) {
    failure = failure_of(upload);
  }
  --converting_;
  if (failure && !ended.stop_requested()) return give_back(upload, *failure);
  change_own(upload, [&](Upload& own) {
    own.state = failure ? State::kWaiting : State::kDone;
    own.problem.clear();
    if (made != 0) own.lecture = made;
  });
  if (!failure) delete_pieces(upload);
}

Converter::Failure Converter::failure_of(const Upload& upload) {
  try {
    throw;
  } catch (const Unconvertible& error) {
    return {kind_of(error.what()) == "other" ? Failure::Fault::kUnclear : Failure::Fault::kFile,
            error.what()};
  } catch (const media::Killed& error) {
    return {Failure::Fault::kUnclear, error.what()};
  } catch (const media::MachineFault& error) {
    return {Failure::Fault::kStudio, error.what()};
  } catch (const uploads::DamagedOriginal& error) {
    return {Failure::Fault::kUnclear, error.what()};
  } catch (const uploads::MissingPart& error) {
    return {Failure::Fault::kStudio, error.what()};
  } catch (const std::exception& error) {
    spdlog::error("cannot store upload {}: {}", upload.id, error.what());
    return {Failure::Fault::kStudio, "the server could not store it"};
  }
}

void Converter::give_back(const Upload& upload, const Failure& failure) {
  spdlog::warn("upload {} was not converted: {:?}", upload.id, failure.problem);
  const bool files_fault = failure.fault == Failure::Fault::kFile;
  if (!files_fault) {
    ++failures_;
    const std::scoped_lock lock(claiming_);
    Pause& pause = pauses_[upload.id];
    pause.length = std::clamp(2 * pause.length, 2 * kLookEvery, kLongestPause);
    pause.end = std::chrono::steady_clock::now() + pause.length;
  }
  if (files_fault || lacks_room_for_pieces(failure.problem)) delete_pieces(upload);
  change_own(upload, [&](Upload& own) {
    own.problem = failure.problem;
    if (failure.fault == Failure::Fault::kUnclear) ++own.failures;
    own.state = files_fault || own.failures >= kMostFailures ? State::kFailed : State::kWaiting;
  });
}

bool Converter::lacks_room_for_pieces(const std::string& problem) const {
  return problem == kNoRoom && !storage_.remote();
}

void Converter::delete_pieces(const Upload& upload) const try {
  uploads_.pieces_of(upload.id).delete_all();
} catch (const std::exception& error) {
  spdlog::warn("the pieces of upload {} are left to the sweep: {}", upload.id, error.what());
}

std::string Converter::fetch_original(const Upload& upload, const Workshop& workshop,
                                      const std::stop_token& stop) const {
  File copy(workshop.input(), O_WRONLY | O_CREAT | O_EXCL);
  return media::hash_all([&](const auto& hash) {
    uploads_.read_original(upload, [&](const std::string& /*key*/, std::string_view bytes) {
      copy.append(bytes);
      hash(bytes);
      if (stop.stop_requested()) throw Unconvertible("it was stopped");
      workshop.require_room();
    });
  });
}

Editions Converter::hear_cluster(const std::stop_token& stop) const {
  const auto deadline = std::chrono::steady_clock::now() + kAbandonedAfter;
  do {
    if (auto known = storage_.ask_whole_cluster()) return *std::move(known);
  } while (std::chrono::steady_clock::now() < deadline && rest(stop, kAskAgainAfter));
  throw media::MachineFault("neither a director answers, nor every edge and stream server");
}

void Converter::convert(const Upload& upload, const std::stop_token& stop,
                        std::atomic<double>& progress) {
  hear_cluster(stop);  // Or the work might be in vain.
  Workshop workshop(storage_, memory_mib_);
  const std::string hash = fetch_original(upload, workshop, stop);
  // What found no room may fit without a second copy of its pieces.
  const auto role =
      lacks_room_for_pieces(upload.problem) ? PieceClerk::Role::kAlone : PieceClerk::Role::kOwner;
  PieceClerk clerk(workshop.folder(), uploads_.pieces_of(upload.id), role, pieces_made_);
  const media::Storage::Draft draft(storage_);
  media::Lecture lecture =
      workshop.make_lecture(draft, crew_, clerk, stop, [&](double done) { progress = done; });
  if (lecture.sources.size() != 1 || !lecture.sources.front().ends_with(hash))
    throw media::MachineFault("its working copy has changed on the studio's disk");
  // A restore may have put back an upload that was cancelled since, or whose lecture was closed.
  const Editions known = hear_cluster(stop);
  const bool held_back = upload.release != media::kUnscheduled &&
                         (known.cancelled.contains(upload.mark()) ||
                          storage_.lost_a_closed_lecture_above(upload.last_lecture, known));
  const LectureId id = upload.lecture == 0 ? storage_.claim_id() : upload.lecture;
  const auto number = [&](Upload& own) {
    own.lecture = id;
    own.warnings = workshop.warnings();
    if (held_back) own.warnings.emplace_back(kHeldBack);
  };
  if (!change_own(upload, number)) throw Unconvertible("it was discarded, or taken over");
  lecture.id = id;
  lecture.title = upload.title;
  lecture.courses = {upload.course};
  lecture.release = held_back ? media::kUnscheduled : upload.release;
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
  return uploads::was_published(storage_, upload.lecture)
             ? upload.lecture
             : uploads::lecture_of(upload.id, *shelves_.look());
}

}  // namespace convoy::studio
