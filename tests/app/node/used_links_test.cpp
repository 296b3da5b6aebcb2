#include "app/node/used_links.h"

#include <gtest/gtest.h>

#include <fstream>

#include "adapters/media/scratch.h"

namespace convoy::node {
namespace {

// It has lost everything, and keeps nothing.
class EmptyStore final : public PositionStore {
 public:
  void submit(Time now, Request /*request*/, Callback done) override {
    ++requests;
    done(now, {.quorum = true});
  }

  int requests = 0;
};

class UsedLinksTest : public media::ScratchTest {
 protected:
  EmptyStore store_;
  const std::uint64_t tomorrow_ = static_cast<std::uint64_t>(std::time(nullptr) + 24h / 1s);
};

TEST_F(UsedLinksTest, ARecordThatAPowerCutZeroedNamesNoLink) {
  UsedLinks(scratch, store_).add(7, tomorrow_);
  std::ofstream(scratch / "used-links", std::ios::app) << std::string(16, '\0');
  UsedLinks(scratch, store_).add(8, tomorrow_);
  const UsedLinks links(scratch, store_);
  EXPECT_FALSE(links.contains(0)) << "every sign-in's token has that";
  EXPECT_TRUE(links.contains(7));
  EXPECT_TRUE(links.contains(8));
}

TEST_F(UsedLinksTest, ExpiredLinksDoNotHideOneThatTheStoreHasLost) {
  UsedLinks links({}, store_);
  links.add(1, tomorrow_);
  for (std::uint64_t link = 2; link < 2000; ++link) links.add(link, 1);
  links.poll(Time{});
  EXPECT_EQ(store_.requests, 2) << "a read, and the write that gives it back";
  EXPECT_TRUE(links.contains(1));
  EXPECT_FALSE(links.contains(2));
}

}  // namespace
}  // namespace convoy::node
