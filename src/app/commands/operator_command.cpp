#include <fmt/core.h>

#include <thread>

#include "adapters/net/http.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/commands/admin_client.h"
#include "app/commands/store_console.h"
#include "app/commands/table.h"
#include "app/commands/tell_edges.h"
#include "protocol/routing/condition.h"

namespace convoy {
namespace {

using nlohmann::json;

constexpr auto kReportDelay = 3s;  // A node that has just become ready may not have said so yet.

struct ClientOptions {
  AdminClient operator()() const { return {config(), *directors}; }

  std::function<Config()> config;
  std::shared_ptr<std::vector<Address>> directors;
};

ClientOptions add_client_options(CLI::App& app) {
  auto directors = std::make_shared<std::vector<Address>>();
  app.add_option("--director", *directors, "A director's admin address. Default: the config's")
      ->allow_extra_args(false)
      ->check([](const std::string& address) { return check_address(address); });
  return {add_config_option(app), directors};
}

std::string text(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void print_nodes(const json& nodes) {
  const bool zoned =
      std::ranges::any_of(nodes, [](const json& node) { return !node.value("zone", "").empty(); });
  std::vector<std::vector<std::string>> rows{{"NODE", "ROLE", "STATE", "LOAD", "ADDRESS"}};
  if (zoned) rows.back().emplace_back("ZONE");
  for (const json& node : nodes) {
    const bool loaded = node.at("capacity") > 0 && node.at("state") != "down";
    rows.push_back({node.at("name"), node.at("role"), node.at("state"),
                    loaded ? text(node.at("used")) + "/" + text(node.at("capacity")) : "-",
                    node.at("address")});
    if (zoned) rows.back().push_back(node.value("zone", ""));
  }
  print_table(rows);
}

void print_zones(const json& zones) {
  if (zones.empty()) return;
  const auto load = [](const json& need) {
    return text(need.at("needed")) + "/" + text(need.at("left"));
  };
  std::vector<std::vector<std::string>> rows{
      {"ZONE", "UP", "IF LOST", "VIEWERS/ROOM LEFT", "SLOTS/ROOM LEFT"}};
  std::string findings;
  for (const json& zone : zones) {
    const json& needs = zone.at("needs");
    rows.push_back({text(zone.at("name")), text(zone.at("nodes_up")) + "/" + text(zone.at("nodes")),
                    zone.at("nodes_up") == 0 ? "down" : text(zone.at("loss")), load(needs.at(0)),
                    load(needs.at(1))});
    for (const json& need : needs) {
      if (const std::string finding = text(need.at("finding")); !finding.empty())
        findings += fmt::format("WITHOUT {}  {}\n", text(zone.at("name")), finding);
    }
  }
  print_table(rows);
  fmt::print("{}\n", findings);
}

void print_status(const json& status) {
  const json& totals = status.at("totals");
  for (const json& trouble : status.at("troubles")) fmt::print("TROUBLE  {}\n", text(trouble));
  fmt::print("Director {}, map version {}\n", text(status.at("director")),
             text(status.at("map_version")));
  if (totals.value("complete", true)) {
    fmt::print("{} viewers connected, {} receiving, on {} streams\n", text(totals.at("viewers")),
               text(totals.at("receiving")), text(totals.at("streams")));
    if (const json origin = totals.value("origin_streams", totals.at("streams"));
        origin != totals.at("streams")) {
      fmt::print("{} of those come from stream servers, and the rest from edges' memory\n",
                 text(origin));
    }
  } else {
    fmt::print("Viewers cannot be counted until every edge has reported\n");
  }
  if (const double held_up = totals.value("held_up", 0.0); held_up > 0) {
    fmt::print("{:.0f} of those receiving ({:.1f}%) are losing the rate\n", held_up,
               100 * held_up / totals.at("receiving").get<double>());
  }
  fmt::print("\n");

  print_zones(status.value("zones", json::array()));
  print_nodes(status.at("nodes"));

  std::vector<std::vector<std::string>> lectures{
      {"LECTURE", "SPEED", "RECEIVING", "STREAMS", "EDGES"}};
  for (const json& group : status.at("lectures")) {
    lectures.push_back({text(group.at("lecture")), text(group.at("speed")) + "%",
                        text(group.at("receiving")), text(group.at("streams")),
                        text(group.at("edges"))});
  }
  if (lectures.size() == 1) return;
  fmt::print("\n");
  print_table(lectures);
}

Command::Action define_status(CLI::App& app) {
  auto as_json = std::make_shared<bool>();
  app.add_flag("--json", *as_json, "Print one JSON object");
  return [client = add_client_options(app), as_json] {
    const json status = client().call("GET", "/v1/admin/status");
    if (*as_json) {
      fmt::print("{}\n", status.dump());
    } else {
      print_status(status);
    }
    return 0;
  };
}

std::string drain_path(const std::string& node) {
  return "/v1/admin/drains/" + net::percent_encode(node);
}

// Repeats the order until it will outlast the director, who may change meanwhile.
json give_order(AdminClient& client, const std::string& method, const std::string& path) {
  constexpr auto kPatience = 15s;
  const auto start = std::chrono::steady_clock::now();
  const auto waited = [start] { return std::chrono::steady_clock::now() - start; };
  while (waited() < kPatience) {
    try {
      json node = client.call(method, path);
      if (node.value("order_kept", true)) return node;
    } catch (const AdminConflict&) {
      if (waited() >= kReportDelay) throw;
    }
    std::this_thread::sleep_for(100ms);
  }
  throw std::runtime_error(
      "the order is given, but has reached neither etcd nor the node, so a change of director "
      "would lose it");
}

void wait_until_drained(const Config& config, AdminClient& client, const std::string& name,
                        std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  json last_used;
  while (true) {
    const json node = client.call("GET", drain_path(name));
    // A node that only the director has lost serves on, and nobody learns of its drain.
    if (node.at("state") == "down" && node_may_be_running(config, node)) {
      throw std::runtime_error(fmt::format(
          "the order is kept, but the director cannot hear {}, which may still carry {}", name,
          node.at("role") == "edge" ? "viewers" : "streams"));
    }
    if (node.at("state") == "drained" || node.at("state") == "down") {
      return fmt::print("{} is {}\n", name, text(node.at("state")));
    }
    if (node.at("state") != "draining") throw std::runtime_error("the drain was called off");
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("{} still carries {}, and goes on draining", name, text(node.at("used"))));
    }
    if (node.at("used") != last_used) {
      last_used = node.at("used");
      fmt::print(stderr, "{}: {} {} left\n", name, text(last_used),
                 node.at("role") == "edge" ? "viewers" : "slots");
    }
    std::this_thread::sleep_for(500ms);
  }
}

Command::Action define_drain(CLI::App& app) {
  struct Options {
    std::string node;
    unsigned timeout_s = 300;
    bool no_wait = false;
  };
  auto options = std::make_shared<Options>();
  app.add_option("node", options->node, "The node's name")->required();
  auto* timeout = app.add_option("--timeout", options->timeout_s, "Seconds to wait for it to empty")
                      ->capture_default_str();
  app.add_flag("--no-wait", options->no_wait, "Give the order and return")->excludes(timeout);
  return [make_client = add_client_options(app), options] {
    const Config config = make_client.config();
    AdminClient client(config, *make_client.directors);
    give_order(client, "PUT", drain_path(options->node));
    if (!options->no_wait) {
      wait_until_drained(config, client, options->node, std::chrono::seconds(options->timeout_s));
    }
    return 0;
  };
}

Command::Action define_undrain(CLI::App& app) {
  auto name = std::make_shared<std::string>();
  app.add_option("node", *name, "The node's name")->required();
  return [make_client = add_client_options(app), name] {
    AdminClient client = make_client();
    json node = give_order(client, "DELETE", drain_path(*name));
    const auto deadline = std::chrono::steady_clock::now() + kReportDelay;
    while (node.at("obstacle") == kDrainingObstacle &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(100ms);
      node = client.call("GET", drain_path(*name));
    }
    const std::string obstacle = node.at("obstacle");
    fmt::print("{} is {}{}\n", *name, text(node.at("state")),
               node.at("state") == "unready" ? ": " + obstacle : "");
    return 0;
  };
}

Command::Action define_forget(CLI::App& app) {
  auto name = std::make_shared<std::string>();
  app.add_option("node", *name, "The node's name")->required();
  return [make_client = add_client_options(app), name] {
    AdminClient client = make_client();
    const json node = client.call("GET", drain_path(*name));  // Fails for a mistyped name.
    const auto has_taken_over = [&](const json& other) {
      return other.at("address") == node.at("address") && other.at("name") != *name &&
             other.at("state") == "up";
    };
    if (node.at("role") == "store" &&
        std::ranges::none_of(client.call("GET", "/v1/admin/status").at("nodes"), has_taken_over) &&
        store::find_layout(make_client.config()).seat_of(node.at("address"))) {
      throw std::runtime_error(
          "that replica still has its seat: first give it to another, with `convoy positions "
          "replace`");
    }
    give_order(client, "DELETE", "/v1/admin/nodes/" + net::percent_encode(*name));
    fmt::print("{} is forgotten\n", *name);
    return 0;
  };
}

const Command status("status", "Shows the cluster's nodes and busiest lectures", define_status);
const Command drain("drain", "Moves all load off an edge or a stream server", define_drain);
const Command undrain("undrain", "Lets a drained node take load again", define_undrain);
const Command forget("forget", "Takes a retired node off the list of nodes", define_forget);

}  // namespace
}  // namespace convoy
