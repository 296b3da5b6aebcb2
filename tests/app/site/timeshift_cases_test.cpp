#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <fstream>

#include "merging/timeshift/timeshift.h"

namespace convoy {
namespace {

std::string describe(const FeedOrder& order) {
  switch (order.kind) {
    case FeedOrder::Kind::kKeep:
      return "keep";
    case FeedOrder::Kind::kHalt:
      return "halt";
    case FeedOrder::Kind::kRestart:
      return "restart";
    case FeedOrder::Kind::kExtend:
      break;
  }
  return fmt::format("extend {}", order.patience / 1ms);
}

// When this fails, change web/player/core/timeshift.ts and the table along with
// src/merging/timeshift.
TEST(TimeshiftCases, TheRulesGiveTheAnswersThatTheWebPlayerIsHeldTo) {
  std::ifstream table(CONVOY_WEB_FOLDER "/test/timeshift-cases.csv");
  std::string row;
  ASSERT_TRUE(std::getline(table, row));
  while (std::getline(table, row)) {
    std::vector<std::string> cells;
    boost::split(cells, row, boost::is_any_of(","));
    const auto number = [&](int column) {
      return static_cast<Frame>(std::stoul(cells.at(column)));
    };
    BufferState state{.capacity = number(0),
                      .oldest = number(1),
                      .end = number(2),
                      .screen = number(3),
                      .lecture_frames = number(4),
                      .speed = static_cast<SpeedPercent>(number(5)),
                      .paused = number(6) == 1,
                      .fed = number(7) == 1,
                      .shared = number(8) == 1};
    if (!cells.at(9).empty()) state.wait_for_company = number(9) * 1ms;
    EXPECT_EQ(describe(after_action(state)), cells.at(10)) << row;
    EXPECT_EQ(describe(after_progress(state)), cells.at(11)) << row;
  }
}

}  // namespace
}  // namespace convoy
