#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "adapters/uploads/shut_folders.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/node/node.h"
#include "app/node/node_check.h"

namespace convoy::node {
namespace {

// The node's table in the config, under the flags that were given.
NodeConfig resolve(const Config& config, const std::string& name, const NodeConfig& flags) {
  NodeConfig node = config.nodes.contains(name) ? config.nodes.at(name) : flags;
  if (node.role != flags.role) {
    throw std::runtime_error(fmt::format("the config gives {} the role {}", name, node.role));
  }
  if (!flags.listen.empty()) node.listen = flags.listen;
  if (!flags.advertise.empty()) node.advertise = flags.advertise;
  if (!flags.admin_listen.empty()) node.admin_listen = flags.admin_listen;
  if (!flags.data.empty()) node.data = flags.data;
  if (!flags.zone.empty()) node.zone = flags.zone;
  // systemd makes this folder for each unit. A replica's positions go only where they are told to.
  const char* state = std::getenv("STATE_DIRECTORY");
  if (node.data.empty() && node.role != "store" && state != nullptr) node.data = state;
  if (node.listen.empty()) {
    throw std::runtime_error(fmt::format("give --listen, or `listen` under [nodes.{}]", name));
  }
  if (is_wildcard(with_defaults(node).advertise)) {
    throw std::runtime_error("others cannot dial a wildcard address: give --advertise HOST:PORT");
  }
  if (const std::string problem = check_zone(config, node); !problem.empty()) {
    throw std::runtime_error(fmt::format("{} {}", name, problem));
  }
  if (const std::string problem = check_doors(config, node); !problem.empty()) {
    throw std::runtime_error(problem);
  }
  return node;
}

NodeConfig with_data(NodeConfig node) {
  if (!lacks_data(node)) return node;
  throw std::runtime_error(
      "the node needs a folder, to remember closed lectures and used links through a restart: give "
      "--data, or `data` in its table");
}

// A thread that waits for a lecture's file may never come back, and has nothing to save.
void exit_soon() {
  std::thread([log = spdlog::default_logger()] {
    std::this_thread::sleep_for(1s);
    log->warn("exiting without waiting for reads of the library");
    std::_Exit(0);
  }).detach();
}

Command::Action define_role(CLI::App& app, MakeService make_service) {
  auto name = std::make_shared<std::string>();
  auto flags = std::make_shared<NodeConfig>(NodeConfig{.role = app.get_name()});
  auto read_config = add_config_option(app);
  const CLI::Validator address(check_address, "HOST:PORT");
  app.add_option("--name", *name, "Unique in the cluster. Selects [nodes.NAME] in the config")
      ->required()
      ->check(CLI::Validator(check_node_name, ""));
  app.add_option("--listen", flags->listen, "Where the node does its work")->check(address);
  app.add_option("--advertise", flags->advertise, "How others reach it. Default: --listen")
      ->check(address);
  app.add_option("--admin-listen", flags->admin_listen,
                 "Health, metrics and statistics. Default: --listen, with 1000 added to the port")
      ->check(address);
  app.add_option("--zone", flags->zone, "The rack or data centre with which it can fail")
      ->check(CLI::Validator(check_node_name, ""));
  if (flags->role != "director") {
    app.add_option("--data", flags->data,
                   flags->role == "store" ? "The folder for positions"
                                          : "Where it keeps the director's last word for a "
                                            "restart. Default: the folder that systemd gives it");
  }
  const CLI::Option* only_check = app.add_flag("--check")->description(
      "Start nothing. Load the node's config and keys on this machine, and say what was checked");
  return [=] {
    const Config config = read_config();
    const NodeConfig settings = resolve(config, *name, *flags);
    if (*only_check) {
      become_owner_of(config.keys.folder);
      check_node(read_config(), *name, settings);  // That user must be able to read it too.
      return 0;
    }
    require_settings(config, settings);
    Node node(*name, config, with_data(settings), make_service);
    if (flags->role != "store" && flags->role != "director") {
      // The folder may be on a mount that hangs.
      std::thread(uploads::shut_lectures_to_others, config.library.folder).detach();
    }
    node.run();
    if (flags->role == "stream" || flags->role == "edge") exit_soon();
    return 0;
  };
}

template <MakeService kMake>
Command::Action define(CLI::App& app) {
  return define_role(app, kMake);
}

const Command stream("stream", "Runs a stream server", define<make_stream_service>);
const Command edge("edge", "Runs an edge, to which viewers connect", define<make_edge_service>);
const Command store("store", "Runs a replica of the position store", define<make_store_service>);
const Command director("director", "Runs a director, which also serves the dashboard",
                       define<make_director_service>);
const Command studio("studio", "Runs a studio, where teachers upload and edit lectures",
                     define<make_studio_service>);

}  // namespace
}  // namespace convoy::node
