#include "adapters/media/change_log.h"

#include <gmock/gmock.h>

namespace convoy::media {
namespace {

using ::testing::ElementsAre;
using ::testing::Optional;
using ::testing::SizeIs;

TEST(ChangeLog, NamesAWriteFromItsBeginningUntilAReaderHasSeenItsEnd) {
  ChangeLog log;
  log.finish(1, 7);
  const ChangeLog before = ChangeLog::parse(log.text());
  EXPECT_THAT(log.since(before), Optional(ElementsAre()));
  log.begin(2, 8);
  log.begin(2, 8);
  const ChangeLog during = ChangeLog::parse(log.text());
  EXPECT_THAT(during.since(before), Optional(ElementsAre()));
  EXPECT_THAT(during.under_way(), ElementsAre(8));
  log.finish(2, 8);
  EXPECT_THAT(log.since(before), Optional(ElementsAre(8)));
  EXPECT_THAT(log.since(during), Optional(ElementsAre(8)));
  EXPECT_THAT(log.since(log), Optional(ElementsAre()));
  EXPECT_THAT(log.under_way(), ElementsAre());
}

TEST(ChangeLog, SaysWhenItCannotTellAndStaysSmall) {
  ChangeLog log;
  log.begin(1000, 1000);
  const ChangeLog first = log;
  for (LectureId id = 0; id < ChangeLog::kKept; ++id) log.finish(id, id);
  EXPECT_THAT(log.since(first), Optional(SizeIs(ChangeLog::kKept)));
  EXPECT_THAT(log.under_way(), ElementsAre(1000));
  log.finish(1, 1);
  EXPECT_FALSE(log.since(first));
  EXPECT_THAT(log.since(log), Optional(ElementsAre()));
  EXPECT_THAT(log.under_way(), ElementsAre());
  EXPECT_FALSE(first.since(log)) << "a bucket that was restored";
  ChangeLog other = ChangeLog::parse("00c0ffee00c0ffee");
  EXPECT_FALSE(first.since(other));
  other.begin(2000, 1);
  EXPECT_FALSE(other.since(first));
}

TEST(ChangeLog, GivesEachLecturesNewestEditionInWhateverOrderTheyWereCounted) {
  ChangeLog log;
  for (LectureId id = 0; id < ChangeLog::kKept; ++id) log.finish(id, id, {.number = 1});
  log.finish(1, 7, {.number = 30, .closed = 20});
  log.finish(2, 7, {.number = 20, .closed = 20});
  const Editions newest = ChangeLog::parse(log.text()).newest();
  EXPECT_EQ(newest.lectures.at(7), (Edition{.number = 30, .closed = 20}));
  EXPECT_THAT(newest.lectures, SizeIs(ChangeLog::kEditionsKept - 1));
}

}  // namespace
}  // namespace convoy::media
