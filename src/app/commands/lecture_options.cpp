#include "app/commands/lecture_options.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <iostream>

#include "adapters/media/description.h"
#include "adapters/media/disk_library.h"
#include "adapters/uploads/shut_folders.h"
#include "app/cli/config_option.h"
#include "app/commands/cluster_inquiry.h"
#include "base/config/no_config.h"
#include "base/core/ownership.h"

namespace convoy::media {
namespace {

std::string length_text(Frame frames) {
  const Frame seconds = frames / kFramesPerSecond;
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

// One line that rewrites itself on a terminal, and a line for each tenth in a log.
class ProgressLine {
 public:
  ~ProgressLine() {
    if (terminal_) std::cerr << "\r\033[K";
  }

  void show(double done) {
    const int step = static_cast<int>(done * (terminal_ ? 100 : 10));
    if (step <= std::exchange(step_, step)) return;
    const std::chrono::duration<double> spent = std::chrono::steady_clock::now() - start_;
    const auto left = static_cast<Frame>(spent.count() * (1 - done) / done * kFramesPerSecond);
    std::cerr << fmt::format("Converting: {:3.0f}%, {} left{}", done * 100, length_text(left),
                             terminal_ ? '\r' : '\n');
  }

 private:
  const bool terminal_ = ::isatty(STDERR_FILENO) == 1;
  const std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  int step_ = 0;
};

}  // namespace

OpenStorage add_storage_options(CLI::App& app) {
  auto folder = std::make_shared<std::string>();
  app.add_option("--media", *folder, "The media folder. Default: the library in the settings");
  auto not_restored = std::make_shared<bool>();
  app.add_flag("--not-restored", *not_restored,
               "Write although no node answers: the library was not restored from a backup");
  return {folder, not_restored, add_config_option(app)};
}

std::shared_ptr<const Storage> OpenStorage::operator()(Access access) const {
  const Config::Library library = folder->empty() ? config().library : Config::Library{*folder};
  if (library.folder.empty()) throw std::runtime_error("set library.folder, or pass --media");
  if (access != Access::kRead) {
    act_as_owner_of(library.folder);
    uploads::shut_lectures_to_others(library.folder);
  }
  const auto unheard =
      *not_restored ? ClusterInquiry::Unheard::kGoOn : ClusterInquiry::Unheard::kGoByDisks;
  std::shared_ptr<ClusterKnowledge> heeded;
  try {
    if (auto settings = access == Access::kWrite ? cluster() : std::nullopt)
      heeded = std::make_shared<ClusterInquiry>(std::move(*settings), unheard);
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());  // Only a change that edges must hear needs the settings.
  }
  return open_storage(library, User::kCommand, std::move(heeded));
}

std::optional<Config> OpenStorage::cluster() const {
  if (folder->empty()) return config();
  try {
    Config found = config();
    const Config::Library& library = found.library;
    if (library.bucket.empty() && exists(library.folder) && std::filesystem::exists(*folder) &&
        std::filesystem::equivalent(library.folder, *folder)) {
      return found;
    }
  } catch (const NoConfig&) {
    return std::nullopt;  // --media needs no settings.
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("cannot tell whether {} is the cluster's library: {}", *folder, error.what()));
  }
  return std::nullopt;
}

std::shared_ptr<const TimeForm> add_description_options(
    CLI::App& app, const std::shared_ptr<IngestRequest>& request) {
  using Texts = std::vector<std::string>;
  app.add_option_function<std::string>(
      "--title", [request](const std::string& text) { request->title = text; },
      "In a new lecture, by default the file's name");
  app.add_option_function<Texts>(
         "--course", [request](const Texts& codes) { request->courses = codes; },
         "The course's code, as tokens name it. Repeat it for several. Empty for none")
      ->allow_extra_args(false);
  // CLI11 calls these in the order in which they are added.
  auto times = std::make_shared<TimeForm>();
  app.add_option("--time-zone", times->zone,
                 "Of release times that name none, such as Europe/Madrid");
  app.add_option("--date-order", times->date_order, "Of dates such as 07.01.2027")
      ->transform(CLI::IsMember({"dmy", "mdy"}, CLI::ignore_case));
  app.add_option_function<std::string>(
      "--release",
      [request, times](const std::string& text) { request->release = parse_release(text, *times); },
      "When students may begin to watch, such as 2027-02-01T18:00+01:00, or `now`");
  auto* captions = app.add_option_function<Texts>(
      "--captions",
      [request](const Texts& files) {
        for (const std::string& file : files) request->captions.push_back({file});
      },
      "A WebVTT or SubRip file. Repeat it, with --language, for each language");
  auto* language = app.add_option_function<Texts>(
      "--language",
      [request](const Texts& tags) {
        if (tags.size() != request->captions.size()) {
          throw std::runtime_error("give one --language for each --captions");
        }
        for (std::size_t at = 0; at < tags.size(); ++at) request->captions[at].language = tags[at];
      },
      "Of the captions, such as en or pt-BR");
  captions->allow_extra_args(false);
  language->allow_extra_args(false);
  return times;
}

CLI::Option* add_recording_options(CLI::App& app, const std::shared_ptr<IngestRequest>& request) {
  app.add_option(
         "--key-interval", request->key_interval,
         "Frames from one key frame to the next: more make the file smaller, and seeks dearer. "
         "In a new lecture, by default " +
             std::to_string(kKeyInterval))
      ->check(CLI::Range(1, 4 * kFramesPerSecond));
  app.add_option("--picture-track", request->tracks.picture, "Which to use, counted from 1")
      ->check(CLI::Range(1, 99));
  app.add_option("--sound-track", request->tracks.sound, "Which to use, counted from 1")
      ->check(CLI::Range(1, 99));
  // CLI11 would read a path through a stream, which stops at a space.
  return app.add_option_function<std::string>(
      "file", [request](const std::string& text) { request->file = text; },
      "A video or sound recording");
}

std::string table_header() {
  return "ID      LENGTH    PICTURE    SOUND  CAPTIONS       MB  SLOTS  TITLE\n";
}

std::string table_row(const Lecture& lecture) {
  const StoredRendition& standard = lecture.recording.standard();
  const std::string picture =
      standard.width == 0 ? "none" : fmt::format("{}x{}", standard.width, standard.height);
  std::vector<std::string> languages;
  languages.reserve(lecture.captions.size());
  for (const CaptionTrack& track : lecture.captions) languages.push_back(track.language);
  double bytes = 0;
  for (const StoredRendition& rendition : lecture.recording.renditions) bytes += rendition.bytes;
  return fmt::format(
      "{:<8}{:<10}{:<11}{:<7}{:<10}{:>7.1f}{:>7.2f}  {}{}{}\n", lecture.id,
      length_text(lecture.recording.frames), picture, lecture.recording.sound ? "yes" : "no",
      languages.empty() ? "no" : fmt::format("{}", fmt::join(languages, ",")), bytes / 1e6,
      lecture.info().millislots / 1000.0, lecture.title,
      lecture.courses.empty() ? "" : fmt::format("  [{}]", fmt::join(lecture.courses, ", ")),
      lecture.released() ? "" : fmt::format("  (opens {})", time_text(lecture.first_release())));
}

nlohmann::json to_json(const Ingested& result) {
  nlohmann::json description = describe(result.lecture);
  description["warnings"] = result.warnings;
  return description;
}

// A file's name, or a message of FFmpeg's, need not be UTF-8.
void print_json(const nlohmann::json& value) {
  std::cout << value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n'
            << std::flush;
}

void run_and_report(const std::function<Ingested(const Progress&)>& work,
                    const std::string& failure, bool json) {
  Ingested result;
  try {
    ProgressLine line;
    result = work([&](double done) { line.show(done); });
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{}: {}", failure, error.what()));
  }
  for (const std::string& warning : result.warnings) std::cerr << "warning: " << warning << '\n';
  if (json) {
    print_json(to_json(result));
  } else {
    std::cerr << table_header() << table_row(result.lecture);
    std::cout << result.lecture.id << '\n';
  }
}

}  // namespace convoy::media
