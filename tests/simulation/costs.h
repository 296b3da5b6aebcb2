#pragma once

#include "simulation/scenario.h"

// For faults that break a promise, and must cost nothing else.

namespace convoy::testing {

// Students who press play at some time in [from, to], in groups that share a lecture. They stop
// just before `back`, and continue at some time in the `spread` after it. That checks their places.
struct Returners {
  std::string prefix = "s";
  int groups = 1;
  int in_group = 1;
  LectureId first_lecture = 0;
  Duration from = 1s;
  Duration to = from;
  Duration back{};
  Duration spread = 2s;
  Duration timeshift = kDefaultTimeshift;

  std::size_t add_to(Simulation& simulation) const {
    TraceBuilder builder(kSeed, prefix);
    Random random(kSeed);
    for (LectureId lecture = first_lecture; lecture < first_lecture + groups; ++lecture) {
      const Duration start = random_between(random, from, to);
      const Duration again = back + random_between(random, 0s, spread);
      for (int member = 0; member < in_group; ++member) {
        const std::uint32_t student = builder.add_student();
        builder.add(start, student, Action::kPlay, lecture, 0);
        builder.add(back - 1s, student, Action::kStop, lecture);
        builder.add(again, student, Action::kPlay, lecture);
      }
    }
    return simulation.add({builder.build(), back + spread + 2s, timeshift});
  }
};

// Each broken promise has one of the symptoms, and began before `healed`. Returns how many broke.
inline std::size_t expect_only(const Simulation& simulation, std::size_t audience,
                               const std::vector<std::string>& symptoms, Duration healed) {
  const std::vector<check::Violation> broken = simulation.verdict(audience).examples;
  for (const check::Violation& violation : broken) {
    const auto shows = [&](const std::string& symptom) {
      return violation.what.find(symptom) != std::string::npos;
    };
    EXPECT_TRUE(std::ranges::any_of(symptoms, shows)) << check::describe(violation);
    EXPECT_LT(violation.time, healed) << check::describe(violation);
  }
  return broken.size();
}

// Likewise for Returners, after running to the end. Each went on from their place, nobody was sent
// back, and the cluster is left clean.
inline std::size_t finish_with_only(Simulation& simulation, std::size_t audience,
                                    const std::vector<std::string>& symptoms, Duration healed) {
  simulation.finish();
  EXPECT_THAT(simulation.broken_invariants(), ::testing::IsEmpty());
  const check::Findings& findings = simulation.findings(audience);
  EXPECT_EQ(findings.continues, findings.students);
  EXPECT_EQ(findings.rewinds, 0);
  return expect_only(simulation, audience, symptoms, healed);
}

}  // namespace convoy::testing
