// A recording that is converted in pieces comes out as it does whole.

#include "adapters/ingest/pieces.h"

#include <map>
#include <mutex>
#include <numeric>

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr std::uint64_t kAmpleBytes = std::uint64_t{1} << 40U;

// Each picture is far brighter or darker than the ten before and after it.
std::string counting(const std::string& rate = "30000/1001", int seconds = 52) {
  return fmt::format("-f lavfi -i color=s=16x16:r={}:d={},geq=lum='20+mod(N*57,209)':cb=128:cr=128",
                     rate, seconds);
}

class PiecesInMemory : public PieceStore {
 public:
  Answer ask(const std::string& name, const fs::path& file) override {
    const std::scoped_lock lock(mutex_);
    if (begun.insert(name).second) return Answer::kYours;
    if (!made.contains(name)) return Answer::kBegun;
    write_file(file, made.at(name));
    return Answer::kMade;
  }

  void keep(const std::string& name, const fs::path& file) override {
    const std::scoped_lock lock(mutex_);
    made[name] = read_file(file);
    kept.push_back(std::stoi(name));
  }

  std::set<std::string> begun;
  std::map<std::string, std::string> made;
  std::vector<int> kept;

 private:
  std::mutex mutex_;
};

class PiecesTest : public IngestTest {
 protected:
  struct Converted {
    std::string pictures;  // The brightness of each frame's quarters.
    std::string sound;
    Warnings warnings;
    std::size_t pieces = 0;
    std::vector<double> progress;
  };

  Converted convert(const fs::path& file, const Crew& crew) {
    const fs::path work = scratch / "work";
    fs::remove_all(work);
    fs::create_directory(work);
    Converted result;
    Source source = survey(file, tracks, work, result.warnings, crew);
    source.threads = 1;
    const Transcoded files = transcode(
        source, {choose_ladder(source, result.warnings).front()}, kKeyInterval, work,
        [&](double done) { result.progress.push_back(done); }, result.warnings);
    std::vector<std::string> encoders;  // Each signs its first frame.
    const std::string stream = read_file(files.pictures[0]);
    result.pieces = boost::find_all(encoders, stream, "x264 - core").size();
    result.pictures =
        read_file(make("seen.gray", "-xerror -vf scale=2:2:flags=area -pix_fmt gray -f rawvideo",
                       files.pictures[0]));
    EXPECT_EQ(result.pictures.size(), 4 * source.frames);
    if (source.sound) result.sound = read_file(files.sound);
    return result;
  }

  static void expect_alike(const Converted& cut, const Converted& whole) {
    constexpr int kCodingError = 9;
    EXPECT_EQ(cut.warnings, whole.warnings);
    EXPECT_TRUE(cut.sound == whole.sound);
    ASSERT_EQ(cut.pictures.size(), whole.pictures.size());
    for (std::size_t at = 0; at < cut.pictures.size(); ++at) {
      ASSERT_NEAR(static_cast<unsigned char>(cut.pictures[at]),
                  static_cast<unsigned char>(whole.pictures[at]), kCodingError)
          << "frame " << at / 4;
    }
  }

  Converted expect_as_whole(const fs::path& file, std::size_t pieces) {
    const Converted whole = convert(file, {});
    Converted cut = convert(file, {.cores = 2, .memory_bytes = kAmpleBytes});
    EXPECT_EQ(whole.pieces, 1);
    EXPECT_EQ(cut.pieces, pieces);
    expect_alike(cut, whole);
    return cut;
  }

  // Of parts, each with its seconds and filters.
  fs::path interlaced(const std::vector<std::pair<int, std::string>>& parts) {
    std::string stream;
    for (const auto& [seconds, filters] : parts) {
      stream += read_file(
          make("part.h264", counting("25", seconds) + filters +
                                " -flags +ildct+ilme -top 1 -bf 0 -g 50 -sc_threshold 0"));
    }
    write_file(scratch / "parts.h264", stream);
    return make("a.mov", "-r 25 -i " + (scratch / "parts.h264").string() + " -c copy");
  }

  TrackChoice tracks;
  PiecesInMemory store;
  const Crew with_store{.store = &store};
};

TEST(Cutting, PiecesBeginSoonAfterAKeyFrameOfTheSourceAndNoneIsTiny) {
  const Source source{.entries = {{0}, {10}, {21.7}, {30}, {50}, {75}},
                      .frames = 80 * kFramesPerSecond};
  EXPECT_THAT(cut_into_pieces(source, 50),
              ElementsAre(Piece{0, 600}, Piece{600, 1300}, Piece{1300, 2000}));
  EXPECT_THAT(cut_into_pieces({.frames = source.frames}, 50), ElementsAre(Piece{0, 2000}));
}

TEST(Cutting, ADayHasNoMorePiecesThanAStudioTakes) {
  Source source{.frames = kMaxLectureFrames};
  for (Frame frame = 0; frame < source.frames; ++frame) source.entries.push_back({frame / 25.0});
  const std::vector<Piece> pieces = cut_into_pieces(source, 1);
  EXPECT_THAT(pieces, SizeIs(::testing::AllOf(::testing::Gt(400), ::testing::Le(kMostPieces))));
  for (const Piece& piece : pieces) EXPECT_EQ(piece.first % 2, 0);
}

TEST_F(PiecesTest, SeamsChangeNoFrameAndNoSampleOfSound) {
  const Converted cut = expect_as_whole(
      make("a.mp4", counting() + " -f lavfi -i sine=r=8000:d=52 -sc_threshold 0 -g 47 "
                                 "-x264-params open-gop=1:b-adapt=0"),
      3);
  EXPECT_THAT(cut.warnings, IsEmpty());
  EXPECT_TRUE(std::ranges::is_sorted(cut.progress));
  EXPECT_EQ(cut.progress.back(), 1);
}

TEST_F(PiecesTest, ASlideStandsAcrossSeams) {
  // The second piece has no picture of its own, and the clock does not begin at 0.
  expect_as_whole(make("a.mkv", counting("1", 75) +
                                    ",select='not(between(t,20,45))' -fps_mode passthrough -g 1 "
                                    "-output_ts_offset 7.013"),
                  3);
}

TEST_F(PiecesTest, AKeyFrameThatIsDecodedBeforeItsSlideEndsIsNoEntry) {
  expect_as_whole(
      make("a.mp4", counting("10", 46) +
                        ",select='lt(mod(t,11),1)' -fps_mode passthrough -g 10 -sc_threshold 0"),
      2);
}

TEST_F(PiecesTest, ASecondPictureTrackIsEnteredAtItsOwnKeyFrames) {
  tracks.picture = 2;
  expect_as_whole(
      make("a.mkv", counting("5", 33) + " -map 0 -map 0 -g:0 2 -g:1 95 -sc_threshold 0"), 2);
}

TEST_F(PiecesTest, AnInterlacedPictureMayChangeItsFormatAtASeam) {
  expect_as_whole(
      interlaced(
          {{20, ",scale=32:32"}, {20, ",scale=64:32"}, {11, ",scale=64:32,format=yuv422p10le"}}),
      3);
}

TEST_F(PiecesTest, APieceThatLacksFramesIsNotUsed) {
  Warnings warnings;
  Source source =
      survey(interlaced({{20, ",scale=32:32"}, {11, ",scale=64:32"}}), {}, scratch, warnings);
  source.picture->changes_format = false;  // As where it changes between key frames.
  const std::vector<Rung> ladder{{{64, 32}, 200}};
  EXPECT_FALSE(
      make_in_pieces(PicturePass(source, ladder, kKeyInterval), scratch, scratch, [] {}, {}));
}

TEST_F(PiecesTest, ALatePictureIsBlackOnlyUntilItBegins) {
  expect_as_whole(make("a.mkv", "-itsoffset 3.3 " + counting("10", 32) +
                                    " -f lavfi -i sine=r=8000:d=36 -fps_mode passthrough -g 9"),
                  2);
}

TEST_F(PiecesTest, AnInterlacedPictureHasItsNeighboursAtASeam) {
  expect_as_whole(
      make("a.mov", counting("50", 33) + ",tinterlace=interleave_top -flags +ildct+ilme -g 5"), 2);
}

TEST_F(PiecesTest, EachPieceFollowsAChangeOfSizeAndColours) {
  write_file(scratch / "parts.h264",
             read_file(make("a.h264", counting("25", 15) + ",scale=64:32 -bf 0 -g 25")) +
                 read_file(make(
                     "b.h264", counting("25", 18) + ",scale=32:48 -bf 0 -g 25 -colorspace bt709")));
  expect_as_whole(make("a.mp4", "-r 25 -i " + (scratch / "parts.h264").string() + " -c copy"), 2);
}

TEST_F(PiecesTest, ASurveyInPartsFindsEachChangeAtItsTime) {
  const auto part = [&](int seconds, const std::string& options) {
    return read_file(make("part.h264", counting("1", seconds) + options + " -bf 0 -g 2"));
  };
  const auto surveyed = [&](const std::string& parts) {
    write_file(scratch / "parts.h264", parts);
    const fs::path file =
        make("a.mkv", "-c copy -output_ts_offset 5",
             make("a.mp4", "-r 1 -i " + (scratch / "parts.h264").string() + " -c copy"));
    Warnings warnings;
    Source source = survey(file, {}, scratch, warnings, {2, kAmpleBytes});
    EXPECT_THAT(source.parts(), SizeIs(3));
    EXPECT_THAT(warnings, IsEmpty());
    return source;
  };
  const std::string beginning = part(59, " -colorspace smpte170m") + part(4, " -colorspace bt709");
  const Source source = surveyed(beginning + part(80, ",scale=48:32 -colorspace smpte170m"));
  EXPECT_EQ(source.picture->shown, (Size{48, 32}));
  ASSERT_THAT(source.looks, SizeIs(3));
  EXPECT_EQ(source.looks[1].first.colours.matrix, "bt709");
  EXPECT_EQ(source.looks[1].second.begin, 59);
  EXPECT_EQ(source.looks[1].second.end, 63);
  // Unmarked pictures keep the colours of those before them, which the last part has not seen.
  EXPECT_THAT(surveyed(beginning + part(80, "")).looks, SizeIs(2));
}

TEST_F(PiecesTest, AFileWithFalseKeyFramesIsConvertedWhole) {
  const fs::path file =
      make("a.mp4", "-f lavfi -i testsrc2=s=32x32:d=33 -c:v mpeg4 -g 600 -threads 1");
  std::string bytes = read_file(file);
  // Without this table, the file says that every picture decodes alone.
  write_file(file, bytes.replace(bytes.rfind("stss"), 4, "free"));
  Warnings warnings;
  Source source = survey(file, {}, scratch, warnings);
  source.entries = {{0, 0}, {20, 20}};
  const std::vector<Rung> ladder = choose_ladder(source, warnings);
  EXPECT_FALSE(
      make_in_pieces(PicturePass(source, ladder, kKeyInterval), scratch, scratch, [] {}, {}));
}

TEST_F(PiecesTest, DamageIsReportedAsForTheWhole) {
  const fs::path file = make("a.mp4", "-f lavfi -i testsrc2=s=32x32:d=33 -g 25 -bf 0 -threads 1");
  std::string bytes = read_file(file);
  write_file(file, bytes.replace(bytes.rfind("moov") * 3 / 4, 3000, 3000, '\xFF'));
  EXPECT_THAT(expect_as_whole(file, 1).warnings, SizeIs(1));
}

TEST_F(PiecesTest, APieceThatDoesNotFitItsNeighbourIsNotUsed) {
  convert(make("other.mp4", counting("25", 33) + ",negate -g 25"), with_store);
  const std::string foreign = store.made.rbegin()->second;
  const fs::path file = make("a.mp4", counting("25", 33) + " -g 25");
  store.made = {{store.made.rbegin()->first, foreign}};
  const Converted cut = convert(file, with_store);
  EXPECT_EQ(cut.pieces, 1);
  expect_alike(cut, convert(file, {}));
}

TEST_F(PiecesTest, OnlyMissingPiecesAreMadeAndThoseThatOthersBeganComeLast) {
  const fs::path file = make("a.mp4", counting("5", 65) + " -g 5");
  fs::create_directory(scratch / "helper");
  help_to_ingest({.file = file, .crew = with_store}, scratch / "helper");
  ASSERT_THAT(std::exchange(store.kept, {}), ElementsAre(0, 1, 2));
  store.made.erase(store.made.begin());
  store.begun.erase(store.made.rbegin()->first);
  const Lecture lecture = ingest(folder, {.file = file, .crew = with_store}).lecture;
  EXPECT_THAT(store.kept, ElementsAre(2, 0));
  expect_alike({decode_pictures(lecture)}, convert(file, {}));
}

TEST_F(PiecesTest, TheBusiestSecondsTakeNoMoreWithASeamInThem) {
  // The encoder has saved up when the noise begins, shortly before the seam.
  const fs::path file = make("a.mkv",
                             "-f lavfi -i color=gray:s=96x96:d=31,noise=alls=100:allf=t:"
                             "enable='gte(t,15)' -c:v mjpeg -q:v 5");
  constexpr int kCeilingKbitS = 200;
  const auto busiest_kbit = [&](const Crew& crew) {
    Warnings warnings;
    Source source = survey(file, {}, scratch, warnings, crew);
    source.threads = 1;
    const Transcoded files =
        transcode(source, {{{96, 96}, kCeilingKbitS}}, kKeyInterval, scratch, {}, warnings);
    std::vector<double> kbit;
    ffprobe(files.pictures[0], {"-show_entries", "packet=size"}, [&](std::string_view line) {
      if (const auto size = number_after(line, "size=")) kbit.push_back(*size * 8 / 1000);
    });
    constexpr std::ptrdiff_t kWindow = kPeakSeconds * kFramesPerSecond;
    double most = 0;
    for (auto first = kbit.begin(); first + kWindow < kbit.end(); ++first)
      most = std::max(most, std::accumulate(first, first + kWindow, 0.0));
    return most;
  };
  const double cut = busiest_kbit(with_store);
  ASSERT_THAT(store.kept, SizeIs(2));
  EXPECT_GT(cut, kPeakSeconds * kCeilingKbitS);
  EXPECT_NEAR(cut / busiest_kbit({}), 1, 0.02);
}

}  // namespace
}  // namespace convoy::media
