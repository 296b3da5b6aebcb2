#include "roles/room/link_watch.h"

#include <gtest/gtest.h>

namespace convoy {
namespace {

// A stream server's links to three edges, of which the first carries half.
class Trunks : public ::testing::Test, public Network {
 public:
  LinkId dial_node(const Address&, LinkHandler&) override { return 0; }
  LinkId dial_edge(const Address&, const std::string&, const std::string&, LinkHandler&) override {
    return 0;
  }
  void send(LinkId, Encoding, Bytes) override {}
  std::size_t backlog_bytes(LinkId) const override { return 0; }
  void close(LinkId) override {}
  std::optional<PathState> path(LinkId link) const override { return paths.at(link); }

  // For a second, `held` delivers only this share of what it is given.
  bool queues(LinkId held, double share) {
    LinkWatch watch(*this,
                    {.least_links = 1, .delay = 35ms, .round_trip = 80ms, .share_of_bytes = 0.25});
    for (Time now; now < Time{} + 1s; now += 40ms) {
      for (auto& [link, path] : paths) {
        watch.offer(now, link);
        const std::size_t given = link == 1 ? 200'000 : 100'000;
        const auto delivered =
            static_cast<std::size_t>((link == held ? share : 1) * static_cast<double>(given));
        path.acknowledged_bytes += delivered;
        path.undelivered_bytes += given - delivered;
      }
      watch.look(now);
    }
    return watch.queueing();
  }

  std::map<LinkId, PathState> paths{{1, {}}, {2, {}}, {3, {}}};
};

TEST_F(Trunks, ABottleneckShowsOnTheLargestFlowAlone) { EXPECT_TRUE(queues(1, 0.6)); }

TEST_F(Trunks, OneSmallSlowLinkIsNoBottleneck) { EXPECT_FALSE(queues(2, 0.6)); }

TEST_F(Trunks, NorIsAnEdgeThatIsCutOff) { EXPECT_FALSE(queues(1, 0)); }

}  // namespace
}  // namespace convoy
