#include "roles/edge/admission/waiting_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

namespace convoy {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class AWaitingList : public ::testing::Test, public Network {
 public:
  AWaitingList() {
    for (LinkId link = 1; link <= 8; ++link) refuse(link);
    round(1s);
  }

  LinkId dial_node(const Address&, LinkHandler&) override { return 0; }
  LinkId dial_edge(const Address&, const std::string&, const std::string&, LinkHandler&) override {
    return 0;
  }
  void send(LinkId link, Encoding, Bytes) override { called.push_back(link); }
  std::size_t backlog_bytes(LinkId) const override { return 0; }
  void close(LinkId) override {}

  void refuse(LinkId link) {
    viewers[link].link = link;
    list.add(now, viewers[link]);
  }
  std::vector<LinkId> round(Duration after = 100ms, bool has_time = true) {
    list.call_some(now += after, has_time);
    return std::exchange(called, {});
  }

  Time now;
  std::vector<LinkId> called;
  std::map<LinkId, Viewer> viewers;
  EdgeStats stats;
  Sender sender{*this, stats};
  WaitingList list{sender};
};

TEST_F(AWaitingList, CallsTwoInTurnForEachWhoLeaves) {
  EXPECT_THAT(round(), IsEmpty());
  list.remove(8);
  EXPECT_THAT(round(), ElementsAre(1, 2));
  list.remove(2);
  list.remove(7);
  list.remove(6);
  EXPECT_THAT(round(), ElementsAre(3, 4, 5, 1));
}

TEST_F(AWaitingList, StopsWhenThoseCalledAreRefusedAgain) {
  list.remove(8);
  for (const LinkId link : round()) refuse(link);
  EXPECT_THAT(round(), IsEmpty());
  EXPECT_THAT(round(1s), IsEmpty());
}

TEST_F(AWaitingList, TakesNoPasserByForASignOfRoom) {
  refuse(9);
  round();
  list.remove(9);
  EXPECT_THAT(round(), IsEmpty());
}

TEST_F(AWaitingList, CallsNobodyWhileItsEdgeIsInTrouble) {
  list.remove(8);
  EXPECT_THAT(round(100ms, /*has_time=*/false), IsEmpty());
}

}  // namespace
}  // namespace convoy
