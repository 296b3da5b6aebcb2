// Runs Placement over a modelled release night, and prints what each phase costs.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/core/synthetic_library.h"
#include "protocol/routing/short_route.h"
#include "support/audience/audience_model.h"

namespace convoy {
namespace {

constexpr LectureId kNewLecture = 20'000;

void run_phase(testing::AudienceModel& model, const char* name, int seconds,
               const std::function<void()>& each_second) {
  model.totals = {};
  std::vector<Duration> times;
  for (int second = 0; second < seconds; ++second) {
    each_second();
    model.step();
    times.push_back(model.decision_time());
  }
  std::ranges::sort(times);
  const auto route = model.route_quality(kNewLecture);
  const auto& totals = model.totals;
  const auto milliseconds = [](Duration time) { return to_seconds(time) * 1000; };
  fmt::print(
      "{:<10}{:>8}{:>12}{:>10.0f}%{:>11.2f}{:>9}{:>11}{:>12}{:>7}{:>8}{:>8.0f}%{:>6.0f}%{:>11.1f}{:"
      ">8."
      "1f}{:>12.1f}{:>11.1f}{:>10}\n",
      name, seconds, totals.handed_over, totals.peak_fill * 100, totals.peak_over_mean,
      totals.changes, totals.delta_bytes / seconds,
      totals.report_bytes / seconds / model.router().edges().size(), model.bands(kNewLecture),
      route.most_bytes, route.missed_forwards * 100, route.missed_backwards * 100,
      milliseconds(times[times.size() / 2]), milliseconds(times.back()),
      milliseconds(totals.reading) / seconds, milliseconds(totals.longest_following),
      totals.standbys_moved);
  std::fflush(stdout);
}

// What the deciding thread of an edge spends on the busy lecture's routes, and on the map.
void time_answers(const Router& router) {
  const auto print = [](const char* what, const std::function<std::string()>& answer) {
    constexpr int kTimes = 100;
    const std::clock_t start = std::clock();
    std::size_t bytes = 0;
    for (int time = 0; time < kTimes; ++time) bytes += answer().size();
    fmt::print("  {}: {} bytes in {:.0f} microseconds\n", what, bytes / kTimes,
               1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / kTimes);
  };
  const auto text = [](const wire::EdgeMessage& route) { return wire::encode(route); };
  print("an edge's route", [&] {
    return text(*router.route_for_edge(router.edges().front(), {}, kNewLecture, kSyntheticFrames));
  });
  print("a page's route", [&] {
    return text(
        shorten_around(*router.route_for_page("ada", {}, kNewLecture, kSyntheticFrames, 0), 0));
  });
  print("a new map", [&] { return map_to_json(router.map(), {}); });
}

}  // namespace
}  // namespace convoy

int main(int argc, char** argv) try {
  int edges = 40;
  std::uint32_t capacity = 3000;
  double catalogue = 70'000;
  double rush = 20'000;
  std::uint32_t party = 1;
  std::uint64_t seed = 1;
  int zones = 0;
  CLI::App app("Placement over a modelled release night");
  app.option_defaults()->always_capture_default();
  app.add_option("--edges", edges)->check(CLI::Range(2, 10'000));
  app.add_option("--capacity", capacity, "Viewers an edge")->check(CLI::PositiveNumber);
  app.add_option("--catalogue", catalogue, "Viewers who arrive in the first 300 s");
  app.add_option("--rush", rush, "Viewers who start one lecture in the next 600 s");
  app.add_option("--party", party, "Viewers who act as one")->check(CLI::PositiveNumber);
  app.add_option("--zones", zones, "A whole one is lost, in place of an edge")
      ->check(CLI::Range(2, 100));
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  convoy::testing::AudienceModel model(edges, capacity, party, seed, zones);
  fmt::print(
      "phase      seconds handed over  peak fill  over mean  changes  delta B/s  report B/s  bands "
      " "
      "sent B  miss fw  miss bw  median ms  max ms  reading ms  follow ms  standbys\n");
  convoy::run_phase(model, "arrival", 300, [&] { model.add_catalogue(catalogue / 300); });
  convoy::run_phase(model, "rush", 600, [&] { model.add(convoy::kNewLecture, rush / 600, true); });
  convoy::run_phase(model, "steady", 600, [] {});
  convoy::time_answers(model.router());
  zones > 0 ? model.kill_zone("zone-1") : model.kill_edge("edge-1");
  convoy::run_phase(model, "loss", 60, [] {});
  convoy::run_phase(model, "leaving", 300, [&] { model.thin(0.01); });
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
