#include <iostream>

#include "adapters/auth/key_file.h"
#include "adapters/auth/key_folder.h"
#include "adapters/auth/tokens.h"
#include "app/cli/catalogue_link.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "base/core/ownership.h"

namespace convoy::auth {
namespace {

constexpr double kLongestOperatorHours = 31 * 24;

std::function<KeyFolder()> add_folder_options(CLI::App& app,
                                              const std::function<Config()>& config) {
  auto folder = std::make_shared<std::string>();
  app.add_option("--keys", *folder, "The key folder. Default: the one in the cluster's settings");
  return [folder, config] {
    return KeyFolder{folder->empty() ? config().keys.folder : std::filesystem::path(*folder)};
  };
}

Command::Action define_token(CLI::App& app) {
  struct Options {
    std::string name;
    std::vector<LectureId> lectures;
    std::vector<std::string> courses;
    bool preview = false;
    bool teacher = false;
    bool link = false;
    bool admin = false;
    bool monitor = false;
    double hours = 12;
  };
  auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The student, operator or monitoring program")->required();
  auto* lectures =
      app.add_option("--lectures", options->lectures,
                     "The permitted lectures, such as 7,12. With no --course either: all");
  lectures->delimiter(',')->allow_extra_args(false);
  auto* courses =
      app.add_option("--course", options->courses, "A permitted course. Repeat for more");
  courses->allow_extra_args(false);
  auto* admin = app.add_flag("--admin", options->admin, "To read and change the cluster");
  auto* preview = app.add_flag("--preview", options->preview,
                               "To watch the permitted lectures before their release");
  app.add_flag("--teacher", options->teacher, "Also to add and change the courses' lectures")
      ->needs(courses);
  auto* link = app.add_flag("--link", options->link,
                            "Prints an address of the catalogue, which signs in once");
  admin->excludes(lectures, courses, preview, link);
  app.add_flag("--monitor", options->monitor, "Only to read metrics, status and the dashboard")
      ->excludes(lectures, courses, preview, link, admin);
  app.add_option("--hours", options->hours, "How long it is valid")
      ->check(CLI::Range(0.001, 24.0 * 366))
      ->capture_default_str();
  const auto config = add_config_option(app);
  return [options, config, folder = add_folder_options(app, config)] {
    if (std::isnan(options->hours)) throw std::runtime_error("--hours takes a number");
    if (options->admin && options->hours > kLongestOperatorHours) {
      throw std::runtime_error(
          "a token that can drain nodes lasts 744 hours at most. For Prometheus, use --monitor");
    }
    const TokenKeys keys = TokenKeys::load(folder().token_keys());
    const WallTime expiry = std::chrono::system_clock::now() + from_seconds(options->hours * 3600);
    Grant grant{options->name, options->lectures, options->courses,
                options->preview || options->teacher, options->teacher};
    if (options->lectures.empty() && options->courses.empty()) grant.lectures.reset();
    const Scope scope = options->admin ? Scope::kOperate : Scope::kMonitor;
    const std::string token = options->admin || options->monitor
                                  ? keys.issue_admin(options->name, expiry, scope)
                              : options->link ? keys.issue_link(grant, expiry)
                                              : keys.issue_viewer(grant, expiry);
    std::cout << (options->link ? catalogue_link(config(), token) : token) << '\n';
    return 0;
  };
}

Command::Action define_keys(CLI::App& app) {
  app.require_subcommand(1)->fallthrough();
  auto hosts = std::make_shared<std::vector<std::string>>(kLoopbackHosts);
  auto id = std::make_shared<std::string>();
  auto* create = app.add_subcommand("create", "Make the secrets and certificate that are missing");
  create->add_option("--host", *hosts, "A name or address for the self-signed certificate")
      ->capture_default_str();
  auto* rotate = app.add_subcommand("rotate", "Add a token key, which signs from now on");
  const auto* admin =
      rotate->add_flag("--admin")->description("For operators' tokens instead of students'");
  auto* retire =
      app.add_subcommand("retire", "Remove a token key: its tokens and their connections end");
  retire->add_option("id", *id, "As `convoy keys list` shows it")->required();
  app.add_subcommand("list", "Show the token keys' ids");
  auto* authority = app.add_subcommand(
      "authority", "Print the certificate that clients of the admin ports should trust");
  auto* issue = app.add_subcommand(
      "issue", "Print a key and a certificate from that authority, for a member of etcd");
  issue->add_option("host", *hosts, "The names and addresses that it is for")->required();
  return [=, find_folder = add_folder_options(app, add_config_option(app))] {
    const KeyFolder folder = find_folder();
    if (authority->parsed()) {
      std::cout << folder.authority().certificate();
      return 0;
    }
    if (issue->parsed()) {
      const Certificate issued = folder.authority().issue(*hosts);
      std::cout << issued.private_key << issued.certificate;
      return 0;
    }
    act_as_owner_of(folder.path);
    if (create->parsed()) {
      folder.create_missing(*hosts);
      folder.create_missing_lti_key();
    }
    if (rotate->parsed()) folder.add_token_key(*admin ? Audience::kAdmin : Audience::kViewer);
    if (retire->parsed()) folder.retire_token_key(*id);
    const std::vector<TokenKey> keys = read_token_keys(folder.token_keys());
    for (const TokenKey& key : keys) {
      std::cout << key.id
                << (&key == signing_key(keys, audience_of(key.id)) ? " signs and verifies\n"
                                                                   : " verifies\n");
    }
    return 0;
  };
}

const Command token("token", "Issue a token for a student, an operator or monitoring",
                    define_token);
const Command keys("keys", "Make the cluster's secrets, or rotate its token keys", define_keys);

}  // namespace
}  // namespace convoy::auth
