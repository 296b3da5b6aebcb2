#include "roles/edge/viewers/sender.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "roles/edge/streams/last_hop.h"

namespace convoy {
namespace {

using ::testing::ElementsAre;

class Sending : public ::testing::Test, public Network {
 public:
  LinkId dial_node(const Address&, LinkHandler&) override { return 0; }
  LinkId dial_edge(const Address&, const std::string&, const std::string&, LinkHandler&) override {
    return 0;
  }
  void send(LinkId link, Encoding encoding, Bytes) override { sent[link].push_back(encoding); }
  std::size_t backlog_bytes(LinkId) const override { return 0; }
  void close(LinkId) override {}

  // 100 copies of about 10,000 bytes.
  void send_batch() {
    std::vector<Viewer*> all;
    for (Viewer& viewer : viewers) {
      all.push_back(&viewer);
      viewer.link = all.size();
    }
    const Slice frame(std::string(9950, 'x'));
    UnicastLastHop(sender).send_in_step(Time{}, {.payloads = {&frame, 1}}, all);
  }
  void run_until(Duration end) {
    while (elapsed < end) sender.pacer().poll(Time{} + (elapsed += 5ms));
  }

  Duration elapsed{};
  Bytes large = make_bytes(std::string(60'000, 'x'));
  std::map<LinkId, std::vector<Encoding>> sent;
  std::vector<Viewer> viewers{100};
  EdgeStats stats;
  Sender sender{*this, stats};
};

TEST_F(Sending, ABatchLeavesAtOnceOnALinkOfUnknownRate) {
  send_batch();
  EXPECT_EQ(sent.size(), 100);
}

TEST_F(Sending, ABatchLeavesAsFastAsItsLinkTakesIt) {
  sender.pacer().debt().set_rates(1e7, 0, 0);
  send_batch();
  EXPECT_NEAR(sent.size(), 10, 1);
  run_until(40ms);
  EXPECT_NEAR(sent.size(), 50, 1);
  run_until(95ms);
  EXPECT_EQ(sender.pacer().poll(Time{} + 100ms), kNever);
  EXPECT_EQ(sent.size(), 100);
}

TEST_F(Sending, LoneViewersShareTheLinkToo) {
  sender.pacer().debt().set_rates(1e7, 0, 0);
  for (Viewer& viewer : viewers) sender.send(Time{}, viewer, Encoding::kBinary, large);
  EXPECT_NEAR(sent.size(), 2, 1);
}

TEST_F(Sending, OthersFramesPassALeadInWhichPassesAClass) {
  sender.pacer().debt().set_rates(1e7, 0, 0);
  send_batch();
  Viewer seeker{.link = 101};
  Viewer loner{.link = 102};
  sender.send(Time{}, seeker, Encoding::kBinary, large, Pacer::Priority::kLeadIn);
  sender.send(Time{}, loner, Encoding::kBinary, large);
  sent.clear();
  run_until(5ms);
  EXPECT_THAT(sent, ElementsAre(::testing::Key(loner.link)));
  run_until(10ms);
  EXPECT_THAT(sent, ElementsAre(::testing::Key(seeker.link), ::testing::Key(loner.link)));
}

TEST_F(Sending, NothingWaitsForLongerThanTheCoveredDelay) {
  sender.pacer().debt().set_rates(1e5, 0, 0);
  send_batch();
  run_until(260ms);
  EXPECT_LT(sent.size(), 5);
  run_until(265ms);
  EXPECT_EQ(sent.size(), 100);
}

TEST_F(Sending, NothingOvertakesACopyThatWaits) {
  sender.pacer().debt().set_rates(1e7, 0, 0);
  send_batch();
  sender.tell(Time{}, viewers.back(), wire::Ended{});
  sender.pacer().poll(Time{} + 1s);
  EXPECT_THAT(sent[viewers.back().link], ElementsAre(Encoding::kBinary, Encoding::kText));
}

}  // namespace
}  // namespace convoy
