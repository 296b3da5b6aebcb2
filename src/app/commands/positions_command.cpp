#include <fmt/format.h>

#include <iostream>

#include "adapters/auth/sign_in.h"
#include "adapters/backups/backup_file.h"
#include "adapters/backups/rotation.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/commands/admin_client.h"
#include "app/commands/layout_commands.h"
#include "app/commands/ledger_file.h"
#include "app/commands/ledger_notes.h"
#include "app/commands/link_cut_off.h"
#include "app/commands/store_console.h"
#include "app/commands/student_viewings.h"
#include "app/commands/tell_edges.h"
#include "roles/store/backup.h"
#include "roles/store/first_issuer.h"
#include "roles/store/format_gate.h"
#include "roles/store/layout_plans.h"
#include "roles/store/restore.h"
#include "roles/store/sign_in_records.h"
#include "roles/store/spent_links.h"
#include "roles/store/student_data.h"

namespace convoy::store {
namespace {

using net::EventLoop;

// The timer does not try again after this one, which would push out the earlier nights' backups.
constexpr int kBackupLacksLedger = 3;

// Nothing if the store has not chosen, and there is no `candidate`.
std::optional<FirstIssuer> first_issuer(const Config& config,
                                        std::optional<FirstIssuer> candidate) {
  std::optional<FirstIssuer> first;
  Console console(config);
  const auto ask = [&]() -> Session::Command {
    first = co_await await_first_issuer(console.session(), candidate);
    co_return "";
  };
  console.run(ask());
  return first;
}

// `named` is the issuer on the command line, if any.
std::string stored_issuer(const Config& config, const std::string& named) {
  return named.empty() || named == config.platform.issuer ? config.platform.stored_issuer() : named;
}

Student find_student(const Config& config, const std::string& named, const StudentId& student,
                     bool will_write) {
  const std::string& present = config.platform.stored_issuer();
  const std::string issuer = stored_issuer(config, named);
  // As the edges will have it. An erasure settles that, or a restore could give its id to another.
  const FirstIssuer likely{id_of_issuer(present)};
  // A config with no issuer may only lack its [platform].
  const bool sure = !present.empty() || named == kNoIssuer;
  const auto chosen =
      first_issuer(config, will_write && sure ? std::optional(likely) : std::nullopt);
  const FirstIssuer first = chosen.value_or(likely);
  const IssuerId id = id_of_issuer(issuer);
  Student found{first.stored_id(id, student), chosen};
  if (will_write && !chosen && named.empty()) {
    found.if_unknown = fmt::format(
        "nothing is stored about {}, and neither the store nor the config names a "
        "platform. Use the edges' config, or --issuer none if that has no issuer",
        student);
  } else if (issuer == present && !present.empty()) {
    // What was saved before `former_issuer` was set has this.
    found.unused_id = first.stored_id(id_of_issuer(config.platform.issuer), student);
  } else if (!first.gives_plain_ids_to(id)) {
    found.if_unknown = fmt::format(
        "nothing is stored about {} under the issuer \"{}\", which is not the store's "
        "first, nor in [platform]. Check it, or name another with --issuer",
        student, issuer.empty() ? kNoIssuer : issuer);
  }
  return found;
}

Session::Command show_position(Session& session, PositionKey key) {
  session.set_activity("waiting for a quorum of the position's shard");
  const PositionStore::Result result = co_await session.ask(key);
  std::vector<std::string> places;
  for (const Place& place : result.record.value_or(PositionRecord()).shown()) {
    places.push_back(
        fmt::format("frame {} ({:.2f} s)", place.frame, place.frame / double{kFramesPerSecond}));
  }
  co_return places.empty() ? "no saved position"
                           : fmt::to_string(fmt::join(places, "\nalso kept: "));
}

struct LedgerOptions {
  std::filesystem::path path;
  bool lost = false;
  bool trust_clocks = false;
  std::string trouble;  // Why a backup could not use it.
};

std::string export_data(Console& console, const Config& config, const std::string& issuer,
                        const Student& student) {
  const StudentId id(without_prefix(student.stored_id));
  const std::string places =
      console.run(export_student(console.session(), student, auth::name_of_student(id)));
  auto all = nlohmann::ordered_json::parse(places);
  try {
    if (auto found = find_viewings(config, issuer, id); !found.empty())
      all["viewings"] = std::move(found);
  } catch (const std::exception& error) {
    fail_after(places, "the summaries of viewings are left out", error);
  }
  return all.dump(2);
}

std::string erase_data(Console& console, const Config& config, const std::string& issuer,
                       const Student& student, const LedgerOptions& options) {
  Ledger ledger = open_ledger(options.path);
  const bool replaces_lost = options.lost && !ledger.covers(find_layout(config).store, 0);
  std::string message =
      console.run(erase_student(console.session(), student, ledger, options.lost));
  std::optional<std::runtime_error> unnoted;
  try {
    note_current_ledger(config, options.path, console.session().layout().store,
                        replaces_lost ? LedgerState::kReplacesLost : LedgerState::kUnchecked);
  } catch (const std::exception& error) {
    unnoted.emplace(error.what());
  }
  Erasures written = ledger.erasures_under({});
  std::erase_if(written, [&](const auto& erasure) {
    return erasure.first != erasure_key(student.stored_id).student &&
           erasure.first != erasure_key(student.unused_id.value_or(student.stored_id)).student;
  });
  try {
    erase_viewings(config, issuer, StudentId(without_prefix(student.stored_id)), options.path,
                   written);
  } catch (const std::exception& error) {
    fail_after(message, "the summaries of viewings are not erased", error);
  }
  if (unnoted) fail_after(message, "an older copy of the ledger could undo that", *unnoted);
  return message;
}

// Empty if nothing is wrong with it.
std::string note_for_backup(const Config& config, const std::filesystem::path& ledger,
                            std::uint64_t store) try {
  if (note_ledger(config, ledger, store, LedgerState::kHasWhatStoreHas)) return {};
  return fmt::format(
      "{} is an outdated copy, and the store could not give it all that it lacks. Put the latest "
      "there, or erase and sign out those students again. Failing that, move it away, and begin "
      "another with `erase --new-ledger`",
      weakly_canonical(ledger).string());  // The package leaves a link, which must stay.
} catch (const std::exception& error) {
  return fmt::format("it cannot be told from an older copy, as {}", error.what());
}

std::string write_backup(Console& console, const Config& config, const std::string& path,
                         LedgerOptions& options) {
  Ledger ledger = open_ledger_for_backup(options.path, options.trouble);
  BackupFileWriter file(path);
  std::string last_page;
  std::string message =
      console.run(back_up(console.session(), ledger, [&](const std::string& entries) {
        file.append(last_page = entries);
        console.session().note_progress(EventLoop::now());  // A pipe's reader may take its time.
      }));
  file.finish();
  BackupSummary summary;
  summary.add(last_page);
  if (!summary.ledger_lines) {
    if (options.trouble.empty())
      options.trouble = fmt::format("it is not at {}", options.path.string());
  } else {
    options.trouble = note_for_backup(config, options.path, console.session().layout().store);
  }
  if (path != kStandardStream) return message;
  std::cerr << message << '\n';
  return {};
}

void tell_director_of_backup(const Config& config) try {
  if (!has_director(config)) throw std::runtime_error("no director is running");
  AdminClient(config).call("PUT", "/v1/admin/backup");
} catch (const std::exception& error) {
  std::cerr << "the backup is whole, but alerts will not know of it: " << error.what() << '\n';
}

std::string back_up(const Config& config, const std::string& target,
                    std::optional<std::size_t> keep, LedgerOptions& options) {
  const bool rotates = target != kStandardStream && std::filesystem::is_directory(target);
  if (keep && !rotates)
    throw std::runtime_error("--keep needs a folder, which " + target + " is not");
  const std::string path =
      rotates ? dated_backup(target, find_layout(config).store, std::chrono::system_clock::now())
                    .string()
              : target;
  Console console(config);
  std::string message = write_backup(console, config, path, options);
  if (keep) rotate_backups(path, *keep);
  if (options.trouble.empty()) tell_director_of_backup(config);
  return message;
}

// An earlier release's backup may not say whose students it holds.
std::optional<FirstIssuer> issuer_of_unmarked_backup(const Config& config,
                                                     const std::string& named) {
  if (!named.empty()) return FirstIssuer{id_of_issuer(stored_issuer(config, named))};
  const IssuerId none = id_of_issuer(kNoIssuer);
  const FirstIssuer likely{id_of_issuer(config.platform.stored_issuer())};
  if (likely.id == none &&
      first_issuer(config, std::nullopt).value_or(likely).gives_plain_ids_to(none)) {
    return std::nullopt;
  }
  throw std::runtime_error(
      "the backup does not say which platform its students are from: name that with --issuer URL, "
      "or with --issuer none if it had no issuer");
}

std::string restore(Console& console, const Config& config, const std::string& path,
                    const std::string& issuer, const LedgerOptions& options) {
  BackupSummary summary;
  summary.in_ledger = open_ledger(options.path).erasures_under({});
  BackupFileReader file(path, [&](std::string_view entries) { summary.add(entries); });
  // Only now, as a backup at the pipe's other end may have written it.
  if (!options.lost && summary.store &&
      open_ledger(options.path).covers(*summary.store, summary.ledger_since))
    require_current_ledger(config, options.path, *summary.store);
  Ledger ledger = open_ledger(options.path);
  if (!summary.first_issuer) {
    summary.first_issuer = issuer_of_unmarked_backup(config, issuer);
  } else if (!issuer.empty()) {
    throw std::runtime_error("the backup names its platforms itself: leave out --issuer");
  }
  summary.preferred_issuer = id_of_issuer(config.platform.stored_issuer());
  console.session().note_progress(EventLoop::now());
  const std::optional<std::uint64_t> source = summary.store;
  const std::function<std::optional<std::string>()> next = [&] { return file.next(); };
  const RestoreConsent consent{options.lost, options.trust_clocks};
  bool asks = false;
  const auto job = [&]() -> Session::Command {
    Session::Command command =
        restore(console.session(), ledger, std::move(summary), next, consent);
    try {
      co_return co_await command;
    } catch (const OnlyClocksCanTell& question) {
      asks = true;
      co_return question.what();
    }
  };
  std::string message = console.run(job());
  // The operator may answer the question without another restore.
  if (source != console.session().layout().store)
    refuse_existing_links(config, "the positions are restored");
  if (asks) throw std::runtime_error(message);
  return message;
}

// The raise is final, so it must leave a store that serves.
Session::Command raise_with_quorum(Session& session, bool ignore_silent) {
  if (ignore_silent) {
    co_await session.find_layout();
    const Caller::Replies replies = co_await session.survey();
    for (const Shard& shard : session.layout().shards) {
      if (is_quorum(shard, Roll(session.layout(), shard, replies).present)) continue;
      throw std::runtime_error(fmt::format(
          "the format cannot be raised, as too few of {} run this release to make a quorum",
          fmt::join(addresses_of(shard), ", ")));
    }
  }
  const std::string report = co_await raise_format(session, ignore_silent);
  co_return report;
}

std::string finish_upgrade(Console& console, const Config& config, bool ignore_silent) {
  // The edges need not wait for the rest.
  std::cout << console.run(raise_with_quorum(console.session(), ignore_silent)) << '\n'
            << std::flush;
  try {
    Console next(config);
    return next.run(list_spent_links(next.session()));
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("links that were spent under 0.6.0 pass for tokens, as it {}. Run this again",
                    error.what()));
  }
}

Command::Action define(CLI::App& app) {
  struct Options {
    PositionKey key;
    std::string issuer;
    std::string file;
    std::optional<std::size_t> keep;
    LedgerOptions ledger;
    bool ignore_silent = false;
  };
  auto options = std::make_shared<Options>();
  const auto student = CLI::Validator(
      [](const std::string& name) {
        return name.empty() || name.size() > kMaxStudentBytes
                   ? fmt::format("a student's id has 1 to {} bytes", kMaxStudentBytes)
                   : "";
      },
      "ID");
  app.require_subcommand(1)->fallthrough();

  const LayoutAction reshape = add_layout_commands(app);
  auto* get = app.add_subcommand("get", "Show one student's places in one lecture");
  get->add_option("student", options->key.student)->required()->check(student);
  get->add_option("lecture", options->key.lecture)->required();
  auto* show = app.add_subcommand("export", "Print all that is stored about a student, as JSON");
  show->add_option("student", options->key.student)->required()->check(student);
  auto* erase = app.add_subcommand("erase", "Erase all that is stored about a student");
  erase->add_option("student", options->key.student)->required()->check(student);
  for (CLI::App* command : {get, show, erase}) {
    command->add_option(
        "--issuer", options->issuer,
        "The student's course platform, if it is an earlier one. `none` for one with no issuer");
  }
  auto* backup = app.add_subcommand("backup", "Write every position to a new file");
  backup->add_option("file", options->file, "Or a folder, or - for standard output")->required();
  backup
      ->add_option("--keep", options->keep,
                   "Then delete all but so many of this store's backups in the folder")
      ->check(CLI::Range(1, 100'000));
  auto* put_back =
      app.add_subcommand("restore", "Write a backup's positions, beside those that are there");
  put_back->add_option("file", options->file, "Or - for standard input")->required();
  put_back->add_option(
      "--issuer", options->issuer,
      "Its students' course platform, if the backup does not say. `none` for one with no issuer");
  for (CLI::App* command : {erase, backup, put_back}) {
    command->add_option("--ledger", options->ledger.path,
                        "The ledger of erasures, in place of store.ledger");
  }
  erase->add_flag("--new-ledger", options->ledger.lost, "Begin another, as the store's is lost");
  put_back->add_flag("--without-ledger", options->ledger.lost,
                     "Go on although students who were erased after the backup may come back");
  put_back->add_flag("--trust-clocks", options->ledger.trust_clocks,
                     "Let times say whether a student saved before or after their erasure, and "
                     "whether the whole backup has expired");
  auto* raise = app.add_subcommand(
      "raise-format",
      "Let the store serve again once every replica has been upgraded. It is final");
  raise->add_flag("--ignore-silent", options->ignore_silent,
                  "Go on although a replica is down. It follows when it returns");

  return [=, read_config = add_config_option(app)] {
    const Config config = read_config();
    if (options->ledger.path.empty()) options->ledger.path = ledger_path(config);
    const Student student =
        options->key.student.empty()
            ? Student()
            : find_student(config, options->issuer, options->key.student, erase->parsed());
    Console console(config);
    const std::string message =
        *get ? console.run(
                   show_position(console.session(), {student.stored_id, options->key.lecture}))
        : *show     ? export_data(console, config, options->issuer, student)
        : *erase    ? erase_data(console, config, options->issuer, student, options->ledger)
        : *backup   ? back_up(config, options->file, options->keep, options->ledger)
        : *put_back ? restore(console, config, options->file, options->issuer, options->ledger)
        : *raise    ? finish_upgrade(console, config, options->ignore_silent)
                    : reshape(console, config);
    if (!message.empty()) std::cout << message << '\n';
    if (options->ledger.trouble.empty()) return 0;
    std::cerr << "convoy: the backup is whole, but its ledger of erasures cannot be used: "
              << options->ledger.trouble << '\n';
    return kBackupLacksLedger;
  };
}

const Command positions("positions",
                        "Inspect, erase, reshape, back up or restore the position store", define);

}  // namespace
}  // namespace convoy::store
