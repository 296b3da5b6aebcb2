#pragma once

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "roles/store/backup.h"
#include "roles/store/cluster.h"
#include "roles/store/operator.h"
#include "roles/store/restore.h"
#include "roles/store/student_data.h"

namespace convoy::testing {

using Pages = std::vector<std::string>;

// A simulated store, and the operator's commands, which must succeed.
class OperatedStore : public StoreCluster {
 public:
  using StoreCluster::StoreCluster;

  template <typename Job, typename... Arguments>
  std::string run(Arguments... arguments) {
    const Operator<Job> job(world.host("operator"), seeds(), arguments...);
    EXPECT_TRUE(run_until([&] { return job.session().outcome().has_value(); }, 60s));
    const auto outcome = job.session().outcome().value_or(store::Session::Outcome());
    EXPECT_TRUE(outcome.success) << outcome.message;
    return outcome.message;
  }
  std::string erase(const StudentId& student = "ada", std::uint64_t epoch_now = 0) {
    return run<store::StudentData>(store::StudentData::Action::kErase, student,
                                   store::StudentData::Options{epoch_now});
  }
  nlohmann::json exported(const StudentId& student = "ada") {
    return nlohmann::json::parse(run<store::StudentData>(store::StudentData::Action::kExport,
                                                         student, store::StudentData::Options{}));
  }
  Pages back_up(std::uint64_t epoch_now = 0) {
    Pages pages;
    run<store::Backup>([&](const std::string& page) { pages.push_back(page); }, epoch_now);
    return pages;
  }
  std::string restore(const Pages& pages, std::optional<store::IssuerId> configured = {}) {
    store::BackupSummary summary{.preferred_issuer = configured};
    for (const std::string& page : pages) summary.add(page);
    return run<store::Restore>(summary, [&, next = pages.begin()]() mutable {
      return next == pages.end() ? std::nullopt : std::optional(*next++);
    });
  }

  std::optional<Frame> place(const PositionKey& key = {"ada", 7}) {
    const Result result = read(key);
    EXPECT_TRUE(result.quorum);
    return result.place();
  }
  void set_day(store::Day day) {
    for (auto& [name, node] : nodes) node.today = day;
    world.run_for(4s);
  }
};

}  // namespace convoy::testing
