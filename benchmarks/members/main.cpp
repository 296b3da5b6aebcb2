// Runs the directors, the members and an edge's store client of a large cluster in virtual time,
// and prints what their decisions cost. Sockets and encryption are left out.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "roles/director/control_plane.h"
#include "roles/store/cluster.h"

namespace convoy::testing {
namespace {

struct Size {
  int edges = 200;
  int servers = 800;
  int viewers = 1'000'000;
  int starts = 4000;
  int shards = 7;
};

class Model {
 public:
  explicit Model(const Size& size) : plane_(3, size.edges, size.servers, 1, /*zones=*/3) {
    for (int index = 0; index < size.edges; ++index) edges_.push_back(fmt::format("e{}", index));
    for (int index = 0; index < size.servers; ++index)
      servers_.push_back(fmt::format("s{}", index));
    all_ = edges_;
    all_.insert(all_.end(), servers_.begin(), servers_.end());
  }

  void run(std::uint32_t each) {
    fmt::print("{:<44}{:>8}{:>18}{:>16}\n", "", "cores", "worst 100 ms, ms", "directors, MB");
    for (const NodeName& name : all_) {
      plane_.node(name).condition.has_lectures = false;
      plane_.node(name).room = name.starts_with('e') ? 2 * each : 1000;
    }
    phase("All start");
    phase("Idle, with no ingested lecture");
    Editions editions;
    for (LectureId id = 1; id <= Editions::kKept; ++id) editions.lectures[id] = {id};
    for (const NodeName& name : all_) {
      plane_.node(name).condition.has_lectures = true;
      plane_.node(name).library.read(editions);
    }
    plane_.world.run_for(2s);
    phase("Idle, with a large library");
    for (const NodeName& name : edges_) plane_.give_audience(name, each);
    phase("Full, while edges turn heavy and light", [&] {
      for (const NodeName& name : edges_)
        plane_.node(name).used = each * (75 + random_below(plane_.world.random(), 50)) / 100;
    });
    for (const NodeName& name : servers_) plane_.node(name).condition.obstacle = "no library";
    plane_.world.run_for(4s);
    phase("No stream server is ready");
    for (const NodeName& name : servers_) plane_.node(name).condition.obstacle.clear();
    plane_.kill(plane_.leaders().at(0));
    phase("Another director takes over");
  }

 private:
  std::uint64_t sent_by_directors() {
    std::uint64_t bytes = 0;
    for (const char* name : {"d0", "d1", "d2"}) bytes += plane_.world.host(name).bytes_sent();
    return bytes;
  }

  void phase(
      const char* name, const std::function<void()>& each_step = [] {}) {
    constexpr int kSteps = 60;
    const std::uint64_t sent = sent_by_directors();
    double total = 0;
    double worst = 0;
    for (int step = 0; step < kSteps; ++step) {
      each_step();
      const std::clock_t began = std::clock();
      plane_.world.run_for(100ms);
      const double taken = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
      total += taken;
      worst = std::max(worst, taken);
    }
    fmt::print("{:<44}{:>8.3f}{:>18.1f}{:>16.1f}\n", name, total / to_seconds(kSteps * 100ms),
               worst * 1000, static_cast<double>(sent_by_directors() - sent) / 1e6);
  }

  ControlPlane plane_;
  std::vector<NodeName> edges_;
  std::vector<NodeName> servers_;
  std::vector<NodeName> all_;
};

// A start makes two writes that are not gathered.
void model_saves(const Size& size) {
  using enum PositionStore::Urgency;
  std::vector<std::vector<Address>> shards(size.shards);
  for (int shard = 0; shard < size.shards; ++shard) shards[shard] = StoreCluster::shard(shard, 5);
  StoreCluster cluster(shards);
  cluster.read(key(0));
  const int seconds = promise::kSaveInterval / 1s;
  const int routine = size.viewers / size.edges;
  for (int write = 0; write < routine + 2 * seconds * size.starts / size.edges; ++write) {
    const Duration delay = random_between(cluster.world.random(), 0s, promise::kSaveInterval);
    cluster.client_host.post(delay, [&, write](Time now) {
      cluster.client.submit(now, {key(write), record(1), write < routine ? kRoutine : kSoon},
                            [](Time, const auto&) {});
    });
  }
  cluster.world.run_for(promise::kSaveInterval);
  const std::uint64_t batches = cluster.client.stats().batches;
  fmt::print("Batches a second: {} from each edge, {} at each replica\n", batches / seconds,
             batches * size.edges / size.shards / seconds);
}

}  // namespace
}  // namespace convoy::testing

int main(int argc, char** argv) try {
  convoy::testing::Size size;
  CLI::App app("The control link and the saves of a modelled cluster");
  app.option_defaults()->always_capture_default();
  app.add_option("--edges", size.edges)->check(CLI::Range(2, 10'000));
  app.add_option("--servers", size.servers)->check(CLI::Range(1, 10'000));
  app.add_option("--viewers", size.viewers)->check(CLI::Range(10'000, 10'000'000));
  app.add_option("--starts", size.starts, "In each second")->check(CLI::Range(0, 100'000));
  app.add_option("--shards", size.shards)->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argc, argv);
  convoy::testing::Model(size).run(size.viewers / size.edges);
  convoy::testing::model_saves(size);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
