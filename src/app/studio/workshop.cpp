#include "app/studio/workshop.h"

#include "adapters/ingest/ffmpeg.h"
#include "adapters/ingest/machine_fault.h"
#include "adapters/media/media_folder.h"
#include "adapters/media/shut_folder.h"
#include "adapters/sandbox/watched_run.h"
#include "app/studio/disk_room.h"
#include "app/studio/findings.h"
#include "base/core/clock.h"

namespace convoy::studio {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestConversion = 24h;
constexpr Duration kLongestWithoutProgress = 30min;
constexpr Duration kLongestSmallTask = 1min;
constexpr std::uintmax_t kLargestSmallOutput = 16 << 20;
constexpr std::ptrdiff_t kMostFiles = 10'000;
constexpr std::size_t kMostProcesses = 32;
constexpr std::size_t kMostWarnings = 50;
constexpr std::size_t kLongestMessage = 1000;

std::uint64_t memory_in_all(std::uint32_t memory_mib) {
  return std::uint64_t{2} * memory_mib << 20U;
}

void require_small(const fs::path& file) {
  if (fs::file_size(file) > kLargestSmallOutput)
    throw Unconvertible("what it becomes is too large");
}

media::Lecture read_description(const fs::path& file) {
  if (!fs::is_regular_file(file)) throw Unconvertible("its conversion left out a file");
  require_small(file);
  const std::string text = read_file(file);
  try {
    return media::decode_lecture(media::kFirstIngestedLecture, text);
  } catch (const std::exception&) {
    throw Unconvertible("its conversion gave no description of it");
  }
}

}  // namespace

Workshop::Workshop(const media::Storage& storage, std::uint32_t memory_mib)
    : draft_(storage), memory_mib_(memory_mib) {
  media::make_shut_folder(folder_);
}

void Workshop::require_disk() const {
  std::error_code changing;
  if (fs::space(folder_, changing).available < kBytesLeftFree) throw media::MachineFault(kNoRoom);
}

void Workshop::require_room() const {
  require_disk();
  std::error_code changing;
  std::ptrdiff_t files = 0;
  for (fs::recursive_directory_iterator at(folder_, changing); at != end(at);
       at.increment(changing)) {
    if (++files > kMostFiles) throw Unconvertible("what it becomes has too many files");
  }
}

void Workshop::run(const std::vector<std::string>& task, const Watch& watch) {
  // This name stays with the running program through an upgrade.
  std::vector<std::string> command{"/proc/self/exe", "confined", folder_,
                                   std::to_string(memory_mib_)};
  command.insert(command.end(), task.begin(), task.end());
  bool done = false;
  const Time began = monotonic_now();
  const auto ending = sandbox::run_watched(
      std::move(command),
      {watch.longest, kLongestWithoutProgress, memory_in_all(memory_mib_),
       kMostProcesses + watch.cores},
      watch.stop,
      [&](std::string_view line) {
        const std::string text(line.substr(line.find(' ') + 1, kLongestMessage));
        if (line == "done") done = true;
        if (line.starts_with("error ")) throw Unconvertible(text);
        if (line.starts_with("killed ")) throw media::Killed(text);
        if (line.starts_with("unfit ")) throw media::MachineFault(text);
        if (line.starts_with("warning ") && warnings_.size() < kMostWarnings)
          warnings_.push_back(text);
        if (watch.on_line) watch.on_line(line);
      },
      watch.check);
  if (ending == sandbox::Ending::kOutOfTime) {
    if (monotonic_now() - began >= watch.longest) throw Unconvertible(kOutOfTime);
    throw media::Killed("its conversion stood still");  // For the file, or for the disk.
  }
  if (ending == sandbox::Ending::kInterrupted)
    throw media::MachineFault("its conversion was told to stop");
  if (ending == sandbox::Ending::kTooLarge)
    throw Unconvertible("its conversion took too much memory, or too many processes");
  if (!done) throw media::Killed("its conversion broke off, perhaps for want of memory");
}

void Workshop::run_conversion(const std::string& kind, const media::Crew& crew, PieceClerk& clerk,
                              const std::stop_token& stop,
                              const std::function<void(double)>& progress) {
  // The rest is for pieces that take more than was reckoned.
  const std::uint64_t planned = std::min(crew.memory_bytes, memory_in_all(memory_mib_) / 4 * 3);
  const auto on_line = [&](std::string_view line) {
    clerk.hear(line);
    if (line.starts_with("thousandths ") && progress) {
      progress(std::clamp(media::number_after(line, " ").value_or(0) / 1000, 0.0, 1.0));
    }
  };
  run({kind, "--cores", std::to_string(crew.cores), "--planned-bytes", std::to_string(planned)},
      {kLongestConversion, crew.cores, stop, on_line, [this] { require_room(); }});
}

void Workshop::make_pieces(const media::Crew& crew, PieceClerk& clerk,
                           const std::stop_token& stop) {
  run_conversion("pieces", crew, clerk, stop, {});
}

media::Lecture Workshop::make_lecture(const media::Storage::Draft& draft, const media::Crew& crew,
                                      PieceClerk& clerk, const std::stop_token& stop,
                                      const std::function<void(double)>& progress) {
  run_conversion("lecture", crew, clerk, stop, progress);
  const media::MediaFolder output(folder_ / kOutput);
  const fs::path files = output.path_of(media::kFirstIngestedLecture);
  const media::Lecture made = read_description(files / "lecture.json");
  for (const std::string& file : made.files()) {
    if (!fs::is_regular_file(files / file)) throw Unconvertible("its conversion left out a file");
    fs::rename(files / file, draft.path() / file);
  }
  // Nothing that decides who may watch comes from there.
  return {.recording = made.recording,
          .captions = made.captions,
          .chapters = made.chapters,
          .sources = made.sources};
}

std::string Workshop::make_captions(const std::string& language, Frame frames) {
  run({"captions", language, std::to_string(frames)}, {kLongestSmallTask});
  return small_output();
}

std::string Workshop::make_poster() {
  run({"poster"}, {kLongestSmallTask});
  return small_output();
}

void Workshop::mux_copies(const media::Lecture& lecture, const std::stop_token& stop) {
  write_file(input(), encode(lecture));
  run({"copies"},
      {.longest = kLongestConversion, .stop = stop, .check = [this] { require_disk(); }});
}

std::string Workshop::small_output() const {
  require_small(folder_ / kOutput);
  return read_file(folder_ / kOutput);
}

}  // namespace convoy::studio
