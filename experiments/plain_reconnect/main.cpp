// Compares the recovery from an edge's crash with plain reconnecting, in virtual time.
// journal/recovery.md has the results.

#include <fmt/format.h>

#include "simulation/harness/simulation.h"
#include "simulation/harness/tap.h"
#include "simulation/harness/trace_builder.h"

namespace convoy::testing {
namespace {

constexpr int kVictims = 3000;
constexpr int kSharedStreams = 100;
constexpr int kLoneViewers = 920;
constexpr Duration kFault = 4s;
constexpr Duration kEnd = 30s;

struct Method {
  const char* name;
  bool plain;
  const char* policy;
};

constexpr Method kMethods[] = {{"gathered", false, "convoy"},
                               {"plain, default planner", true, "convoy"},
                               {"plain, snapshot planner", true, "snapshot"}};

// Makes each victim name a stream that nobody else does, so that each gets one of its own. All else
// stays, the recovery reserve and later merging included.
class Estranger : public Tap {
 public:
  Estranger() : Tap([this](std::string& first) { first = estrange(first); }) {}

  void send(LinkId link, Encoding encoding, Bytes message) override {
    Tap::send(link, encoding, make_bytes(estrange(message->joined())));
  }

 private:
  std::string estrange(const std::string& text) {
    auto message = std::get<wire::PlayerMessage>(wire::decode_player_message(text));
    auto* play = std::get_if<wire::Play>(&message);
    if (play != nullptr && play->reason == wire::PlayReason::kRecover) play->stream = ++last_;
    return wire::encode(message);
  }

  StreamId last_ = 0;
};

// Streams of very uneven size: the largest has a tenth of the victims.
Trace victims_trace(std::uint32_t seed) {
  Random random(seed);
  std::vector<int> sizes(kSharedStreams, 1);
  for (int viewer = kSharedStreams; viewer < kVictims; ++viewer) {
    const std::uint64_t draw = random_below(random, kSharedStreams);
    ++sizes[draw * draw / kSharedStreams];
  }
  TraceBuilder builder(seed, "victim");
  for (int stream = 0; stream < kSharedStreams; ++stream) {
    builder.add_cohort(sizes[stream], random_between(random, 1s, 2s), 0, stream * 800);
  }
  return builder.build();
}

std::uint64_t streams_opened(const Cluster& cluster) {
  std::uint64_t opened = 0;
  for (const StreamNode& node : cluster.stream_servers) opened += node->server.stats().opened;
  return opened;
}

void run(std::uint32_t seed, std::uint32_t slots, bool freeze, const Method& method) {
  Estranger estranger;
  Shape shape{.edges = 4, .edge = {.capacity = 6000}, .stream_servers = 20, .slots = slots};
  shape.edge.planner.policy = method.policy;
  Simulation simulation(seed, shape);
  Audience merged{victims_trace(seed), kEnd, /*timeshift=*/0s};
  if (method.plain) merged.adapt = estranger.adapter();
  const std::size_t victims = simulation.add(std::move(merged));
  TraceBuilder lone(seed, "lone");
  lone.add_loners(kLoneViewers, 0s, 2s, 1);
  const std::size_t others = simulation.add({lone.build(), kEnd, /*timeshift=*/0s});
  simulation.run_until(kFault);
  Cluster& cluster = simulation.cluster();
  const std::uint64_t opened_before = streams_opened(cluster);
  freeze ? cluster.freeze(cluster.busiest_edge()) : cluster.kill(cluster.busiest_edge());
  simulation.run_until(kEnd);
  const std::uint64_t opened = streams_opened(cluster) - opened_before;
  simulation.finish();

  const check::Verdict verdict = simulation.verdict(victims);
  const check::Verdict bystanders = simulation.verdict(others);
  const std::uint64_t before = simulation.peak_streams(kFault - 100ms, kFault);
  fmt::print("| {} | {} | {} | {} | {} | {} | {} | {} | {:.2f} | {:.2f} | {} | {} |\n", 20 * slots,
             freeze ? "freeze" : "kill", method.name, seed, verdict.victims, before,
             simulation.peak_streams(kFault, kEnd), opened,
             to_seconds(verdict.recovery.quantile(0.5)), to_seconds(verdict.recovery.max),
             verdict.violations.total(), bystanders.violations.total());
  std::fflush(stdout);
}

}  // namespace
}  // namespace convoy::testing

int main(int argc, char** argv) {
  const auto seed = static_cast<std::uint32_t>(argc > 1 ? std::atoi(argv[1]) : 1);
  fmt::print(
      "| Slots | Fault | Recovery | Seed | Victims | Streams before | Peak | Opened | Median s | "
      "Worst s | "
      "Victims' violations | Others' |\n");
  for (const std::uint32_t slots : {60, 300}) {
    for (const bool freeze : {false, true}) {
      for (const auto& method : convoy::testing::kMethods) {
        convoy::testing::run(seed, slots, freeze, method);
      }
    }
  }
}
