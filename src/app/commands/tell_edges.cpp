#include "app/commands/tell_edges.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <thread>

#include "adapters/media/in_parallel.h"
#include "adapters/net/http.h"
#include "app/commands/admin_client.h"

namespace convoy {
namespace {

// An edge that has lost its director, or whose store is silent, takes a few seconds.
constexpr Duration kPatience = 10s;
constexpr std::string_view kOrders = "/v1/admin/editions/";

using Edges = std::map<std::string, Address>;  // Where to knock, by their names.

bool may_be_running(const Address& address) {
  const net::HttpResult result =
      net::fetch_blocking({.url = fmt::format("http://{}/healthz", address), .timeout = 2s});
  return !result.error.ends_with(std::strerror(ECONNREFUSED));
}

// A loopback address may be another machine's.
Address door_of(const Address& admin, const Address& advertised) {
  const auto begins = [&](const char* host) { return admin.starts_with(host); };
  return std::ranges::any_of(std::array{"127.", "localhost:", "[::1]"}, begins) ? advertised
                                                                                : admin;
}

std::vector<std::string> running(const Edges& edges) {
  std::vector<std::string> names;
  for (const auto& [name, address] : edges) names.push_back(name);
  media::in_parallel(names.size(), [&](std::size_t at) {
    if (!may_be_running(edges.at(names[at]))) names[at].clear();
  });
  std::erase(names, "");
  return names;
}

Edges configured_edges(const Config& config) {
  Edges edges;
  for (const std::string& name : nodes_with_role(config, "edge")) {
    const NodeConfig& node = config.nodes.at(name);
    edges[name] = door_of(admin_address(node), with_defaults(node).advertise);
  }
  return edges;
}

// `node` is as the director describes it.
Address door_of(const Config& config, const nlohmann::json& node) {
  Address door = door_of(node.at("admin_address"), node.at("address"));
  // A way through the proxy is never refused.
  if (door.find('/') == Address::npos) return door;
  const Edges edges = configured_edges(config);
  const auto configured = edges.find(node.at("name"));
  return configured == edges.end() ? door : configured->second;
}

// Settings with no tables for their nodes still list the edges, though not by name.
Edges listed_edges(const Config& config) {
  Edges edges = configured_edges(config);
  if (!edges.empty()) return edges;
  for (const Address& address : config.cluster.edges) edges[address] = address;
  return edges;
}

std::string closing_order(LectureId id, const Edition& edition) {
  if (edition.removed) return fmt::format("{}{}/removes/{}", kOrders, edition.closed, id);
  // A replacement is a closing, so the recording is still that of the last closing.
  return fmt::format("{}{}/closes/{}/{}", kOrders, edition.closed, id, edition.recording);
}

// Repeats the order, as the director may change. Returns the edges that have not confirmed it.
std::vector<std::string> give_order(const Config& config, const std::string& order) {
  AdminClient client(config);
  for (const auto deadline = std::chrono::steady_clock::now() + kPatience;;) {
    const nlohmann::json answer = client.call("PUT", order);
    std::vector<std::string> unaware;
    Edges down = configured_edges(config);  // A new director may never have heard of them.
    for (const nlohmann::json& name : answer.at("others")) down.erase(name.get<std::string>());
    for (const nlohmann::json& edge : answer.at("unaware")) {
      const std::string name = edge.at("name");
      if (edge.at("state") == "down") {
        down[name] = door_of(config, edge);
      } else {
        down.erase(name);
        unaware.push_back(name);
      }
    }
    if (unaware.empty() || std::chrono::steady_clock::now() >= deadline) {
      std::ranges::move(running(down), std::back_inserter(unaware));
      return unaware;
    }
    std::this_thread::sleep_for(100ms);
  }
}

bool tell_edges(const Config& config, const std::string& order) {
  std::vector<std::string> unaware;
  try {
    const bool directed = has_director(config);
    unaware = directed ? give_order(config, order) : running(listed_edges(config));
    if (!directed && !configured_directors(config).empty()) {
      fmt::print(stderr, "No director is running, so no edge was told.\n");
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "The change is made, but the director could not pass it on: {}\n",
               error.what());
    return false;
  }
  if (unaware.empty()) return true;
  fmt::print(stderr,
             "The change is made, but these edges have not confirmed it, and may serve as before "
             "until they read it: {}\n",
             fmt::join(unaware, ", "));
  return false;
}

}  // namespace

bool node_may_be_running(const Config& config, const nlohmann::json& node) {
  return may_be_running(door_of(config, node));
}

bool has_director(const Config& config) {
  return std::ranges::any_of(configured_directors(config), may_be_running) ||
         std::ranges::any_of(config.cluster.directors, may_be_running);
}

bool tell_edges_of_closing(const Config& config, LectureId id, const Edition& edition) {
  return tell_edges(config, closing_order(id, edition));
}

bool tell_edges_of_generation(const Config& config, EditionNumber generation, LibraryId library) {
  return tell_edges(config, fmt::format("{}{}/generation/{}", kOrders, generation, library));
}

void announce_closing(const Config& config, LectureId id, const Edition& edition) {
  AdminClient(config).call("PUT", closing_order(id, edition));
}

}  // namespace convoy
