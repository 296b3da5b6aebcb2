#include "app/commands/layout_commands.h"

#include <fmt/format.h>

#include <iostream>
#include <random>

#include "app/cli/config_option.h"
#include "app/commands/admin_client.h"
#include "app/commands/link_cut_off.h"
#include "app/commands/tell_edges.h"
#include "roles/store/founding.h"
#include "roles/store/layout_change.h"
#include "roles/store/spent_links.h"
#include "roles/store/status_report.h"

namespace convoy::store {
namespace {

using Remarks = std::map<Address, std::string>;

// A replica that keeps stalling does not know it.
Remarks sick_replicas(const Config& config) try {
  Remarks sick;
  if (!has_director(config)) throw std::runtime_error("no director is running");
  const nlohmann::json status = AdminClient(config).call("GET", "/v1/admin/status");
  for (const nlohmann::json& node : status.at("nodes")) {
    if (node.at("role") == "store" && node.at("state") == "sick")
      sick[node.at("address")] = fmt::format("sick ({})", node.value("sickness", ""));
  }
  return sick;
} catch (const std::exception& error) {
  std::cerr << "It is not known whether a replica is sick: " << error.what() << '\n';
  return {};
}

Session::Command show_status(Session& session, bool json, Remarks remarks) {
  const Caller::Replies replies = co_await session.survey();
  if (replies.empty()) {
    throw std::runtime_error(
        "no node of store.shards answers: check that they run, and that "
        "keys.folder has their cluster secret");
  }
  for (const Address& address : session.layout().addresses()) {
    if (const std::uint32_t version = session.caller().seen(address).version;
        version != kStoreVersion)
      remarks[address] = "runs " + name_of_version(version);
  }
  const auto status = describe_status(session.layout(), replies, remarks);
  std::cout << (json ? status.dump() + '\n' : format_status(status));
  if (!status["available"]) throw std::runtime_error("the store lacks a quorum");
  co_return "";
}

// A new store has nothing else to go by, and would take today's places for expired, or refuse
// the links of hours to come.
Task<> require_right_clocks(Session& session) {
  Caller::Replies replies;
  session.set_activity("waiting for every node of store.shards to answer");
  for (Duration wait = 0s; replies.size() < session.seeds().size(); wait = 50ms) {
    co_await session.pause(wait);
    replies = co_await session.survey();
    if (session.layout().known()) co_return;  // That is refused anyway.
  }
  const Duration here(epoch_now());
  const auto is_off = [&](const auto& reply) {
    return std::chrono::abs(Duration(reply.second.status().clock()) - here) > kMostClockError;
  };
  if (std::ranges::count_if(replies, is_off) * 2 <= std::ssize(replies)) co_return;
  throw std::runtime_error(fmt::format(
      "no store is founded, as the clocks of most replicas, such as {}, differ from this machine's "
      "by more than five minutes. Put them right first",
      std::ranges::find_if(replies, is_off)->first));
}

std::string report_status(const Config& config, bool json) {
  const Remarks sick = sick_replicas(config);
  Console console(config);  // Only now, as a director may have taken its time.
  return console.run(show_status(console.session(), json, sick));
}

std::string found_new(Console& console, const Config& config) {
  const auto job = [&session = console.session()]() -> Session::Command {
    co_await require_right_clocks(session);
    std::random_device device;
    const std::string report =
        co_await found_store(session, std::uniform_int_distribution<std::uint64_t>(1)(device));
    co_return report;
  };
  std::string report = console.run(job());
  refuse_existing_links(config, report);
  Console next(config);
  next.run(list_spent_links(next.session()));
  return report;
}

std::string carry_out(Console& console, const Config& config, const LayoutChange& change) {
  std::string report =
      console.run(change_layout(console.session(), change, std::random_device()()));
  if (accepts_loss(change)) refuse_existing_links(config, report);
  return report;
}

bool has_every_quorum(const Config& config) {
  Console console(config);
  bool available = false;
  const auto look = [&session = console.session(), &available]() -> Session::Command {
    co_await session.find_layout();
    const Caller::Replies replies = co_await session.survey();
    available = describe_status(session.layout(), replies, {})["available"];
    co_return "";
  };
  console.run(look());
  return available;
}

// A run that broke off may have brought the quorum back, and still owe the cut-off for links.
std::string accept_loss(const Config& config) {
  if (has_every_quorum(config) && !may_owe_cut_off(config)) {
    return "every shard has a quorum already, so no loss is accepted and no link is refused. If an "
           "earlier run broke off while etcd was down, run `convoy links --refuse-until now`";
  }
  note_cut_off_owed(config, true);
  Console console(config);
  std::string report = carry_out(console, config, AcceptLoss());
  note_cut_off_owed(config, false);
  return report;
}

std::string reshape(Console& console, const Config& config, const LayoutChange& change) {
  const std::string message = carry_out(console, config, change);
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

  return [=](Console& console, const Config& config) {
    console.session().ignores_zones = options->ignore_zones;
    for (const auto& [name, node] : config.nodes) {
      if (!node.listen.empty() && !node.zone.empty())
        console.session().named_zones[with_defaults(node).advertise] = node.zone;
    }
    return *status    ? report_status(config, options->json)
           : *found   ? found_new(console, config)
           : *replace ? reshape(console, config, options->replacement)
           : *grow    ? reshape(console, config, options->growth)
           : *add     ? reshape(console, config, options->shard)
                      : accept_loss(config);
  };
}

}  // namespace convoy::store
