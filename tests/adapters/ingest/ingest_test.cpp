#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

TEST_F(IngestTest, AddsAnOrdinaryRecording) {
  std::vector<double> progress;
  const Lecture lecture = ingest(folder, {.file = ordinary("Week 1.mp4")}, [&](double done) {
                            progress.push_back(done);
                          }).lecture;
  EXPECT_EQ(lecture.id, kFirstIngestedLecture);
  EXPECT_EQ(folder.describe(lecture.id).title, "Week 1");
  EXPECT_NEAR(lecture.recording.frames, 75, 1);
  EXPECT_THAT(lecture.recording.standard().picture_codec,
              ::testing::MatchesRegex("avc1\\.6400[0-9a-f]{2}"));
  EXPECT_THAT(progress, ::testing::Contains(1.0));
  EXPECT_TRUE(fs::exists(folder.path_of(lecture.id) / lecture.recording.poster_file));
  for (const Parts& frame : stored_frames(lecture)) {
    EXPECT_FALSE(frame.sound.empty());
    EXPECT_FALSE(frame.picture.empty());
  }
}

TEST_F(IngestTest, EveryKeyFrameDecodesAlone) {
  const Lecture lecture = add(ordinary("a.mp4"));
  const std::string whole = decode_pictures(lecture);
  ASSERT_EQ(whole.size(), lecture.recording.frames * 4);
  for (Frame key = lecture.recording.key_interval; key < lecture.recording.frames;
       key += lecture.recording.key_interval) {
    EXPECT_EQ(decode_pictures(lecture, key), whole.substr(key * 4));
  }
}

TEST_F(IngestTest, VariableRateKeepsPictureAndSoundOnTheirTimes) {
  // About 58 frames a second with a hole in it. A flash and a noise both start at 2 s.
  const Lecture lecture = add(make(
      "phone.mkv",
      "-f lavfi -i color=black:s=64x64:r=58:d=3,negate=enable='gte(t,2)' "
      "-f lavfi -i anoisesrc=d=3:r=44100,volume=0:enable='lt(t,2)',aselect='not(between(t,1,1.5))' "
      "-vf select='not(between(t,0.5,1.7))*gt(mod(n,5),0)+eq(n,0)' -fps_mode vfr -c:a flac "
      "-frame_size 256"));
  EXPECT_NEAR(lecture.recording.frames, 75, 1);
  const std::string pictures = decode_pictures(lecture);
  const auto flash = std::ranges::find_if(pictures, [](unsigned char gray) { return gray > 128; });
  EXPECT_NEAR((flash - pictures.begin()) / 4.0, 50, 1);
  // Opus spends a few bytes on silence.
  const auto frames = stored_frames(lecture);
  const auto noise = std::ranges::find_if(frames, [](auto& at) { return at.sound.size() > 50; });
  EXPECT_NEAR(noise - frames.begin(), 50, 1);
}

TEST_F(IngestTest, OddDimensionsBecomeEven) {
  const auto sized = [&](const std::string& size) {
    const Lecture lecture = add(make(size + ".mkv", "-f lavfi -i testsrc=d=0.2:s=" + size));
    return fmt::format("{}x{}", lecture.recording.standard().width,
                       lecture.recording.standard().height);
  };
  EXPECT_EQ(sized("1890x1063"), "1280x720");
  EXPECT_EQ(sized("321x99"), "322x100");
}

TEST_F(IngestTest, APictureThatChangesSizeGetsTheLargest) {
  write_file(scratch / "window.h264",
             read_file(make("small.h264", "-f lavfi -i color=black:s=160x90:d=1 -bf 0")) +
                 read_file(make("large.h264", "-f lavfi -i color=white:s=320x180:d=1 -bf 0")));
  const Lecture lecture =
      add(make("window.mkv", "-c copy", make("w.mp4", "-c copy", scratch / "window.h264")));
  EXPECT_EQ(lecture.recording.standard().width, 320);
  EXPECT_EQ(decode_pictures(lecture), std::string(25 * 4, '\0') + std::string(25 * 4, '\xFF'));
}

TEST_F(IngestTest, ASizeThatLastsAMomentDoesNotCount) {
  const auto part = [&](const std::string& size) {
    return read_file(make("part.h264", "-f lavfi -i testsrc2=s=" + size + " -bf 0"));
  };
  const std::string lecture = part("160x90:d=3");
  for (const std::string& whole : {part("32x18:d=0.2") + lecture, part("180x320:d=0.2") + lecture,
                                   lecture + part("640x360:d=0.2")}) {
    write_file(scratch / "a.h264", whole);
    const Recording recording = add(make("a.mp4", "-c copy", scratch / "a.h264")).recording;
    EXPECT_EQ(recording.standard().width, 160);
    EXPECT_EQ(recording.standard().height, 90);
  }
}

TEST_F(IngestTest, ProgressCoversEveryStepAndEndsWhenTheLectureIsStored) {
  std::vector<double> shares;
  ingest(folder, {.file = make("talk.wav", "-f lavfi -i sine=d=5")}, [&](double done) {
    shares.push_back(done);
    EXPECT_EQ(done > 0.99, !folder.list().empty());
    // Encoding takes longest.
    if (done > 0.5 && done < 0.99) {
      EXPECT_TRUE(
          fs::exists(fs::directory_iterator(scratch / "media/drafts")->path() / "sound.mp4"));
    }
  });
  EXPECT_TRUE(std::ranges::is_sorted(shares));
  EXPECT_EQ(shares.back(), 1);
}

TEST_F(IngestTest, ProgressFollowsThePicturesThoughOtherOutputsAreStillEmpty) {
  const fs::path late_sound = ordinary("a.mkv", "-af aselect='gte(t,2.5)' -c:a flac ");
  Warnings warnings;
  const Source source = survey(late_sound, {}, scratch, warnings);
  std::set<double> shares;
  transcode(
      source, choose_ladder(source, warnings), kKeyInterval, scratch,
      [&](double done) { shares.insert(done); }, warnings);
  EXPECT_GE(shares.size(), source.frames);
}

TEST_F(IngestTest, ALectureJoinsAndLeavesCourses) {
  using ::testing::ElementsAre;
  const fs::path file = make("a.wav", "-f lavfi -i sine=d=1");
  const LectureId id = ingest(folder, {.file = file, .courses = {{"21", " 22", "21"}}}).lecture.id;
  EXPECT_THAT(folder.describe(id).courses, ElementsAre("21", "22"));
  amend(folder, id, {.added_courses = {"23"}, .removed_courses = {"21"}});
  EXPECT_THROW(amend(folder, id, {.removed_courses = {"21"}}), std::runtime_error);
  EXPECT_THAT(folder.describe(id).courses, ElementsAre("22", "23"));
  amend(folder, id, {.courses = std::vector<std::string>{""}});
  EXPECT_THAT(folder.describe(id).courses, ElementsAre());
}

TEST_F(IngestTest, WidePixelsBecomeSquare) {
  const Lecture lecture = add(make("dv.mp4", "-f lavfi -i testsrc=d=1:s=160x120 -vf setsar=2"));
  EXPECT_EQ(lecture.recording.standard().width, 320);
  EXPECT_EQ(lecture.recording.standard().height, 120);
}

TEST_F(IngestTest, RotatedFootageStandsUpright) {
  const fs::path lying =
      make("lying.mp4", "-f lavfi -i color=black:s=160x90:d=1,drawbox=w=80:h=90:c=white:t=fill");
  const Lecture lecture = add(make("phone.mp4", "-c copy -metadata:s:v rotate=270", lying));
  EXPECT_EQ(lecture.recording.standard().width, 90);
  EXPECT_EQ(lecture.recording.standard().height, 160);
  const std::string corners = decode_pictures(lecture);
  const auto bright = [&](int corner) { return static_cast<unsigned char>(corners[corner]) > 128; };
  EXPECT_EQ(bright(0), bright(1));
  EXPECT_NE(bright(0), bright(2));
}

TEST_F(IngestTest, ColoursSurviveEitherMatrix) {
  for (const std::string name : {"bt709", "smpte170m", "bt2020"}) {
    const std::string matrix = name == "bt2020" ? "bt2020nc" : name;
    decode_pictures(add(make(
        name + ".mp4", fmt::format("-f lavfi -i color=0x30C040:s=64x64:d=0.2,format=rgb24 "
                                   "-vf scale=out_color_matrix={} -pix_fmt yuv420p -colorspace {}",
                                   name, matrix))));
    const std::string pixels =
        read_file(make(name + ".rgb", "-pix_fmt rgb24 -f rawvideo", scratch / "stored.h264"));
    const std::array<int, 3> expected{0x30, 0xC0, 0x40};
    for (int channel = 0; channel < 3; ++channel) {
      EXPECT_NEAR(static_cast<unsigned char>(pixels[channel]), expected[channel], 6) << matrix;
    }
  }
}

TEST_F(IngestTest, HighDynamicRangeFootageIsToneMapped) {
  // In hybrid log-gamma, white paper is at 75% of the signal. Copied as it is, it would look grey.
  for (const std::string tags : {" -color_primaries bt2020 -colorspace bt2020nc", ""}) {
    const Lecture lecture =
        add(make("hdr.mp4",
                 "-f lavfi -i color=0xBFBFBF:s=64x64:d=0.2 -pix_fmt yuv420p10le "
                 "-color_trc arib-std-b67" +
                     tags));
    EXPECT_GT(static_cast<unsigned char>(decode_pictures(lecture).front()), 210) << tags;
  }
}

TEST_F(IngestTest, OneSlideLastsAsLongAsItsSound) {
  const Lecture lecture =
      add(make("slide.mp4",
               std::string("-f lavfi -i testsrc=s=160x90:r=100:d=0.01 ") + kSound + "-c:a aac"));
  EXPECT_NEAR(lecture.recording.frames, 75, 1);
  EXPECT_EQ(decode_pictures(lecture).size(), lecture.recording.frames * 4);
}

TEST_F(IngestTest, SoundAloneHasNoPictureEvenWithCoverArt) {
  const Lecture lecture = add(make(
      "talk.mp3", std::string(kSound) + "-f lavfi -i color=s=64x64:d=0.04 -map 0 -map 1 -c:v mjpeg "
                                        "-disposition:v attached_pic"));
  EXPECT_NEAR(lecture.recording.frames, 75, 2);
  EXPECT_EQ(lecture.recording.standard().picture_codec, "");
  EXPECT_EQ(lecture.recording.key_interval, 1);
  EXPECT_LT(lecture.info().millislots, 100);
}

TEST_F(IngestTest, PictureAloneHasNoSound) {
  const Lecture lecture = add(make("silent.mp4", std::string(kPicture) + "-an"));
  EXPECT_FALSE(lecture.recording.sound);
  EXPECT_EQ(stored_frames(lecture).front().sound, "");
}

TEST_F(IngestTest, TakesOtherContainers) {
  for (const char* name : {"a.ts", "a.avi", "a.flv", "a.wmv", "a.mov", "a.wav", "a.aac"}) {
    EXPECT_NEAR(add(ordinary(name)).recording.frames, 75, 3) << name;
  }
  // As it comes from a pipe: the sizes in its header were never filled in.
  std::string piped = read_file(scratch / "a.wav");
  write_file(scratch / "piped.wav", piped.replace(piped.find("data") + 4, 4, 4, '\xFF'));
  EXPECT_NEAR(add(scratch / "piped.wav").recording.frames, 75, 3);
  // As a browser records it: the header gives no length.
  EXPECT_NEAR(add(ordinary("a.webm", "-c:v libvpx -live 1 ")).recording.frames, 75, 3);
  // The size that a live stream states means nothing.
  std::string live = read_file(ordinary("live.wmv", "-seekable 0 "));
  write_file(scratch / "live.wmv", live.replace(70, 4, 4, '\xFF'));
  EXPECT_NEAR(add(scratch / "live.wmv").recording.frames, 75, 3);
}

TEST_F(IngestTest, NoiseFitsOneSlot) {
  const Lecture lecture = add(make("noise.mkv",
                                   "-f lavfi -i color=gray:s=320x180:d=11,noise=alls=100:allf=t "
                                   "-f lavfi -i anoisesrc=d=11 -c:v rawvideo -c:a flac"));
  EXPECT_THAT(lecture.info().millislots, ::testing::AllOf(::testing::Gt(800), ::testing::Le(1000)));
}

TEST_F(IngestTest, FileNamesStayFileNames) {
  const std::string name = "-y $(x); 'a' \"b\" %03d http:é";
  EXPECT_EQ(add(ordinary(name + ".mp4")).title, name);
}

TEST_F(IngestTest, RefusesWhatIsNoRecording) {
  write_file(scratch / "empty.mp4", "");
  write_file(scratch / "notes.mp4", "These are the notes of the lecture.\n");
  ordinary("other.mp4");
  write_file(scratch / "list.mp4", "ffconcat version 1.0\nfile other.mp4\n");
  for (const char* name : {"empty.mp4", "notes.mp4", "list.mp4"}) {
    expect_refusal({.file = scratch / name}, "not a whole video or sound file");
  }
  expect_refusal({.file = scratch / "missing.mp4"}, "no such file");
  expect_refusal({.file = scratch}, "not an ordinary file");
}

TEST_F(IngestTest, ChecksTitleAndCaptions) {
  const fs::path file = ordinary("a.mp4");
  const fs::path captions = scratch / "a.vtt";
  expect_refusal({.file = file, .title = "two\nlines"}, "one line");
  expect_refusal({.file = file, .title = "Latin-1 \xE9"}, "UTF-8");
  expect_refusal({.file = file, .title = std::string(301, 'a')}, "at most");
  expect_refusal({.file = file, .captions = {{captions}}}, "not a file");
  write_file(captions, "These are notes.\n");
  expect_refusal({.file = file, .captions = {{captions}}}, "not WebVTT");

  write_file(captions, "\xEF\xBB\xBFWEBVTT\r\n\r\n00:00.000 --> 00:01.000\r\nOlá\r\n");
  expect_refusal({.file = file, .captions = {{captions, "in English"}}}, "tag");
  const Lecture lecture = ingest(folder, {.file = file, .captions = {{captions, "pt_br"}}}).lecture;
  EXPECT_EQ(lecture.captions.at(0).language, "pt-BR");
  EXPECT_EQ(folder.read(lecture.id, lecture.captions[0].file),
            "WEBVTT\n\n00:00:00.000 --> 00:00:01.000\nOlá\n");
}

TEST_F(IngestTest, AFileThatChangesWhileItIsConvertedIsRefused) {
  const fs::path file = make("a.wav", "-f lavfi -i sine=300:d=1");
  const fs::path other = make("b.wav", "-f lavfi -i sine=400:d=1");
  const Progress swap = [&](double) {
    if (fs::exists(other)) fs::rename(other, file);
  };
  EXPECT_THAT([&] { ingest(folder, {.file = file}, swap); },
              ::testing::ThrowsMessage<std::exception>(HasSubstr("changed while")));
  EXPECT_THAT(folder.list(), ::testing::IsEmpty());
}

TEST_F(IngestTest, AReplacementKeepsTheCaptionsAndTheKeyInterval) {
  write_file(scratch / "heard.srt", "1\n00:00:01,000 --> 00:00:02,000\nfour year\n");
  write_file(scratch / "meant.srt", "1\n00:00:01,000 --> 00:00:02,000\nFourier\n");
  const fs::path file =
      ordinary("a.mkv", "-i " + (scratch / "heard.srt").string() + " -metadata:s:s language=eng ");
  const LectureId id =
      ingest(folder,
             {.file = file, .captions = {{scratch / "meant.srt", "en"}}, .key_interval = 25})
          .lecture.id;
  const auto captions = [&] { return folder.read(id, folder.describe(id).captions.at(0).file); };
  const Ingested replaced = amend(folder, id, {.file = file});
  EXPECT_THAT(captions(), HasSubstr("Fourier"));
  EXPECT_THAT(replaced.warnings, ::testing::ElementsAre(HasSubstr("--remove-captions en")));
  EXPECT_EQ(replaced.lecture.recording.key_interval, 25);
  amend(folder, id, {.file = file, .removed_languages = {"en"}});
  EXPECT_THAT(captions(), HasSubstr("four year"));
}

TEST_F(IngestTest, ATitleFromANameThatIsNotUtf8GivesAWarning) {
  add_warned(make("Teor\xED"
                  "a.wav",
                  "-f lavfi -i sine=d=1"),
             "--title");
}

TEST_F(IngestTest, AnOutputThatFfmpegCouldNotFinishIsAFailure) {
  EXPECT_THAT(
      [] {
        ffmpeg({"-f", "lavfi", "-i", "sine=d=0.1", "-f", "wav", "file:/dev/full"});
      },
      ::testing::ThrowsMessage<std::exception>(HasSubstr("No space left")));
}

TEST_F(IngestTest, AVideoThatIsGivenAsCaptionsIsSaidToBeNoText) {
  const fs::path file = ordinary("a.mp4");
  expect_refusal({.file = file, .captions = {{file}}}, "is not text");
}

}  // namespace
}  // namespace convoy::media
