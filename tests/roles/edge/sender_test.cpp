#include "roles/edge/sender.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "roles/edge/last_hop.h"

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

  // 100 copies of about 10,000 bytes on the link.
  void send_batch() {
    std::vector<Viewer*> all;
    for (Viewer& viewer : viewers) {
      all.push_back(&viewer);
      viewer.link = all.size();
    }
    const Slice frame(std::string(9400, 'x'));
    UnicastLastHop(sender).send_in_step(Time{}, {.payloads = {&frame, 1}}, all);
  }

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
  sender.set_link_rate(1e7);
  send_batch();
  EXPECT_NEAR(sent.size(), 10, 1);
  sender.poll(Time{} + 45ms);
  EXPECT_NEAR(sent.size(), 50, 1);
  EXPECT_EQ(sender.poll(Time{} + 100ms), kNever);
  EXPECT_EQ(sent.size(), 100);
}

TEST_F(Sending, NothingOvertakesACopyThatWaits) {
  sender.set_link_rate(1e7);
  send_batch();
  sender.tell(Time{}, viewers.back(), wire::Ended{});
  sender.poll(Time{} + 1s);
  EXPECT_THAT(sent[viewers.back().link], ElementsAre(Encoding::kBinary, Encoding::kText));
}

}  // namespace
}  // namespace convoy
