#include "roles/store/storm.h"

#include <fmt/format.h>

#include <list>

#include "roles/store/cluster.h"
#include "roles/store/history.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"
#include "roles/store/planted_bugs.h"
#include "roles/store/storm_students.h"

namespace convoy::testing {
namespace {

constexpr Duration kStormLength = 8s;
constexpr std::size_t kKeys = 60;
constexpr std::size_t kClients = 3;
constexpr Day kToday = 20'000;

// Of three seeds, one has shards of five, one has three, and one has three and grows the first.
std::vector<std::vector<Address>> first_shards(std::uint32_t seed) {
  std::vector<std::vector<Address>> shards;
  while (shards.size() < 1 + seed % 2) {
    shards.push_back(StoreCluster::shard(shards.size(), seed % 3 == 0 ? 5 : 3));
  }
  return shards;
}

class Storm {
 public:
  Storm(std::uint32_t seed, Workload workload)
      : workload_(workload),
        cluster_(first_shards(seed), seed),
        groups_(cluster_.shards),
        lost_(groups_.size() + 1) {
    groups_.push_back(StoreCluster::shard(groups_.size(), chance(2) ? 5 : 3));
    growing_ = seed % 3 == 2;
    if (growing_) groups_[0] = StoreCluster::shard(0, 5);
    for (const auto& group : groups_) {
      for (const Address& address : group) add_node(address);
    }
    if (steps_clocks()) {
      world().run_for(3s);
      end_ += 3s;
    }
    while (clients_.size() < kClients) {
      clients_.emplace_back(world().host(fmt::format("client{}", clients_.size())),
                            cluster_.seeds());
      students_.add_edge(clients_.back().host, clients_.back().store);
    }
    if (chance(2)) changes_.push_back({.name = "add-shard", .start = some_time()});
    if (chance(2)) changes_.push_back({.name = "replace", .start = some_time()});
    if (growing_) changes_.push_back({.name = "grow", .start = some_time()});
    if (changes_.size() >= 2 && chance(2)) changes_.back().start = changes_[0].start + some_while();
  }

  StormResult run() {
    repeat(8ms, [this] { writes_records() ? issue_operation() : students_.act(); });
    repeat(random_between(random(), 60ms, 400ms), [this] { inject_fault(); });
    if (steps_clocks()) repeat(700ms, [this] { step_clocks(); });
    if (has_rare_faults()) repeat(500ms, [this] { inject_rare_fault(); });
    if (workload_ == Workload::kCrowdedPlaces) repeat(400ms, [this] { hang_a_disk(); });
    while (world().now() < end_) step();
    world().run_for(3s);
    const Time limit = world().now() + 60s;
    while (!settled() && world().now() < limit) step();
    if (!settled()) result_.violations.push_back("the store did not settle:" + phases());
    if (has_rare_faults()) restart_beside_hung_disk();
    read_everything();
    for (const auto& found : {history_.violations(), students_.violations()}) {
      result_.violations.insert(result_.violations.end(), found.begin(), found.end());
    }
    result_.answered = answered();
    result_.kept = students_.kept();
    result_.layout_number = layouts_.rbegin()->first;
    result_.fingerprint = world().fingerprint();
    return result_;
  }

 private:
  struct Client {
    Client(Host& host, std::vector<Address> seeds) : host(host), store(host, std::move(seeds)) {
      host.add_actor(store);
    }
    Host& host;
    store::StoreClient store;
  };
  enum class Loss : std::uint8_t { kKnown, kOldCopy };
  struct Change {
    Address name;
    Time start;
    std::optional<store::Replacement> replacement;
    std::unique_ptr<Operator<store::change_layout>> run;
    bool done = false;
  };

  World& world() { return cluster_.world; }
  Random& random() { return cluster_.world.random(); }
  std::size_t below(std::size_t bound) { return random_below(random(), bound); }
  bool chance(std::size_t one_in) { return below(one_in) == 0; }
  Time some_time() { return world().now() + random_between(random(), 0s, kStormLength / 2); }
  Duration some_while() { return random_between(random(), 1ms, chance(8) ? 2500ms : 400ms); }
  const Address& some_node() {
    return std::next(cluster_.nodes.begin(), below(cluster_.nodes.size()))->first;
  }
  Client& some_client() { return *std::next(clients_.begin(), below(kClients)); }
  void later(std::function<void()> undo) {
    world().at(world().now() + some_while(), std::move(undo));
  }

  void repeat(Duration mean_gap, const std::function<void()>& action) {
    const Time when = world().now() + random_between(random(), 0s, 2 * mean_gap);
    if (when >= end_) return;
    world().at(when, [=, this] {
      action();
      repeat(mean_gap, action);
    });
  }

  bool steps_clocks() const { return workload_ == Workload::kPlacesUnderClockSteps; }
  bool has_rare_faults() const { return workload_ == Workload::kRecordsUnderRareFaults; }
  bool writes_records() const { return workload_ == Workload::kRecords || has_rare_faults(); }

  void add_node(const Address& address) {
    SimulatedStoreNode& node = cluster_.node(address);
    if (!writes_records()) node.today = kToday;
    if (!steps_clocks()) return;
    node.retention_days = 30;
    node.start();
  }

  // One machine's, or all at once. Half of the steps mend them.
  void step_clocks() {
    const Day day = chance(2) ? kToday : kToday - 200 + below(400);
    const Address one = chance(2) ? some_node() : "";
    for (auto& [name, node] : cluster_.nodes) {
      if (one.empty() || name == one) node.today = day;
    }
    students_.set_clock_of_some_edge(chance(2) ? 0s : random_between(random(), 0s, 1h));
  }

  // A stale answer shows only until the key is written again, so each write is soon read back.
  void issue_operation() {
    const std::size_t number = chance(4) ? 0 : below(kKeys);
    if (chance(2)) return read(number);
    const std::uint64_t epoch = 1 + ++writes_ / 50 - (chance(10) ? 1 : 0);
    const PositionRecord written{.rows = {{.viewing = epoch + 1,
                                           .sequence = writes_,
                                           .frame = static_cast<Frame>(below(90'000)),
                                           .rank = epoch}}};
    Client& client = some_client();
    client.host.post({}, [=, this, &client](Time now) {
      client.store.write(now, key(number), written,
                         [=, this, judge = history_.begin(key(number), written)](
                             Time then, const PositionStore::Result& result) {
                           judge(then, result);
                           read(number);
                         });
    });
  }

  void read(std::size_t number) {
    Client& client = some_client();
    client.host.post({}, [=, this, &client](Time now) {
      client.store.read(now, key(number), now + kReadTime,
                        history_.begin(key(number), std::nullopt));
    });
  }

  void cut(const Address& from, const Address& to) {
    world().cut(from, to);
    later([=, this] { world().heal(from, to); });
  }

  void crash(SimulatedStoreNode& node) {
    node.stop();
    later([&node] {
      if (!node.running()) node.start();
    });
  }

  void inject_fault() {
    const Address& address = some_node();
    SimulatedStoreNode& node = cluster_.node(address);
    const Address& client = some_client().host.address();
    switch (below(13)) {
      case 0:
        return crash(node);
      case 1:
        if (!chance(6)) return;
        for (auto& [name, each] : cluster_.nodes) crash(each);
        return;
      case 2:
        node.host().freeze();
        return later([&node] { node.host().wake(); });
      case 3:
        node.disk().full = chance(2);
        node.disk().latency = random_between(random(), 2ms, 200ms);
        return later([&node] {
          node.disk().full = false;
          node.disk().latency = 2ms;
        });
      case 4:
        return cut(address, chance(2) ? some_node() : client);
      case 5:
        return cut(chance(2) ? some_node() : "*", client);
      case 6:
      case 7:
        // Its writes reach at most one replica of the shard for a while.
        for (const Address& member : groups_[below(groups_.size())]) {
          if (member != address) cut(client, member);
        }
        return;
      case 8:
        snapshots_[address].push_back(node.disk().contents);
        return;
      case 9:
        for (Change& change : changes_) {
          if (chance(2)) change.run.reset();
        }
        return;
      case 10:
        return ambush(below(groups_.size()));
      default:
        const std::size_t group = below(groups_.size());
        return lose_disk(group, groups_[group][below(groups_[group].size())]);
    }
  }

  void inject_rare_fault() {
    const std::size_t group = below(groups_.size());
    const Address& address = groups_[group][below(groups_[group].size())];
    if (chance(4)) return hang(cluster_.node(address), 8s);
    chance(2) ? ambush(group) : stop_as_a_peer_fails(group, address);
  }

  void hang_a_disk() {
    SimulatedDisk& disk = cluster_.node(some_node()).disk();
    disk.hang();
    later([&disk] { disk.recover(); });
  }

  // Every call that begins in the next while takes a good part of `length`.
  void hang(SimulatedStoreNode& node, Duration length) {
    node.disk().latency = length;
    later([&node] { node.disk().latency = 2ms; });
  }

  // One peer has missed its last writes, and another fails as it stops.
  void stop_as_a_peer_fails(std::size_t group, const Address& address) {
    SimulatedStoreNode& node = cluster_.node(address);
    std::vector<Address> peers = groups_[group];
    std::erase(peers, address);
    if (chance(2)) std::ranges::reverse(peers);
    for (const Client& client : clients_) cut(client.host.address(), peers.front());
    snapshots_[address] = {node.disk().contents};
    later([=, this, &node] {
      crash(cluster_.node(peers.back()));
      world().at(world().now() + random_between(random(), 0s, 50ms), [=, this, &node] {
        node.start();
        lose_disk(group, address);
      });
    });
  }

  // Four of five need no answer from the fifth.
  void restart_beside_hung_disk() {
    std::vector<Address> others = addresses_of(layouts_.rbegin()->second.shards.front());
    if (others.size() != store::kMostReplicas) return;
    SimulatedStoreNode& hung = cluster_.node(others[below(others.size())]);
    std::erase(others, hung.host().address());
    world().run_for(10s);
    hung.disk().latency = 24h;
    for (const Address& address : others) {
      if (!chance(4)) crash(cluster_.node(address));
    }
    const bool may_wait = std::ranges::any_of(lost_.front(), [this](const auto& each) {
      return !cluster_.node(each.first).disk().contents.damage.empty();
    });
    if (!cluster_.run_until_ready(others, 20s) && !may_wait)
      result_.violations.push_back("replicas did not serve after a disk hung:" + phases());
    hung.disk().latency = 2ms;
    hung.start();
  }

  // For a moment writes reach a bare quorum. Then that fails, and the others return.
  void ambush(std::size_t group) {
    std::vector<Address> members = groups_[group];
    if (group == 0 && growing_) members.resize(store::kFewestReplicas);
    for (std::size_t left = members.size(); left > 1; --left) {
      std::swap(members[left - 1], members[below(left)]);
    }
    const std::size_t absent = members.size() / 2;
    for (std::size_t index = 0; index < absent; ++index) cluster_.node(members[index]).stop();
    std::vector<SimulatedDisk::Contents> before;
    if (has_rare_faults() && chance(2)) {
      for (const Address& member : members) before.push_back(cluster_.node(member).disk().contents);
    }
    world().at(world().now() + random_between(random(), 20ms, 150ms), [=, this] {
      for (std::size_t index = 0; index < members.size(); ++index) {
        SimulatedStoreNode& node = cluster_.node(members[index]);
        if (index < absent && !node.running()) node.start();
        if (index == absent) crash(node);
        if (index <= absent) continue;
        before.empty() ? lose_disk(group, members[index])
                       : cut_log(group, members[index], before[index]);
      }
    });
  }

  bool may_lose_disk(std::size_t group, const Address& address) const {
    const std::size_t most = group == 0 && growing_ ? 1 : groups_[group].size() / 2;
    return lost_[group].size() < most && !lost_[group].contains(address);
  }

  void lose_disk(std::size_t group, const Address& address) {
    if (!may_lose_disk(group, address)) return;
    const bool second = !lost_[group].empty();
    const bool may_be_old = !second || lost_[group].begin()->second != Loss::kOldCopy;
    result_.second_disks += second ? 1 : 0;
    Loss& loss = lost_[group][address] = Loss::kKnown;
    SimulatedStoreNode& node = cluster_.node(address);
    if (chance(3)) return damage(node, group);
    const auto& old = snapshots_[address];
    if (may_be_old && !old.empty() && chance(2)) loss = Loss::kOldCopy;
    node.stop();
    node.disk().contents =
        loss == Loss::kKnown ? SimulatedDisk::Contents{} : old[below(old.size())];
    ++result_.disks_lost;
    if (chance(2)) return node.start();
    crash(node);
  }

  // The disk loses its latest writes, and knows it by its receipt.
  void cut_log(std::size_t group, const Address& address, SimulatedDisk::Contents left) {
    if (!may_lose_disk(group, address)) return;
    lost_[group][address] = Loss::kKnown;
    ++result_.disks_damaged;
    SimulatedStoreNode& node = cluster_.node(address);
    node.stop();
    if (!store::planted(store::Bug::kTrustCutLogs)) {
      left.log.clear();
      left.head = {};
      left.identity = below(~0ULL);
    }
    node.disk().contents = std::move(left);
    node.start();
  }

  // The replica runs on and does not know. Often another restarts before it has found out.
  void damage(SimulatedStoreNode& node, std::size_t group) {
    const store::Slot first = below(store::kSlots);
    const store::Slot end = first + 1 + below(store::kSlots - first);
    node.disk().contents.damage = {store::slot_boundary(first), store::slot_boundary(end)};
    ++result_.disks_damaged;
    if (chance(2)) crash(cluster_.node(groups_[group][below(groups_[group].size())]));
  }

  // The replica that leaves counts as a lost disk. It may run on, cut off from the news.
  void choose_replacement(Change& change) {
    const std::size_t group = below(cluster_.shards.size());
    Address& seat = groups_[group][below(cluster_.shards[group].size())];
    if (!may_lose_disk(group, seat)) return;
    change.replacement = {.leaving = seat, .joining = "new"};
    if (chance(2)) {
      for (const auto& [address, node] : cluster_.nodes) cut(address, seat);
    }
    seat = "new";
    lost_[group][seat] = Loss::kKnown;
    add_node(seat);
  }

  void drive(Change& change) {
    if (change.done || world().now() < change.start) return;
    if (change.run && change.run->session().outcome()) {
      change.done = change.run->session().outcome().value_or(store::Session::Outcome()).success;
      if (change.done && change.name == "grow") {
        growing_ = false;
        ++result_.growths;
      }
      change.run.reset();
      change.start = world().now() + 100ms;
      return;
    }
    const bool replaces = change.name == "replace";
    if (replaces && !change.replacement) choose_replacement(change);
    if (change.run || (replaces && !change.replacement)) return;
    const auto launch = [&](const auto& what) {
      // A new host draws its clock, and compilers evaluate arguments in different orders.
      const std::size_t seed = below(1ULL << 32);
      change.run = std::make_unique<Operator<store::change_layout>>(world().host(change.name),
                                                                    cluster_.seeds(), what, seed);
    };
    if (change.replacement) return launch(*change.replacement);
    change.name == "grow" ? launch(store::Growth{groups_[0][0], {"d0", "e0"}})
                          : launch(groups_.back());
  }

  void step() {
    // Fine enough to catch an operator between a vote and its announcement.
    const bool changing =
        std::ranges::any_of(changes_, [](const Change& change) { return change.run != nullptr; });
    world().run_for(changing ? 1ms : 10ms);
    for (Change& change : changes_) drive(change);
    for (auto& lost : lost_) {
      std::erase_if(lost, [this](const auto& each) { return is_whole(cluster_.node(each.first)); });
    }
    for (auto& [address, node] : cluster_.nodes) examine_state(node.disk().contents.state);
  }

  static bool is_whole(SimulatedStoreNode& node) {
    const auto& entries = node.disk().contents.entries;
    store::KeyRange& damage = node.disk().contents.damage;
    // Where there are no positions, there is no file to be damaged.
    if (entries.lower_bound(damage.from) == entries.lower_bound(damage.to)) damage = {};
    return node.ready() && damage.empty() && !node.disk().awaits_salvage();
  }

  void examine_state(const std::string& stored) {
    if (stored.empty() || !states_seen_.insert(stored).second) return;
    store::pb::State state;
    state.ParseFromString(stored);
    if (state.has_accepted() && world().now() < end_ && chance(3)) {
      Host& host = world().host(changes_[below(changes_.size())].name);
      host.freeze();
      later([&host] { host.wake(); });
    }
    const store::Layout layout = store::from_message(state.layout());
    layouts_.try_emplace(layout.number, layout);
    const std::string meaning = state.layout().SerializeAsString();
    if (meanings_.try_emplace(layout.number, meaning).first->second != meaning) {
      result_.violations.push_back(fmt::format("layout {} has two meanings", layout.number));
    }
  }

  bool settled() {
    return std::ranges::all_of(changes_, &Change::done) &&
           std::ranges::all_of(
               layouts_.rbegin()->second.addresses(),
               [this](const Address& address) { return cluster_.node(address).ready(); });
  }

  std::string phases() {
    std::string text;
    for (auto& [address, node] : cluster_.nodes) {
      const store::ReplicaStats stats = node.stats();
      text += fmt::format(" {} {} under {},", address, name_of(stats.phase), stats.layout_number);
    }
    return text;
  }

  std::size_t answered() const { return history_.answered() + students_.answered(); }

  void read_everything() {
    world().run_for(3s);
    const std::size_t keys = writes_records() ? kKeys : 0;
    const std::size_t expected = answered() + keys + students_.read_all();
    for (std::size_t number = 0; number < keys; ++number) read(number);
    world().run_for(1s);
    if (answered() != expected || history_.unfinished() + students_.unfinished() != 0) {
      result_.violations.emplace_back("a healed store left calls unanswered");
    }
  }

  Workload workload_;
  StoreCluster cluster_;
  // Each shard's nodes, the one that may be added included, and which have lost their disks.
  std::vector<std::vector<Address>> groups_;
  std::vector<std::map<Address, Loss>> lost_;
  bool growing_ = false;  // The first shard has yet to get its last two nodes.
  Time end_ = cluster_.world.now() + kStormLength;
  std::list<Client> clients_;
  std::vector<Change> changes_;
  std::map<Address, std::vector<SimulatedDisk::Contents>> snapshots_;
  std::set<std::string> states_seen_;
  std::map<std::uint64_t, store::Layout> layouts_;
  std::map<std::uint64_t, std::string> meanings_;
  std::uint64_t writes_ = 0;
  History history_;
  Students students_{
      world(), workload_ == Workload::kPlacesWithEarlyAnswers,
      steps_clocks() || workload_ == Workload::kCrowdedPlaces ? 2 * kMostPlaces : kMostPlaces,
      !steps_clocks()};
  StormResult result_;
};

}  // namespace

StormResult run_storm(std::uint32_t seed, Workload workload) { return Storm(seed, workload).run(); }

}  // namespace convoy::testing
