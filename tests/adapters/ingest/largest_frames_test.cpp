#include "adapters/media/largest_frames.h"

#include "adapters/ingest/extras.h"
#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

// A detailed slide in every rendition, described as earlier releases did.
class OlderSlide : public IngestTest {
 protected:
  const Lecture ingested =
      add(make("a.mp4",
               "-f lavfi -i color=gray:s=1440x480:d=0.04,noise=alls=100,drawgrid=w=40:t=1,"
               "tpad=stop=14:stop_mode=clone -preset ultrafast"));
  const Lecture older = folder.change(ingested.id, Storage::Draft(folder), [](Lecture& lecture) {
    for (StoredRendition& one : lecture.recording.renditions) one.largest_frame_bytes = 0;
  });
};

TEST_F(OlderSlide, IsBookedForNoLessThanItsLargestFramesUntilTheyAreMeasured) {
  ASSERT_EQ(older.recording.renditions.size(), 4);
  EXPECT_TRUE(record_largest_frames(folder, older));
  const Lecture measured = folder.describe(older.id);
  for (Rendition rendition = 0; rendition < 4; ++rendition) {
    const std::uint32_t largest = ingested.info(rendition).largest_frame_bytes;
    EXPECT_GE(older.info(rendition).largest_frame_bytes, largest);
    EXPECT_LE(older.info(rendition).largest_frame_bytes, 3 * largest);
    EXPECT_EQ(measured.info(rendition).largest_frame_bytes, largest);
  }
  EXPECT_FALSE(record_largest_frames(folder, measured));
}

TEST_F(OlderSlide, IsNotMeasuredIfItIsDamagedAndMeasuringUndoesNoEdit) {
  const std::string frames = read_file(frames_path(older.id));
  write_file(frames_path(older.id), std::string(frames.size(), 'x'));
  EXPECT_THROW(record_largest_frames(folder, older), std::runtime_error);
  EXPECT_TRUE(folder.describe(older.id).recording.standard().unmeasured());
  write_file(frames_path(older.id), frames);
  amend(folder, older.id, {.title = "Edited"});
  EXPECT_TRUE(record_largest_frames(folder, older));
  EXPECT_EQ(folder.describe(older.id).title, "Edited");
}

TEST_F(OlderSlide, KeepsTheExtrasThatItGetsWhileItIsMeasured) {
  const Lecture bare = folder.change(older.id, Storage::Draft(folder), [](Lecture& lecture) {
    lecture.recording.thumbnails_file.clear();
  });
  ASSERT_TRUE(add_extras(folder, bare));
  const std::set<std::string> files = folder.describe(older.id).files();
  EXPECT_TRUE(record_largest_frames(folder, bare));
  EXPECT_EQ(folder.describe(older.id).files(), files);
  EXPECT_FALSE(folder.describe(older.id).recording.standard().unmeasured());
}

}  // namespace
}  // namespace convoy::media
