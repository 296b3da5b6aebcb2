#include <fmt/format.h>
#include <fmt/ranges.h>
#include "simulation/scenario.h"
namespace convoy::testing {
namespace {
int env(const char* n, int d) {
  const char* v = getenv(n);
  return v ? atoi(v) : d;
}
TEST(StallingMachines, Count) {
  const int seed = env("SEED", 1);
  const Duration end = env("END", 60) * 1s;
  Simulation simulation(seed, {.edges = 10,
                               .stream_servers = 40,
                               .slots = (unsigned)env("SLOTS", 40),
                               .replicas = 5,
                               .viewer_distance = env("DIST", 10) * 1ms,
                               .tls = true,
                               .gauges = env("GAUGES", 0) != 0,
                               .zones = true,
                               .listed = true});
  Cluster& cluster = simulation.cluster();
  std::vector<std::vector<Host*>> machines;
  Random random(seed);
  const std::string who = getenv("WHO") ? getenv("WHO") : "esrc";
  for (int a = 0; a < 6; ++a) {
    TraceBuilder builder(seed + a, fmt::format("s{}-", a));
    for (int viewer = 0; viewer < 60; ++viewer) {
      const std::uint32_t student = builder.add_student();
      const LectureId lecture = 100 + a * 100 + viewer;
      builder.add(random_between(random, 0s, 2s), student, Action::kPlay, lecture, 0);
      for (Duration time = 3s;
           (time += random_between(random, 600ms, viewer % 3 ? 3s : 40s)) < end;)
        builder.add(time, student, Action::kSeek, lecture, random_below(random, 80000));
    }
    builder.add_restless(20, 0s, end, 3, cluster.shape().lecture_frames);
    builder.add_visitors(10, 0s, end);
    const auto n = simulation.add({.trace = builder.build(), .end = end, .zone = Zone(1 + a % 3)});
    if (who.find('c') != who.npos) machines.push_back({&simulation.machine_of(n)});
  }
  if (who.find('e') != who.npos)
    for (auto& e : cluster.edges) machines.push_back({&e.host()});
  if (who.find('r') != who.npos)
    for (auto& e : cluster.replicas) machines.push_back({&e.host()});
  if (who.find('s') != who.npos)
    for (Zone zone : kZones) {
      int n = 0;
      for (auto& s : cluster.stream_servers)
        if (s.zone() == zone) {
          if (n++ % 4 == 0) machines.emplace_back();
          machines.back().push_back(&s.host());
        }
    }
  int stalls = 0;
  for (auto& machine : machines) {
    for (Duration t = 4s; (t += random_between(random, 0s,
                                               env("CHRONIC", 0) && &machine == &machines[0]
                                                   ? 4s
                                                   : env("GAP", 40) * 1s)) < end - 3s;) {
      const Duration length = random_between(random, env("MIN", 100) * 1ms, env("MAX", 800) * 1ms);
      ++stalls;
      simulation.at(t, [&, t, length] {
        if (env("V", 0))
          fmt::print("{} STALL {} until {}\n", t / 1us, machine[0]->address(), (t + length) / 1us);
        for (Host* h : machine) h->freeze();
      });
      simulation.at(t += length, [&] {
        for (Host* h : machine) h->wake();
      });
    }
  }
  simulation.finish();
  std::map<std::string, int> all;
  for (int a = 0; a < 6; ++a) {
    auto& f = simulation.findings(a);
    for (auto& [r, c] : f.refusals) all["REFUSED " + r] += c;
    for (auto& o : f.outages) all["out " + o.where.what]++;
    all["starts"] += f.first_frame.total;
    all["rewinds"] += f.rewinds;
    auto v = simulation.verdict(a);
    for (int p = 0; p < 4; ++p) all[check::kPromiseNames[p]] += v.violations.counts[p];
  }
  all["stalls"] = stalls;
  for (auto& [k, v] : all) fmt::print("= {}\t{}\n", k, v);
}
}  // namespace
}  // namespace convoy::testing
