#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>
#include <thread>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/tokens.h"
#include "adapters/net/http.h"
#include "app/cli/catalogue_link.h"
#include "app/cli/command.h"
#include "tools/local/audience.h"
#include "tools/local/interruption.h"
#include "tools/local/local_cluster.h"
#include "tools/trace/habits.h"
#include "tools/trace/workload.h"

namespace convoy::local {
namespace {

constexpr std::chrono::hours kLinkLifetime{24 * 7};
constexpr double kRushSeconds = 60;

struct UpOptions {
  std::filesystem::path folder = kLocalFolder;
  Demand demand;
  bool tls = false;
};

// Release night's rush in a minute: everyone starts the new lecture, and studies it.
Trace make_rush(std::size_t viewers) {
  Trace trace;
  Dice dice(1);
  for (; viewers > 0; --viewers) {
    Script viewer(trace, dice.between(0, kRushSeconds), kLectureSeconds);
    viewer.play(kNewLecture, 0);
    follow_study_habit(viewer, dice);
  }
  std::ranges::stable_sort(trace.rows, {}, &TraceRow::time);
  return trace;
}

// It signs in once. If the director gives no code, the page asks for a token.
std::string dashboard_link(LocalCluster& cluster) {
  const Config& config = cluster.config();
  const std::string page = fmt::format(
      "http://{}/", admin_address(config.nodes.at(cluster.probe().busiest("director"))));
  const std::string token =
      auth::TokenKeys::load(auth::KeyFolder{config.keys.folder}.token_keys())
          .issue_admin("local", std::chrono::system_clock::now() + 1min, auth::Scope::kOperate);
  const auto answer = net::fetch_blocking({.method = "POST",
                                           .url = page + "v1/admin/link",
                                           .headers = {{"Authorization", "Bearer " + token}},
                                           .body = issue_admin_token(config, kLinkLifetime)})
                          .response;
  return answer && answer->status == 200 ? page + "#link=" + answer->body : page;
}

void print_links(LocalCluster& cluster, const UpOptions& options) {
  const Config& config = cluster.config();
  const std::string viewer_token =
      auth::TokenKeys::load(auth::KeyFolder{config.keys.folder}.token_keys())
          .issue_link({"local-student"}, std::chrono::system_clock::now() + kLinkLifetime);
  std::cout
      << fmt::format(
             "\nConvoy is up, with {} processes. Ctrl-C stops it.\n\n"
             "Catalogue  {}\n"
             "           Once its tabs are closed, make another: convoy token local-student "
             "--link\n"
             "           To upload as a teacher: convoy token ada --course 17 --teacher --link\n\n"
             "Dashboard  {}\n\nLogs       {}\n"
             "Other commands, such as `convoy status` and `convoy ingest`, {}.\n\n",
             cluster.probe().names().size(), catalogue_link(config, viewer_token),
             dashboard_link(cluster), cluster.log_of("NAME").string(),
             options.folder == kLocalFolder
                 ? "find it from " + std::filesystem::current_path().string()
                 : "need --config " + cluster.config_file().string())
      << std::flush;
}

// Until Ctrl-C. A node that dies stays dead, so that one can watch the others carry on.
void supervise(LocalCluster& cluster, std::optional<Audience>& audience) {
  Duration next_line = 3s;
  while (!interrupted) {
    for (const std::string& name : cluster.take_ended()) {
      spdlog::warn("{} has ended. Its log is {}", name, cluster.log_of(name).string());
    }
    if (audience && audience->finished()) audience.reset();
    if (audience && audience->progress().time >= next_line) {
      std::cout << load::format_progress(audience->progress()) << std::endl;
      next_line += next_line < 90s ? 3s : 30s;
    }
    std::this_thread::sleep_for(100ms);
  }
}

int run_up(const UpOptions& options) {
  const Sizing sizing = size_cluster(options.demand, usable_cores());
  LocalCluster cluster(options.folder);
  cluster.use_tls(options.tls);
  cluster.grow_to(sizing.shape);
  cluster.provide_studio();
  auth::KeyFolder{cluster.config().keys.folder}.create_missing_lti_key();
  if (options.demand.viewers > 0) {
    cluster.config().edge.capacity = sizing.edge_capacity;
    cluster.config().stream.slots = std::max(cluster.config().stream.slots, sizing.slots.front());
  }
  cluster.start_all();
  catch_interruptions();
  print_links(cluster, options);

  std::optional<Audience> audience;
  if (const std::size_t viewers = options.demand.viewers; viewers > 0) {
    audience.emplace(cluster.config(), make_rush(viewers), viewers, load::LoadOptions{},
                     cluster.folder());
  }
  supervise(cluster, audience);
  // Killing the nodes loses nothing: a position is on disk before it is acknowledged.
  std::cout << "\nStopping. Positions and lectures stay in " << cluster.folder().string() << '\n';
  return 0;
}

Command::Action define(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  app.add_option("--folder", options->folder,
                 "Keeps the config, keys, positions, lectures and logs from one run to the next")
      ->capture_default_str();
  app.add_option("--viewers", options->demand.viewers,
                 "Simulated viewers, who all start one lecture within a minute")
      ->check(CLI::Range(0, 100'000))
      ->take_last();
  app.add_option("--edges", options->demand.edges, "At least this many")->check(CLI::Range(1, 100));
  app.add_option("--stream-servers", options->demand.stream_servers, "At least this many")
      ->check(CLI::Range(1, 200));
  app.add_flag("--tls", options->tls, "Serves viewers over TLS, with a self-signed certificate");
  return [options] { return run_up(*options); };
}

const Command command("up", "Runs a whole cluster on this machine until Ctrl-C", define);

}  // namespace
}  // namespace convoy::local
