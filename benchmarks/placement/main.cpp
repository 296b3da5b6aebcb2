// Runs Placement over a modelled release night, and prints what each phase costs.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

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
      "1f}{:>12.1f}{:>11.1f}\n",
      name, seconds, totals.handed_over, totals.peak_fill * 100, totals.peak_over_mean,
      totals.changes, totals.delta_bytes / seconds,
      totals.report_bytes / seconds / model.router().edges().size(), model.bands(kNewLecture),
      route.most_bytes, route.missed_forwards * 100, route.missed_backwards * 100,
      milliseconds(times[times.size() / 2]), milliseconds(times.back()),
      milliseconds(totals.reading) / seconds, milliseconds(totals.longest_following));
  std::fflush(stdout);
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
  CLI::App app("Placement over a modelled release night");
  app.option_defaults()->always_capture_default();
  app.add_option("--edges", edges)->check(CLI::Range(2, 10'000));
  app.add_option("--capacity", capacity, "Viewers an edge")->check(CLI::PositiveNumber);
  app.add_option("--catalogue", catalogue, "Viewers who arrive in the first 300 s");
  app.add_option("--rush", rush, "Viewers who start one lecture in the next 600 s");
  app.add_option("--party", party, "Viewers who act as one")->check(CLI::PositiveNumber);
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  convoy::testing::AudienceModel model(edges, capacity, party, seed);
  fmt::print(
      "phase      seconds handed over  peak fill  over mean  changes  delta B/s  report B/s  bands "
      " "
      "sent B  miss fw  miss bw  median ms  max ms  reading ms  follow ms\n");
  convoy::run_phase(model, "arrival", 300, [&] { model.add_catalogue(catalogue / 300); });
  convoy::run_phase(model, "rush", 600, [&] { model.add(convoy::kNewLecture, rush / 600, true); });
  convoy::run_phase(model, "steady", 600, [] {});
  model.kill_edge("edge-1");
  convoy::run_phase(model, "edge lost", 60, [] {});
  convoy::run_phase(model, "leaving", 300, [&] { model.thin(0.01); });
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
