#include "app/commands/layout_commands.h"

#include <fmt/format.h>

#include <iostream>
#include <random>

#include "app/cli/config_option.h"
#include "roles/store/founding.h"
#include "roles/store/layout_change.h"
#include "roles/store/status_report.h"

namespace convoy::store {
namespace {

Session::Command show_status(Session& session, bool json) {
  const Caller::Replies replies = co_await session.survey();
  if (replies.empty()) {
    throw std::runtime_error(
        "no node of store.shards answers: check that they run, and that "
        "keys.folder has their cluster secret");
  }
  const auto status = describe_status(session.layout(), replies);
  std::cout << (json ? status.dump() + '\n' : format_status(status));
  if (!status["available"]) throw std::runtime_error("the store lacks a quorum");
  co_return "";
}

std::string found_new(Console& console) {
  std::random_device device;
  return console.run(
      found_store(console.session(), std::uniform_int_distribution<std::uint64_t>(1)(device)));
}

std::string carry_out(Console& console, const LayoutChange& change) {
  return console.run(change_layout(console.session(), change, std::random_device()()));
}

std::string reshape(Console& console, const LayoutChange& change) {
  const std::string message = carry_out(console, change);
  std::vector<std::string> shards;
  for (const Shard& shard : console.session().layout().shards) {
    shards.push_back(fmt::format(R"(["{}"])", fmt::join(addresses_of(shard), R"(", ")")));
  }
  return fmt::format(
      "{}\nSo that nodes find the store when they next start, put this under [store] in "
      "their config:\nshards = [{}]",
      message, fmt::join(shards, ", "));
}

}  // namespace

LayoutAction add_layout_commands(CLI::App& app) {
  struct Options {
    bool json = false;
    bool ignore_zones = false;
    Replacement replacement;
    Growth growth;
    std::vector<Address> shard;
  };
  auto options = std::make_shared<Options>();
  const auto address = CLI::Validator(check_address, "HOST:PORT");

  auto* status =
      app.add_subcommand("status", "Show each replica's state, and what each shard can outlast");
  status->add_flag("--json", options->json, "Print one JSON object");
  auto* found = app.add_subcommand("found", "Begin an empty store on the nodes of store.shards");
  auto* replace = app.add_subcommand("replace", "Give a replica's place to a new store node");
  replace->add_option("old", options->replacement.leaving)->required()->check(address);
  replace->add_option("new", options->replacement.joining)->required()->check(address);
  replace->add_flag("--accept-loss", options->replacement.accept_loss,
                    "Go on although too many of the shard's other disks are new, or may be old");
  auto* grow = app.add_subcommand("grow", "Give a shard of three replicas two more");
  grow->add_option("member", options->growth.member, "Any replica of that shard")
      ->required()
      ->check(address);
  grow->add_option("new", options->growth.joining, "Two new store nodes")
      ->required()
      ->expected(kMostReplicas - kFewestReplicas)
      ->check(address);
  auto* add = app.add_subcommand("add-shard", "Move a share of the positions to new nodes");
  add->add_option("nodes", options->shard, "Five new store nodes, or three")
      ->required()
      ->expected(kFewestReplicas, kMostReplicas)
      ->check(address);
  for (CLI::App* command : {replace, grow, add}) {
    command->add_flag("--ignore-zones", options->ignore_zones,
                      "Go on although the shard would have no quorum without one zone");
  }
  app.add_subcommand("accept-loss", "Let a shard that has lost most of its disks serve again");

  return [=](Console& console) {
    console.session().ignores_zones = options->ignore_zones;
    return *status    ? console.run(show_status(console.session(), options->json))
           : *found   ? found_new(console)
           : *replace ? reshape(console, options->replacement)
           : *grow    ? reshape(console, options->growth)
           : *add     ? reshape(console, options->shard)
                      : carry_out(console, AcceptLoss());
  };
}

}  // namespace convoy::store
