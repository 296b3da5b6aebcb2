#include "app/commands/cluster_inquiry.h"

#include <spdlog/spdlog.h>

#include <map>
#include <random>

#include "adapters/auth/key_folder.h"
#include "adapters/net/event_loop.h"
#include "app/commands/admin_client.h"
#include "app/commands/taken_ids.h"
#include "protocol/routing/edition_inquiry.h"
#include "protocol/routing/member_memory.h"

namespace convoy {
namespace {

// After an inquiry that had to wait for silent nodes, so that a bulk change is not held up by each.
constexpr Duration kRestAfterSilence = 5s;
// The package's units give one in it to each node that has no `data`.
constexpr const char* kFoldersOfUnits = "/var/lib/convoy";

// Runs the loop until every node has answered, or can no longer be expected to.
struct Hearing final : Actor {
  Hearing(net::EventLoop& its_loop, bool one_is_enough)
      : loop(its_loop), one_will_do(one_is_enough) {}

  Time poll(Time now) override {
    if (now >= deadline || !inquiry.awaits_some() || (one_will_do && inquiry.heard())) loop.stop();
    return deadline;
  }

  net::EventLoop& loop;
  const bool one_will_do;
  const Time deadline = net::EventLoop::now() + EditionInquiry::kPatience;
  EditionInquiry inquiry{loop};
};

struct Heard {
  std::optional<Editions> known;
  bool in_full = false;  // From a director, or from every node that was asked.
};

Heard hear(const Config& config, const std::vector<Address>& nodes, bool one_will_do,
           const Editions& news = {}) {
  net::EventLoop loop({.cluster_secret = auth::read_cluster_secret(
                           auth::KeyFolder{config.keys.folder}.cluster_secret()),
                       .encrypt_node_links = config.cluster.encrypt,
                       .handshake_threads = 0});
  Hearing hearing(loop, one_will_do);
  loop.add(hearing);
  hearing.inquiry.ask(nodes, news);
  loop.run();
  hearing.inquiry.hang_up();
  const std::size_t answers = hearing.inquiry.answers();
  return {hearing.inquiry.heard(), answers > 0 && (one_will_do || answers == nodes.size())};
}

bool shares_a_node(const ClusterMap& map, const Config& config) {
  return std::ranges::any_of(map.nodes, [&](const auto& entry) {
    const auto own = config.nodes.find(entry.first);
    return own != config.nodes.end() &&
           with_defaults(own->second).advertise == entry.second.address;
  });
}

// What those of the nodes whose disks are on this machine knew when they stopped, by their folders.
std::map<std::filesystem::path, Editions> memories_here(const Config& config) {
  std::map<std::filesystem::path, Editions> memories;
  for (const auto& [name, node] : config.nodes) {
    const std::filesystem::path folder =
        node.data.empty() ? std::filesystem::path(kFoldersOfUnits) / name : node.data;
    const std::filesystem::path file = folder / MemberMemory::kFile;
    if (std::error_code error; !exists(file, error)) {
      if (error) spdlog::warn("cannot read what {} remembers: {}", name, error.message());
      continue;
    }
    const MemberMemory memory = MemberMemory::decode(read_file(file));
    // A unit of that name may be another cluster's.
    if (node.data.empty() && !shares_a_node(memory.map, config)) continue;
    (memories[folder] = memory.editions).merge({.highest_lecture = taken_id_in(folder)});
  }
  return memories;
}

std::optional<Editions> remembered_here(const Config& config) {
  std::optional<Editions> known;
  for (const auto& [folder, editions] : memories_here(config))
    (known ? *known : known.emplace()).merge(editions);
  return known;
}

// A sample of those that keep what they know on their disks.
std::vector<Address> edges_and_stream_servers(const Config& config) {
  std::vector<Address> nodes = admin_addresses(config, "edge", config.cluster.edges);
  std::ranges::copy(admin_addresses(config, "stream", {}), std::back_inserter(nodes));
  std::ranges::shuffle(nodes, std::random_device());
  nodes.resize(std::min(nodes.size(), EditionInquiry::kMostAsked));
  for (Address& node : nodes) node += kNodeLinkPath;
  return nodes;
}

Heard hear_cluster(const Config& config) {
  if (config.cluster.directors.empty()) return {Editions(), true};
  if (Heard heard = hear(config, config.cluster.directors, true); heard.known) return heard;
  return hear(config, edges_and_stream_servers(config), false);
}

// An earlier release answers, but knows nothing of cancellations.
bool has_taken(Heard heard, const Editions& news) {
  return heard.known && heard.known->merge(news).empty();
}

}  // namespace

std::optional<Editions> ask_for_editions(const Config& config) {
  return hear_cluster(config).known;
}

bool ClusterInquiry::tell(const Editions& news) {
  const std::scoped_lock lock(mutex_);
  if (config_.cluster.directors.empty()) return true;
  bool kept = false;
  try {
    const Time began = net::EventLoop::now();
    if (answered_ || began >= rest_until_) {
      const bool in_haste = began < tells_in_haste_until_;
      // A director answers once etcd has it.
      kept = has_taken(hear(config_, edges_and_stream_servers(config_), in_haste, news), news) ||
             has_taken(hear(config_, config_.cluster.directors, true, news), news);
      answered_ = kept;
    }
    if (const Time now = net::EventLoop::now(); now - began >= EditionInquiry::kPatience)
      tells_in_haste_until_ = now + kRestAfterSilence;
    if (kept || unheard_ == Unheard::kRefuse) return kept;
    for (const auto& [folder, editions] : memories_here(config_)) {
      leave_taken_id(folder, news.highest_lecture);
      kept = true;
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot tell the cluster of a change to its library: {}", error.what());
    return unheard_ != Unheard::kRefuse;
  }
  return kept || unheard_ == Unheard::kGoOn;
}

// A director that has just started may know less than the last.
void ClusterInquiry::learn(Editions known) {
  if (heard_) known.merge(*heard_);
  library_ = known.library;
  heard_ = std::move(known);
}

std::optional<Editions> ClusterInquiry::ask_all() {
  Heard heard = hear_cluster(config_);
  if (!heard.known || !heard.in_full) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  answered_ = true;
  learn(*std::move(heard.known));
  return heard_;
}

Editions ClusterInquiry::ask() {
  const std::scoped_lock lock(mutex_);
  if (const Time began = net::EventLoop::now(); began >= rest_until_) {
    try {
      auto known = ask_for_editions(config_);
      answered_ = known.has_value();
      if (!known && unheard_ != Unheard::kRefuse) known = remembered_here(config_);
      if (known) learn(*std::move(known));
      if (const Time now = net::EventLoop::now();
          now - began >= EditionInquiry::kPatience && (heard_ || unheard_ == Unheard::kGoOn))
        rest_until_ = now + kRestAfterSilence;
    } catch (const std::exception& error) {
      if (unheard_ == Unheard::kRefuse) throw;
      spdlog::warn("cannot ask the cluster whether the library is current: {}", error.what());
      rest_until_ = kNever;
    }
  }
  if (!heard_ && unheard_ == Unheard::kRefuse)
    throw std::runtime_error("waiting to hear which library is the cluster's");
  if (!heard_ && unheard_ == Unheard::kGoByDisks) {
    throw std::runtime_error(
        "no node answers or has its data folder here, and only they know of lectures that a "
        "restore has lost. Start the cluster, or pass --not-restored if the library is no backup");
  }
  return heard_.value_or(Editions());
}

}  // namespace convoy
