#include "adapters/media/disk_source.h"

#include <spdlog/spdlog.h>

#include "adapters/media/media_folder.h"
#include "adapters/media/page_cache_cursor.h"
#include "base/core/complaints.h"

namespace convoy::media {
namespace {

// At first. The threads wait for the disk, not for a core.
constexpr std::size_t kDiskThreads = 12;
// So a file that hangs takes only a few threads, however many streams want it.
constexpr int kReadsPerLecture = 3;
constexpr Duration kWaitForTurn = 2ms;

bool lacks_descriptors(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  return system != nullptr && (system->code() == std::errc::too_many_files_open ||
                               system->code() == std::errc::too_many_files_open_in_system);
}

}  // namespace

void Failures::report(LectureId lecture, std::string_view problem) {
  const std::uint64_t count = ++count_;
  const auto now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  const auto [last, first] = reported_.try_emplace(lecture, now);
  if (!first && now - last->second < kComplaintPeriod) return;
  last->second = now;
  spdlog::error("cannot play lecture {}: {} ({} reads have failed)", lecture, problem, count);
}

void Failures::report_if_current(const Storage& storage, const Lecture& lecture,
                                 std::string_view problem) {
  try {
    if (!storage.describe(lecture.id).recording.same_as(lecture.recording)) return;
  } catch (const NoSuchLecture&) {
    return;
  } catch (const std::exception& error) {
    return report(lecture.id, fmt::format("{} ({})", problem, error.what()));
  }
  report(lecture.id, problem);
}

void Failures::report_outage(const std::string& problem) {
  const auto now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  if (now >= outage_until_) spdlog::error("{}", problem);
  outage_ = problem;
  outage_until_ = now + kComplaintPeriod;
}

std::optional<std::string> Failures::outage() const {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::steady_clock::now() >= outage_until_) return std::nullopt;
  return outage_;
}

DiskSource::DiskSource(const Storage& storage, Failures& failures)
    : storage_(storage), failures_(failures), free_threads_(kDiskThreads), threads_(kDiskThreads) {}

void DiskSource::read(Place place, std::optional<Duration> delay, std::weak_ptr<void> wanter,
                      Done done) {
  auto work = [=, this] {
    const Lecture& lecture = *place.lecture;
    if (wanter.expired()) return;
    if (!take_turn(lecture.id)) return read(place, kWaitForTurn, wanter, done);
    Block block;
    try {
      block = read_now(place);
    } catch (const std::exception& error) {
      if (lacks_descriptors(error)) {
        failures_.report_outage(fmt::format("cannot read the lectures: {}", error.what()));
      } else {
        failures_.report_if_current(storage_, lecture,
                                    fmt::format("{}; restore its folder", error.what()));
      }
    }
    end_turn(lecture.id);
    done(std::move(block));
  };
  delay ? threads_.run(*delay, std::move(work)) : threads_.run_soon(std::move(work));
}

BlockSource::Block DiskSource::read_now(const Place& place) {
  const Lecture& lecture = *place.lecture;
  std::uint64_t end = 0;  // The frames are read last.
  const auto read_range = [&](const std::string& file, std::uint64_t offset, std::size_t size) {
    end = offset + size;
    return storage_.read(lecture.id, file, offset, size);
  };
  auto payloads = read_block(read_range, lecture.recording, place.rendition, place.frame);
  const Frame next = place.frame + payloads.size();
  if (next == lecture.recording.frames || !PageCacheCursor::affordable()) {
    return {std::move(payloads)};
  }
  auto rest = std::make_shared<PageCacheCursor>(
      MediaFolder(storage_.local_folder()).path_of(lecture.id),
      lecture.recording.renditions.at(place.rendition), next, end, threads_);
  return {std::move(payloads), rest->promising() ? rest : nullptr};
}

bool DiskSource::take_turn(LectureId lecture) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  Reading& reading = reading_.try_emplace(lecture, Reading{.since = now}).first->second;
  if (now - reading.since > kHungAfter) {
    failures_.report(lecture, "its files hang; check the disk");
    reading.since = now;
  }
  if (reading.threads == kReadsPerLecture) return false;
  if (free_threads_ == 1) {
    try {
      threads_.grow();
      ++free_threads_;
    } catch (const std::system_error& error) {
      failures_.report_outage(fmt::format("cannot read more lectures at once: {}", error.what()));
    }
  }
  --free_threads_;
  ++reading.threads;
  return true;
}

void DiskSource::end_turn(LectureId lecture) {
  const std::scoped_lock lock(mutex_);
  Reading& reading = reading_.at(lecture);
  reading.since = std::chrono::steady_clock::now();
  ++free_threads_;
  if (--reading.threads == 0) reading_.erase(lecture);
}

}  // namespace convoy::media
