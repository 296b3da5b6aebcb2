#include <fmt/format.h>

#include <iostream>

#include "adapters/ingest/bulk.h"
#include "app/cli/command.h"
#include "app/commands/lecture_options.h"
#include "base/core/cores.h"

namespace convoy::media {
namespace {

using Kind = RowOutcome::Kind;

constexpr std::array kStatus{"added", "shared", "present", "removed", "failed"};

struct Options {
  std::string list;
  ListForm form;
  ListOptions run{.jobs = usable_cores()};
  bool json = false;
};

void print_warnings(const ListRow& row, const Warnings& warnings) {
  for (const std::string& warning : warnings) {
    std::cerr << fmt::format("warning: line {}, {:?}: {}\n", row.line, row.request.file.string(),
                             warning);
  }
}

void print_row(const ListRow& row, const RowOutcome& outcome, bool json) {
  const char* status = kStatus.at(static_cast<std::size_t>(outcome.kind));
  const std::string file = row.request.file;
  print_warnings(row, outcome.result.warnings);
  const bool failed = outcome.kind == Kind::kFailed;
  if (failed) std::cerr << fmt::format("error: line {}, {:?}: {}\n", row.line, file, outcome.error);
  if (json) {
    nlohmann::json line = failed ? nlohmann::json{{"error", outcome.error}}
                          : outcome.kind == Kind::kRemoved
                              ? nlohmann::json{{"id", outcome.result.lecture.id},
                                               {"warnings", outcome.result.warnings}}
                              : to_json(outcome.result);
    line.update({{"line", row.line}, {"file", file}, {"status", status}});
    for (const std::string& warning : row.warnings) line["warnings"].push_back(warning);
    print_json(line);
  } else if (!failed) {
    const Lecture& lecture = outcome.result.lecture;
    std::cout << fmt::format("{}\t{}\t{}\n", lecture.id, status, lecture.title) << std::flush;
  }
}

int add_list(const Storage& storage, const IngestRequest& defaults, const Options& options) {
  std::vector<ListRow> rows;
  try {
    rows = read_lecture_list(options.list, defaults, options.form);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("the list {:?}: {}", options.list, error.what()));
  }
  for (const ListRow& row : rows) print_warnings(row, row.warnings);
  std::cerr << fmt::format("Ingesting {} rows, up to {} at a time.\n", rows.size(),
                           options.run.jobs);
  // FFmpeg would size each of them, and its memory, for the whole machine.
  const Crew crew = share_of_machine(std::clamp<std::size_t>(rows.size(), 1, options.run.jobs));
  for (ListRow& row : rows) {
    row.request.threads = crew.cores;
    row.request.crew = crew;
  }
  std::map<Kind, int> counts;
  ingest_list(storage, rows, options.run, [&](const ListRow& row, const RowOutcome& outcome) {
    ++counts[outcome.kind];
    print_row(row, outcome, options.json);
  });
  std::cerr << fmt::format(
      "{} added, {} shared with another course, {} there already, {} removed earlier, {} failed.\n",
      counts[Kind::kAdded], counts[Kind::kShared], counts[Kind::kPresent], counts[Kind::kRemoved],
      counts[Kind::kFailed]);
  return counts[Kind::kFailed] == 0 ? 0 : 2;
}

Command::Action define_ingest(CLI::App& app) {
  auto request = std::make_shared<IngestRequest>();
  auto options = std::make_shared<Options>();
  auto* file = add_recording_options(app, request);
  const auto times = add_description_options(app, request);
  auto* list = app.add_option("--list", options->list,
                              "A CSV file with the columns file, title, course, release, captions "
                              "and language. Running it again adds only what is missing")
                   ->excludes(file, "--title", "--captions");
  app.add_option("--jobs", options->run.jobs,
                 "Rows of the list at a time. Default: one for each core")
      ->check(CLI::Range(1, 1024))
      ->needs(list);
  app.add_option("--encoding", options->form.encoding, "Of the list, such as windows-1252")
      ->capture_default_str()
      ->needs(list);
  app.add_option("--ignore-column", options->form.ignored_columns,
                 "A column of the list that is not for Convoy. Repeat it for more")
      ->allow_extra_args(false)
      ->needs(list);
  app.add_flag("--same-titles", options->run.same_titles,
               "Add new recordings even if lectures have their title, course and release")
      ->needs(list);
  app.add_flag("--vouch", options->run.vouch,
               "State that the files of older releases' lectures have not been edited since. It is "
               "needed once")
      ->needs(list);
  app.add_flag("--json", options->json, "Print each description and its warnings, not just the id");
  return [request, options, times, open_storage = add_storage_options(app)] {
    options->form.times = *times;
    if (!options->list.empty()) return add_list(*open_storage(Access::kWrite), *request, *options);
    if (request->file.empty()) throw std::runtime_error("name a recording, or a --list of them");
    const auto storage = open_storage(Access::kWrite);
    // As in a script whose variable is unset.
    if (request->title == "") request->title.reset();
    run_and_report([&](const Progress& progress) { return ingest(*storage, *request, progress); },
                   fmt::format("cannot add {:?}", request->file.string()), options->json);
    return 0;
  };
}

const Command kIngest("ingest", "Add recordings to the lectures, and print their ids",
                      define_ingest);

}  // namespace
}  // namespace convoy::media
