#include "roles/store/task.h"

#include <gtest/gtest.h>

#include <functional>

namespace convoy::store {
namespace {

class Tasks : public ::testing::Test {
 protected:
  Task<int> doubled() {
    const int number = co_await called_back<int>(now, [&](auto done) { answer = done; });
    if (number < 0) throw std::invalid_argument("negative");
    co_return 2 * number;
  }
  Task<int> plus_one() { co_return 1 + co_await doubled(); }

  Time now;
  std::function<void(Time, int)> answer;
};

TEST_F(Tasks, GoOnAtTheFirstAnswer) {
  Task<int> task = plus_one();
  EXPECT_FALSE(task.await_ready());
  answer(Time(1s), 20);
  answer(Time(2s), 30);
  ASSERT_TRUE(task.await_ready());
  EXPECT_EQ(task.await_resume(), 41);
  EXPECT_EQ(now, Time(1s));
}

TEST_F(Tasks, PassOnWhatTheyThrow) {
  Task<int> task = plus_one();
  answer(Time(1s), -1);
  EXPECT_THROW(task.await_resume(), std::invalid_argument);
}

TEST_F(Tasks, TakeNoAnswerOnceDropped) {
  std::ignore = plus_one();
  answer(Time(1s), 20);
  EXPECT_EQ(now, Time());
}

}  // namespace
}  // namespace convoy::store
