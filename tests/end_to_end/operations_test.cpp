#include <csignal>

#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using Operations = ClusterTest;

TEST_F(Operations, AcknowledgedPositionsOutliveTheDeathOfEveryProcess) {
  start();
  const Positions positions = sample_positions("student", 200);
  save(positions);
  for (const std::string& name : cluster_.probe().names()) cluster_.inject(name, SIGKILL);
  cluster_.start_all();
  EXPECT_EQ(resume(positions), positions);
}

TEST_F(Operations, ARollingRestartOfEveryNodeBreaksNoPromise) {
  start({.edges = 2, .stream_servers = 2, .directors = 2, .etcd_members = 3});
  under_load([&] {
    for (const std::string& name : cluster_.probe().names()) {
      const int exit_code = cluster_.stop(name);
      if (!name.starts_with("etcd")) {
        EXPECT_EQ(exit_code, 0) << name;
      }
      cluster_.start(name);
    }
  });
}

TEST_F(Operations, NewNodesTakeOverFromDrainedOnes) {
  start({.edges = 1, .stream_servers = 1});
  under_load([&] {
    for (const std::string role : {"stream", "edge"}) {
      const std::string added = cluster_.add_node(role);
      cluster_.start(added);
      operate({"drain", role + "-1"});
      wait_until("the old node is empty", [&] { return stat(role + "-1", "load") == 0; });
      EXPECT_GT(stat(added, "load"), 0);
      cluster_.inject(role + "-1", SIGKILL);
    }
  });
}

}  // namespace
}  // namespace convoy::end_to_end
