#include "adapters/ingest/extras.h"

#include "adapters/ingest/fixture.h"
#include "adapters/media/description.h"
#include "adapters/media/sound_rendition.h"
#include "adapters/media/thumbnails.h"

namespace convoy::media {
namespace {

class ExtrasTest : public IngestTest {
 protected:
  // Each frame is lighter than the last.
  const Lecture ingested = add(make("a.mp4",
                                    "-f lavfi -i color=s=64x36:r=25:d=5,geq=lum=16+N:cb=128:cr=128 "
                                    "-f lavfi -i anoisesrc=d=5:a=0.2"));

  Lecture as_stored_earlier() {
    return folder.change(ingested.id, Storage::Draft(folder), [](Lecture& lecture) {
      lecture.recording.renditions.pop_back();
      lecture.recording.thumbnails_file.clear();
    });
  }

  void expect_extras(const Lecture& lecture) {
    const Rendition alone = sound_rendition(lecture.recording).value_or(0);
    const auto frames = stored_frames(lecture, 0, alone);
    EXPECT_TRUE(
        std::ranges::equal(frames, stored_frames(lecture), {}, &Parts::sound, &Parts::sound));
    EXPECT_TRUE(std::ranges::all_of(frames, &std::string::empty, &Parts::picture));
    EXPECT_LT(lecture.info(alone).millislots, 60);
    const std::string file = folder.read(lecture.id, lecture.recording.thumbnails_file);
    for (const Frame frame : {0, 50, 100}) {
      write_file(scratch / "one.jpg",
                 std::string(find_thumbnail(file, frame + 20, lecture.bounds())));
      const std::string level =
          read_file(make("one.gray", "-s 1x1 -pix_fmt gray -f rawvideo", scratch / "one.jpg"));
      EXPECT_NEAR(static_cast<unsigned char>(level.at(0)), frame * 255.0 / 219, 4);
    }
  }
};

TEST_F(ExtrasTest, ANewLectureHasThemAndListsOnlyPicturesAsRenditions) {
  expect_extras(folder.describe(ingested.id));
  const std::size_t pictures = ingested.recording.renditions.size() - 1;
  EXPECT_EQ(describe(ingested)["renditions"].size(), pictures);
  EXPECT_EQ(describe(ingested)["sound_rendition"]["id"], pictures);
}

TEST_F(ExtrasTest, AStoredLectureGetsThemOnceAndStaysTheSameRecording) {
  const Lecture older = as_stored_earlier();
  amend(folder, older.id, {.title = "Edited"});
  EXPECT_TRUE(add_extras(folder, older));
  EXPECT_TRUE(add_extras(folder, older)) << "as a second command would, which began as early";
  const Lecture newer = folder.describe(older.id);
  expect_extras(newer);
  EXPECT_EQ(newer.recording.renditions.size(), ingested.recording.renditions.size());
  EXPECT_EQ(newer.title, "Edited");
  EXPECT_EQ(newer.cut(), older.cut());
  EXPECT_FALSE(add_extras(folder, newer));
}

TEST_F(ExtrasTest, ADamagedLectureIsLeftAsItIs) {
  const Lecture older = as_stored_earlier();
  for (const StoredRendition& rendition : older.recording.renditions) {
    write_file(folder.path_of(older.id) / rendition.frames_file(),
               std::string(rendition.bytes, 'x'));
  }
  EXPECT_THROW(add_extras(folder, older), std::runtime_error);
  EXPECT_EQ(folder.describe(older.id).files(), older.files());
}

}  // namespace
}  // namespace convoy::media
