#include "adapters/s3/addresses.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "base/core/time.h"

namespace convoy::s3 {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Each look-up waits until it is given its answer.
class NameServer {
 public:
  void give(Addresses::List answer) {
    std::unique_lock lock(mutex_);
    answer_ = std::move(answer);
    changed_.notify_all();
    changed_.wait(lock, [this] { return !answer_; });
  }

  Addresses::List look_up() {
    ++asked;
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return answer_.has_value(); });
    Addresses::List answer = answer_.value_or(Addresses::List());
    answer_.reset();
    changed_.notify_all();
    return answer;
  }

  std::atomic<int> asked = 0;

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Addresses::List> answer_;
};

struct AddressesTest : testing::Test {
  Addresses::List first(const Addresses::List& answer) {
    const std::jthread answering([&] { server->give(answer); });
    return addresses->get(now);
  }

  void await(const Addresses::List& wanted) {
    while (addresses->get(now) != wanted) std::this_thread::sleep_for(1ms);
  }

  std::shared_ptr<NameServer> server = std::make_shared<NameServer>();
  std::shared_ptr<Addresses> addresses =
      std::make_shared<Addresses>([its = server] { return its->look_up(); });
  Addresses::Clock::time_point now;
};

TEST_F(AddressesTest, OnlyTheFirstLookUpIsWaitedFor) {
  EXPECT_THAT(first({"old"}), ElementsAre("old"));
  for (int hour = 0; hour < 3; ++hour) EXPECT_THAT(addresses->get(now += 1h), ElementsAre("old"));
  server->give({"new"});
  now -= 2h;
  await({"new"});
  EXPECT_EQ(server->asked, 2);
}

TEST_F(AddressesTest, AFailureBringsTheNextLookUpForward) {
  first({"old"});
  addresses->doubt();
  EXPECT_THAT(addresses->get(now += 2s), ElementsAre("old"));
  server->give({"new"});
  await({"new"});
}

TEST_F(AddressesTest, ALookUpThatFailsOrOnlyShufflesChangesNothing) {
  EXPECT_THAT(first({}), IsEmpty());
  now += 2s;
  first({"a", "b"});
  // That the next look-up begins shows the last to be over.
  const auto await_look_up = [&](int count) {
    for (now += 1h; server->asked < count; std::this_thread::sleep_for(1ms)) addresses->get(now);
    EXPECT_THAT(addresses->get(now), ElementsAre("a", "b"));
  };
  await_look_up(3);
  server->give({});
  await_look_up(4);
  server->give({"b", "a"});
  await_look_up(5);
  server->give({"c"});
  await({"c"});
}

}  // namespace
}  // namespace convoy::s3
