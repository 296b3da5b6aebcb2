#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>

#include "adapters/ingest/copying.h"
#include "adapters/ingest/export.h"
#include "adapters/ingest/extras.h"
#include "adapters/ingest/fingerprint.h"
#include "adapters/ingest/text.h"
#include "adapters/media/catalogue.h"
#include "adapters/media/description.h"
#include "adapters/media/largest_frames.h"
#include "adapters/media/search.h"
#include "adapters/media/summary.h"
#include "adapters/media/take_over.h"
#include "adapters/uploads/uploads.h"
#include "app/cli/command.h"
#include "app/commands/lecture_options.h"
#include "app/commands/lectures_copy.h"
#include "app/commands/lectures_remove.h"
#include "app/commands/restored_library.h"
#include "app/commands/tell_edges.h"

namespace convoy::media {
namespace {

constexpr int kUnconfirmed = 1;  // The change is made, but some edges may not know.

struct Options {
  LectureId id = 0;
  bool json = false;
  std::string search;
  std::string course;
  std::string from;
  std::string to;
  std::string backup_time;
};

WallTime parse_backup_time(const std::string& text) {
  if (text.empty()) return 0;
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) || time < absl::UnixEpoch() ||
      time > absl::Now())
    throw std::runtime_error("--backup-time takes a past time, like 2027-01-31T09:00:00Z");
  return absl::ToUnixMicros(time);
}

int list_lectures(const Storage& storage, const Options& options) {
  CatalogueScanner scanner(storage);
  const auto catalogue = scanner.scan();
  if (catalogue->trouble) return 2;                                    // The scanner has said why.
  if (!catalogue->listed && !storage.remote()) storage.require_own();  // It may not be mounted.
  if (scanner.reads() >= kSummarySlack) storage.summarise();
  const Query query(options.search);
  SearchForms forms;
  std::multimap<Query::Match, const Lecture*> found;
  for (const auto& [id, lecture] : catalogue->lectures) {
    if (!options.course.empty() && !lecture->in_course(options.course)) continue;
    found.emplace(forms.match(query, *lecture), lecture.get());
  }
  found.erase(Query::Match::kNone);
  auto list = nlohmann::json::array();
  if (!options.json) std::cout << table_header();
  for (const auto& [match, lecture] : found) {
    if (options.json) {
      list.push_back(describe(*lecture));
    } else {
      std::cout << table_row(*lecture);
    }
  }
  if (options.json) std::cout << nlohmann::json{{"lectures", std::move(list)}} << '\n';
  if (!catalogue->behind.empty()) spdlog::warn("{}", catalogue->complaint().value_or(""));
  return catalogue->unreadable.empty() ? 0 : 2;
}

void print_changed(const Lecture& lecture, const Options& options) {
  if (options.json) return print_json(describe(lecture));
  std::cout << table_row(lecture) << std::flush;
}

// `complete` says whether the lecture lacked anything.
int complete_lectures(const Storage& storage, const Options& options, std::string_view verb,
                      bool (*complete)(const Storage&, const Lecture&)) {
  const auto catalogue = CatalogueScanner(storage).scan();
  if (catalogue->trouble) return 2;
  bool all = catalogue->unreadable.empty();
  for (const auto& [id, lecture] : catalogue->lectures) {
    try {
      if (complete(storage, *lecture)) print_changed(storage.describe(id), options);
    } catch (const std::exception& error) {
      spdlog::error("cannot {} lecture {}: {}", verb, id, error.what());
      storage.change_mark();  // Throws if the whole store is away.
      all = false;
    }
  }
  return all ? 0 : 2;
}

std::unique_ptr<const uploads::Objects> objects_of(const Storage& storage,
                                                   const std::optional<Config>& cluster) {
  return uploads::open_objects(cluster ? cluster->library : Config::Library(), storage);
}

int enforce(const std::optional<Config>& cluster, LectureId id, const Edition& closing) {
  return !cluster || tell_edges_of_closing(*cluster, id, closing) ? 0 : kUnconfirmed;
}

void write_original(const Storage& storage, const std::optional<Config>& cluster,
                    const Options& options) {
  const Lecture lecture = storage.describe(options.id);
  if (lecture.original.empty())
    throw std::runtime_error("only a lecture that was uploaded has its original here");
  write_new_file(options.to, [&](const std::filesystem::path& part) {
    File whole(part, O_WRONLY | O_CREAT | O_EXCL);
    uploads::Uploads(*objects_of(storage, cluster))
        .for_each_part(lecture.original, [&](const std::string& /*key*/, std::string_view bytes) {
          whole.append(bytes);
        });
  });
  const std::string digest = Fingerprint::of(options.to).digest;
  if (std::ranges::count(lecture.sources, digest) == 0) {
    throw std::runtime_error("the original is damaged; " + options.to + " has what is left of it");
  }
  if (digest != lecture.sources.back())
    spdlog::warn(
        "the upload has been replaced since; `convoy lectures export` writes the present "
        "recording");
  std::cerr << fmt::format("Wrote the original of lecture {} to {}.\n", options.id, options.to);
}

int take_course_over(const Storage& storage, const Options& options) {
  const auto catalogue = CatalogueScanner(storage).scan();
  if (catalogue->trouble) return 2;
  const std::string course = checked_course(options.to);
  if (course.empty()) throw std::runtime_error("name the course that takes them over");
  const std::vector<Lecture> taken = take_over(storage, *catalogue, course, options.from);
  for (const Lecture& lecture : taken) print_changed(lecture, options);
  std::cerr << fmt::format("Lectures taken over: {}.\n", taken.size());
  return catalogue->unreadable.empty() ? 0 : 2;
}

int change_lecture(const Storage& storage, const std::optional<Config>& cluster,
                   const IngestRequest& request, const Options& options) {
  Edition edition;
  run_and_report(
      [&](const Progress& progress) {
        Ingested result = amend(storage, options.id, request, progress);
        edition = result.lecture.edition;
        return result;
      },
      fmt::format("cannot change lecture {}", options.id), options.json);
  // A command that is repeated closes nothing anew, but must wait as the first did.
  const bool may_close = request.release || request.courses || !request.removed_courses.empty() ||
                         !request.file.empty() || request.downloads == false;
  const int code = may_close && edition.closed != 0 ? enforce(cluster, options.id, edition) : 0;
  try {
    update_copies(storage, storage.describe(options.id));
  } catch (const std::exception& error) {
    spdlog::warn(
        "the change is made, but its copies wait for a studio or `convoy lectures extras`: {}",
        error.what());
  }
  return code;
}

bool add_extras_and_copies(const Storage& storage, const Lecture& lecture) {
  const bool lacked = add_extras(storage, lecture);
  return update_copies(storage, lecture) || lacked;
}

Command::Action define_lectures(CLI::App& app) {
  auto options = std::make_shared<Options>();
  auto request = std::make_shared<IngestRequest>();
  app.fallthrough();
  app.require_subcommand(0, 1);
  const auto* json =
      app.add_flag("--json", options->json, "Print descriptions, as the edges give them");
  const auto* search =
      app.add_option("--search", options->search, "List those with these words in title or course");
  const auto* course = app.add_option("--course", options->course, "List those of this course");
  const auto add = [&](const char* name, const char* summary) {
    CLI::App* command = app.add_subcommand(name, summary);
    command->add_option("id", options->id)->required();
    return command;
  };
  CLI::App* edit = add("edit", "Change a lecture's title, courses, release or captions");
  CLI::App* replace = add("replace", "Put another recording under a lecture's id");
  CLI::App* remove = add("remove", "Delete a lecture. Its id is never used again");
  CLI::App* save = add("export", "Write a lecture as an MP4 file, with its captions");
  save->add_option("file", options->to, "A new file")->required();
  CLI::App* original = add("original", "Write the file that a teacher uploaded");
  original->add_option("file", options->to, "A new file")->required();
  CLI::App* take =
      app.add_subcommand("take-over", "Give a course's lectures to its copy for a new term");
  take->add_option("from", options->from, "The old course, which can still watch them")->required();
  take->add_option("to", options->to, "The new course, which comes to own them")->required();
  CLI::App* copy = app.add_subcommand("copy", "Copy a media folder's lectures to the bucket");
  copy->add_option("folder", options->from)->required()->check(CLI::ExistingDirectory);
  CLI::App* measure =
      app.add_subcommand("measure", "Record the largest frames of lectures that lack them");
  CLI::App* extras = app.add_subcommand(
      "extras", "Give the sound alone, thumbnails and copies to lectures that lack them");
  CLI::App* restored =
      app.add_subcommand("restored", "Make nodes take a library that was restored from a backup");
  restored->add_option("--backup-time", options->backup_time,
                       "When that backup began, like 2027-01-31T09:00:00Z. It has no student who "
                       "was erased earlier");
  CLI::App* begin =
      app.add_subcommand("begin", "Begin a library in an empty folder, or name an old library");
  add_recording_options(*replace, request)->required();
  for (CLI::App* command : {edit, replace}) {
    add_description_options(*command, request);
    command->add_option("--add-course", request->added_courses, "Beside those that it is in")
        ->allow_extra_args(false);
    command->add_option("--remove-course", request->removed_courses, "It stays in the others")
        ->allow_extra_args(false);
    command->add_option("--owner", request->owner, "The course whose teachers may change it");
    command
        ->add_option("--downloads", request->downloads, "Whether students get an MP4 file and HLS")
        ->type_name("yes|no");
    command->add_option("--in-course", request->release_in, "The one course that --release is for")
        ->needs("--release");
    command->add_option("--remove-captions", request->removed_languages, "Those in this language")
        ->allow_extra_args(false);
  }
  return [=, &app, open_storage = add_storage_options(app)] {
    if (*remove && *course) {
      throw std::runtime_error(
          "`remove` deletes a lecture from all its courses, and takes no --course; `convoy "
          "lectures edit ID --remove-course CODE` takes it out of one");
    }
    for (const CLI::App* command : app.get_subcommands()) {
      for (const CLI::Option* option : {search, course, json}) {
        if (!*option || (option == json && command != save && command != original &&
                         command != restored && command != begin))
          continue;
        throw std::runtime_error(fmt::format("{} is an option of the listing, not of `{}`",
                                             option->get_name(), command->get_name()));
      }
    }
    const Access to_write = *restored || *begin || *copy ? Access::kReplace : Access::kWrite;
    const auto storage = open_storage(*save || *original ? Access::kRead : to_write);
    if (remove->parsed()) {
      const auto cluster = open_storage.cluster();
      return remove_lecture(*storage, *objects_of(*storage, cluster), cluster, options->id,
                            options->json)
                 ? 0
                 : kUnconfirmed;
    }
    if (begin->parsed()) return begin_library(*storage, open_storage.cluster()) ? 0 : kUnconfirmed;
    if (restored->parsed()) {
      const WallTime made = parse_backup_time(options->backup_time);
      const auto cluster = open_storage.cluster();
      return take_restored_library(*storage, *objects_of(*storage, cluster), cluster, made)
                 ? 0
                 : kUnconfirmed;
    }
    if (edit->parsed() || replace->parsed()) {
      if (replace->parsed() && request->file.empty()) throw std::runtime_error("name a file");
      return change_lecture(*storage, open_storage.cluster(), *request, *options);
    }
    if (save->parsed()) {
      export_mp4(*storage, options->id, options->to);
      std::cerr << fmt::format("Wrote lecture {} to {}.\n", options->id, options->to);
    } else if (original->parsed()) {
      write_original(*storage, open_storage.cluster(), *options);
    } else if (take->parsed()) {
      return take_course_over(*storage, *options);
    } else if (copy->parsed()) {
      copy_library(options->from, *storage, *objects_of(*storage, open_storage.cluster()),
                   [&](const Lecture& lecture) { print_changed(lecture, *options); });
    } else if (measure->parsed()) {
      return complete_lectures(*storage, *options, "measure", record_largest_frames);
    } else if (extras->parsed()) {
      return complete_lectures(*storage, *options, "make the extras of", add_extras_and_copies);
    } else {
      return list_lectures(*storage, *options);
    }
    return 0;
  };
}

const Command kLectures("lectures", "List, edit, replace, export or remove ingested lectures",
                        define_lectures);

}  // namespace
}  // namespace convoy::media
