#include <spdlog/spdlog.h>

#include <iostream>
#include <random>

#include "adapters/auth/key_folder.h"
#include "adapters/net/event_loop.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "protocol/positions/clock_epoch.h"
#include "roles/store/backup.h"
#include "roles/store/backup_file.h"
#include "roles/store/first_issuer.h"
#include "roles/store/layout_change.h"
#include "roles/store/restore.h"
#include "roles/store/status_report.h"
#include "roles/store/student_data.h"

namespace convoy::store {
namespace {

using net::EventLoop;

std::vector<Address> seeds_of(const Config& config) {
  return first_layout(config.store.shards).addresses();
}

// Runs a session on real sockets, and logs its progress.
class Console final : public Actor {
 public:
  explicit Console(const Config& config)
      : loop_({.cluster_secret =
                   auth::read_cluster_secret(auth::KeyFolder{config.keys.folder}.cluster_secret()),
               .encrypt_node_links = config.cluster.encrypt}),
        session_(loop_, seeds_of(config), EventLoop::now()) {
    loop_.add(session_);
    loop_.add(*this);
    loop_.on_signal([this] { session_.end(false, "interrupted; it is safe to run it again"); });
  }

  Session& session() { return session_; }

  // Returns the session's message, or throws it if the session failed.
  std::string run() {
    loop_.run();
    const auto [success, message] = session_.outcome().value_or(Session::Outcome());
    if (!success) throw std::runtime_error(message);
    return message;
  }

  // For calls inside the loop: an exception ends the session.
  void guard(const std::function<void()>& work) {
    try {
      work();
    } catch (const std::exception& error) {
      session_.end(false, error.what());
    }
  }

  Time poll(Time now) override {
    if (session_.outcome()) loop_.stop();
    if (now >= next_report_) {
      spdlog::info("{}", session_.activity());
      next_report_ = now + kReportPeriod;
    }
    return next_report_;
  }

 private:
  static constexpr Duration kReportPeriod = 2s;

  EventLoop loop_;
  Session session_;
  Time next_report_ = EventLoop::now() + kReportPeriod;
};

std::string show_status(Console& console, bool json) {
  Session& session = console.session();
  session.survey(EventLoop::now(), {}, [&](Time, const Caller::Replies& replies) {
    if (replies.empty()) {
      return session.end(false,
                         "no node of store.shards answers: check that they run, and that "
                         "keys.folder has their cluster secret");
    }
    const auto status = describe_status(session.layout(), replies);
    std::cout << (json ? status.dump() + '\n' : format_status(status));
    session.end(status["available"], status["available"] ? "" : "the store lacks a quorum");
  });
  return console.run();
}

struct Student {
  StudentId stored_id;
  std::string if_unknown;  // Set if nothing shows that the issuer ever had students here.
  std::optional<StudentId> unused_id;  // What was saved before `former_issuer` was set has this.
};

// Nothing if the store has not chosen, and there is no `candidate`.
std::optional<FirstIssuer> first_issuer(const Config& config,
                                        std::optional<FirstIssuer> candidate) {
  std::optional<FirstIssuer> first;
  Console console(config);
  Session& session = console.session();
  session.set_activity("asking the shards which issuer was the first");
  const Session::Task ask = [&](Time now) {
    find_first_issuer(now, session.client(), candidate, [&](Time then, const IssuerAnswer& answer) {
      if (!answer.known) return session.at(then + 100ms, ask);
      first = answer.first;
      session.end(true, "");
    });
  };
  session.await_layout(ask);
  console.run();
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
  if (will_write && !chosen && named.empty()) {
    return {first.stored_id(first.id, student),
            fmt::format("nothing is stored about {}, and neither the store nor the config names a "
                        "platform. Use the edges' config, or --issuer none if that has no issuer",
                        student)};
  }
  const IssuerId id = id_of_issuer(issuer);
  if (issuer == present && !present.empty()) {
    return {first.stored_id(id, student), "",
            first.stored_id(id_of_issuer(config.platform.issuer), student)};
  }
  if (first.gives_plain_ids_to(id)) return {first.stored_id(id, student)};
  return {
      first.stored_id(id, student),
      fmt::format("nothing is stored about {} under the issuer \"{}\", which is not the store's "
                  "first, nor in [platform]. Check it, or name another with --issuer",
                  student, issuer.empty() ? kNoIssuer : issuer)};
}

std::string show_position(Console& console, const PositionKey& key) {
  Session& session = console.session();
  session.set_activity("waiting for two replicas of the position");
  PositionStore::Callback report = [&](Time now, const PositionStore::Result& result) {
    if (!result.quorum) return session.client().read(now, key, now + 1s, report);
    if (!result.place() || key.lecture == kNoLecture) return session.end(true, "no saved position");
    session.end(true, fmt::format("frame {} ({:.2f} s)", result.record->position,
                                  result.record->position / double{kFramesPerSecond}));
  };
  session.client().read(EventLoop::now(), key, EventLoop::now() + 1s, report);
  return console.run();
}

std::string handle_student(Console& console, StudentData::Action action, const Student& student) {
  const StudentData job(console.session(), action, student.stored_id,
                        {epoch_now(), student.if_unknown, student.unused_id});
  return console.run();
}

template <typename Change>
std::string change_layout(Console& console, const Change& change) {
  const LayoutChange job(console.session(), change, std::random_device()());
  const std::string message = console.run();
  std::vector<std::string> shards;
  for (const Shard& shard : console.session().layout().shards) {
    shards.push_back(
        fmt::format(R"(["{}", "{}", "{}"])", shard[0].address, shard[1].address, shard[2].address));
  }
  return fmt::format(
      "{}\nSo that nodes find the store when they next start, put this under [store] in "
      "their config:\nshards = [{}]",
      message, fmt::join(shards, ", "));
}

std::string back_up(Console& console, const std::string& path) {
  BackupFileWriter file(path);
  const Backup job(
      console.session(),
      [&](const std::string& entries) {
        console.guard([&] { file.append(entries); });
        console.session().note_progress(EventLoop::now());  // A pipe's reader may take its time.
      },
      epoch_now());
  std::string message = console.run();
  file.finish();
  if (path != kStandardStream) return message;
  std::cerr << message << '\n';
  return {};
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
                    const std::string& issuer) {
  BackupFileReader file(path);
  BackupSummary summary = file.summary();
  if (!summary.first_issuer) {
    summary.first_issuer = issuer_of_unmarked_backup(config, issuer);
  } else if (!issuer.empty()) {
    throw std::runtime_error("the backup names its platforms itself: leave out --issuer");
  }
  summary.preferred_issuer = id_of_issuer(config.platform.stored_issuer());
  console.session().note_progress(EventLoop::now());
  const Restore job(console.session(), std::move(summary), [&] {
    std::optional<std::string> entries;
    console.guard([&] { entries = file.next(); });
    return entries;
  });
  return console.run();
}

Command::Action define(CLI::App& app) {
  struct Options {
    bool json = false;
    PositionKey key;
    std::string issuer;
    Replacement replacement;
    std::vector<Address> shard;
    std::string file;
  };
  auto options = std::make_shared<Options>();
  const auto address = CLI::Validator(check_address, "HOST:PORT");
  const auto student = CLI::Validator(
      [](const std::string& name) {
        return name.empty() || name.size() > kMaxStudentBytes
                   ? fmt::format("a student's id has 1 to {} bytes", kMaxStudentBytes)
                   : "";
      },
      "ID");
  app.require_subcommand(1)->fallthrough();

  auto* status = app.add_subcommand("status", "Show the layout and the state of each replica");
  status->add_flag("--json", options->json, "Print one JSON object");
  auto* get = app.add_subcommand("get", "Show one student's position in one lecture");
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
  auto* replace = app.add_subcommand("replace", "Give a replica's place to a new store node");
  replace->add_option("old", options->replacement.leaving)->required()->check(address);
  replace->add_option("new", options->replacement.joining)->required()->check(address);
  replace->add_flag("--accept-loss", options->replacement.accept_loss,
                    "Go on although another of the shard's disks is new, or may be old");
  auto* add = app.add_subcommand("add-shard", "Move a share of the positions to three new nodes");
  add->add_option("nodes", options->shard)->required()->expected(kReplicas)->check(address);
  auto* backup = app.add_subcommand("backup", "Write every position to a new file");
  backup->add_option("file", options->file, "Or - for standard output")->required();
  auto* put_back =
      app.add_subcommand("restore", "Write a backup's positions, keeping any that are newer");
  put_back->add_option("file", options->file, "Or - for standard input")->required();
  put_back->add_option(
      "--issuer", options->issuer,
      "Its students' course platform, if the backup does not say. `none` for one with no issuer");

  return [=, read_config = add_config_option(app)] {
    const Config config = read_config();
    const Student student =
        options->key.student.empty()
            ? Student()
            : find_student(config, options->issuer, options->key.student, erase->parsed());
    Console console(config);
    const std::string message =
        *status    ? show_status(console, options->json)
        : *get     ? show_position(console, {student.stored_id, options->key.lecture})
        : *show    ? handle_student(console, StudentData::Action::kExport, student)
        : *erase   ? handle_student(console, StudentData::Action::kErase, student)
        : *replace ? change_layout(console, options->replacement)
        : *add     ? change_layout(console, options->shard)
        : *backup  ? back_up(console, options->file)
                   : restore(console, config, options->file, options->issuer);
    if (!message.empty()) std::cout << message << '\n';
    return 0;
  };
}

const Command positions("positions",
                        "Inspect, erase, reshape, back up or restore the position store", define);

}  // namespace
}  // namespace convoy::store
