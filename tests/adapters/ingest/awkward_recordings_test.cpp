// Recordings as they come from real rooms: interrupted, joined, or wired wrongly.

#include <numeric>

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using ::testing::Contains;
using ::testing::DoubleNear;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pointwise;
using Times = std::vector<double>;

class AwkwardRecordingTest : public IngestTest {
 protected:
  // A flash and a beep together at 2 s, 5 s, 8 s and so on.
  fs::path talk(const std::string& name, int seconds, const std::string& options = "") {
    const std::string tick = "between(mod(t,3),2,2.2)";
    return make(name, fmt::format("-f lavfi -i color=0x202020:s=96x54:r=30:d={0},drawbox=c=white:"
                                  "t=fill:enable='{1}' -f lavfi -i aevalsrc='0.5*sin(2*PI*1000*t)*"
                                  "{1}':s=48000:d={0} {2}-g 30",
                                  seconds, tick, options.empty() ? "" : options + " "));
  }

  fs::path join(const std::string& name, const std::string& first, const std::string& second) {
    write_file(scratch / name, first + second);
    return scratch / name;
  }

  // What a student would see, and hear on one speaker.
  void convert(const fs::path& file, TrackChoice choice = {}) {
    warnings.clear();
    const Source source = survey(file, choice, scratch, warnings);
    seconds = static_cast<double>(source.frames) / kFramesPerSecond;
    auto ladder = source.picture ? choose_ladder(source, warnings) : std::vector<Rung>{};
    ladder.resize(std::min<std::size_t>(ladder.size(), 1));
    const Transcoded files = transcode(source, ladder, kKeyInterval, scratch, {}, warnings);
    flashes = beeps = {};
    if (source.picture) {
      const std::string grays = read_file(make(
          "seen.gray", "-vf scale=1:1:flags=area -pix_fmt gray -f rawvideo", files.pictures[0]));
      EXPECT_EQ(grays.size(), source.frames);
      flashes = onsets(grays, kFramesPerSecond, 160);
    }
    if (source.sound) {
      const std::string samples = read_file(make("heard.u8", "-ac 1 -ar 8000 -f u8", files.sound));
      EXPECT_NEAR(samples.size() / 8000.0, seconds, 0.05);
      beeps = onsets(samples, 8000, 150);
    }
  }

  // Of the latest conversion, through an FFmpeg filter.
  Times beeps_through(const std::string& filter) {
    return onsets(read_file(make("side.u8", "-ar 8000 -f u8 -af " + filter, scratch / "sound.mp4")),
                  8000, 140);
  }

  void expect_in_step(const Times& expected, double slack = 0.1) {
    EXPECT_THAT(flashes, Pointwise(DoubleNear(slack), expected));
    EXPECT_THAT(beeps, Pointwise(DoubleNear(0.06), flashes));
  }

  static Times onsets(const std::string& values, double rate, int level) {
    Times times;
    double last = -1;
    for (std::size_t at = 0; at < values.size(); ++at) {
      if (static_cast<unsigned char>(values[at]) < level) continue;
      if (at / rate - last > 0.5) times.push_back(at / rate);
      last = at / rate;
    }
    return times;
  }

  std::array<int, 3> colour_at(int x, int y, Frame frame) {
    const std::string pixel = read_file(make(
        "pixel.rgb",
        fmt::format("-vf trim=start_frame={},format=rgb24,crop=1:1:{}:{} -frames:v 1 -f rawvideo",
                    frame, x, y),
        scratch / "stored.h264"));
    return {static_cast<unsigned char>(pixel.at(0)), static_cast<unsigned char>(pixel.at(1)),
            static_cast<unsigned char>(pixel.at(2))};
  }

  Warnings warnings;
  double seconds = 0;
  Times flashes;
  Times beeps;
};

TEST_F(AwkwardRecordingTest, SoundComesBackInStepAfterADropoutOfAnyLength) {
  convert(talk("short.ts", 24, "-c:v libx264 -af aselect='not(between(t,4,19))'"));
  EXPECT_NEAR(seconds, 24, 0.1);
  EXPECT_THAT(beeps, Pointwise(DoubleNear(0.06), Times{2, 20, 23}));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("no sound from 0:04 to 0:19")));
  convert(talk("long.ts", 75, "-c:v libx264 -af aselect='not(between(t,4,70))'"));
  EXPECT_THAT(beeps, Pointwise(DoubleNear(0.06), Times{2, 71, 74}));
  EXPECT_EQ(flashes.size(), 25);
}

TEST_F(AwkwardRecordingTest, ATrackThatBeginsLateIsKeptAndInStep) {
  convert(talk("sound.ts", 18, "-c:v libx264 -af aselect='gte(t,13)'"));
  EXPECT_THAT(beeps, Pointwise(DoubleNear(0.06), Times{14, 17}));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("no sound from 0:00 to 0:1")));
  convert(talk("picture.mkv", 18, "-c:v libx264 -vf select='gte(t,14)' -fps_mode passthrough"));
  EXPECT_THAT(flashes, Pointwise(DoubleNear(0.06), Times{14, 17}));
  EXPECT_EQ(beeps.size(), 6);
}

TEST_F(AwkwardRecordingTest, AHeaderWithTheWrongLengthLosesNothingUnnoticed) {
  for (const auto& [name, options] : {std::pair("a.wav", "-vn"), std::pair("a.flv", "-c:a aac")}) {
    const std::string take = read_file(talk(name, 6, options));
    convert(join(name, take, take));
    EXPECT_THAT(warnings, Contains(HasSubstr("50% of the file is not read"))) << name;
  }
  convert(talk("never-closed.avi", 6, "-seekable 0"));
  expect_in_step({2, 5});
}

TEST_F(AwkwardRecordingTest, AVoiceOnAnyChannelIsHeardOrSaidToBeFaint) {
  EXPECT_TRUE(add(talk("fourth.mkv", 3, "-af pan=5.1|c3=c0 -c:a flac")).recording.sound);
  add_warned(talk("faint.mp4", 3, "-af volume=-45dB"), "very quiet");
}

TEST_F(AwkwardRecordingTest, SoundAboveFullScaleIsBroughtDownAndOtherSoundKeepsItsLevel) {
  // The height of the first second's tone, which must still be a sine.
  const auto heard = [&](const std::string& name, const std::string& height) {
    convert(make(name, "-f lavfi -i aevalsrc='" + height + "*sin(2*PI*300*t)':s=48000:d=24 -c:a " +
                           (name.ends_with("wav") ? "pcm_f32le" : "libvorbis")));
    const std::string bytes = read_file(
        make("a.raw", "-ss 0.3 -t 0.5 -af pan=mono|c0=c0 -f f32le", scratch / "sound.mp4"));
    std::vector<float> samples(bytes.size() / sizeof(float));
    std::memcpy(samples.data(), bytes.data(), bytes.size());
    const double peak = std::ranges::max(samples);
    const double power = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0);
    EXPECT_NEAR(2 * power / samples.size() / peak / peak, 1, 0.1) << "it is clipped: " << height;
    EXPECT_THAT(warnings, IsEmpty()) << height;
    return peak;
  };
  EXPECT_NEAR(heard("a.wav", "4"), 1, 0.1);
  EXPECT_NEAR(heard("a.ogg", "100"), 1, 0.1);
  EXPECT_NEAR(heard("a.wav", "if(between(t,5.2,5.4),30,0.5)"), 0.5 * std::sqrt(0.5), 0.03);
  convert(make("a.wav", "-f lavfi -i aevalsrc=30000*sin(2*PI*300*t):d=1 -c:a pcm_f32le"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("clipped")));
}

TEST_F(AwkwardRecordingTest, OneWildSampleDoesNotMakeAShortRecordingFaint) {
  convert(
      make("a.wav",
           "-f lavfi -i aevalsrc='if(eq(n,70000),0/0,0.5*sin(2*PI*300*t))':d=3 -c:a pcm_f32le"));
  const std::string bytes =
      read_file(make("a.raw", "-t 1 -af pan=mono|c0=c0 -f f32le", scratch / "sound.mp4"));
  std::vector<float> samples(bytes.size() / sizeof(float));
  std::memcpy(samples.data(), bytes.data(), bytes.size());
  EXPECT_NEAR(std::ranges::max(samples), 0.5 * std::sqrt(0.5), 0.05);
}

TEST_F(AwkwardRecordingTest, ALostSignalKeepsItsTime) {
  convert(talk("a.ts", 24,
               "-c:v libx264 -af aselect='not(between(t,4,19))' -vf select='not(between(t,4,19))' "
               "-fps_mode passthrough"));
  expect_in_step({2, 20, 23});
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("nothing was recorded")));
}

TEST_F(AwkwardRecordingTest, TakesWithTheirOwnClocksFollowEachOther) {
  for (const std::string kind : {"mpg", "ts"}) {
    const std::string take = read_file(talk("take." + kind, 6, "-c:v mpeg2video"));
    convert(join("two." + kind, take, take));
    EXPECT_NEAR(seconds, 12, 0.2);
    expect_in_step({2, 5, 8, 11}, 0.2);
    EXPECT_THAT(warnings, IsEmpty()) << kind;
  }
}

TEST_F(AwkwardRecordingTest, TakesWhosePacketsMingleAtTheSeamLeaveNoGap) {
  const std::string options = "-c:v mpeg2video -c:a ac3";
  const std::string take = read_file(talk("take.vob", 6, options));
  convert(join("four.vob", take + read_file(talk("short.vob", 3, options)), take + take));
  EXPECT_NEAR(seconds, 21, 0.3);
  expect_in_step({2, 5, 8, 11, 14, 17, 20}, 0.3);
  EXPECT_THAT(warnings, IsEmpty());
  // A dropout that is longer than a take still keeps the sound in step.
  convert(join("mute.vob", take,
               read_file(talk("b.vob", 15, options + " -af aselect='not(between(t,3,12))'"))));
  ASSERT_EQ(beeps.size(), 4);
  EXPECT_NEAR(beeps.back(), flashes.back(), 0.06);
}

TEST_F(AwkwardRecordingTest, AClockThatJumpsAheadLeavesNoFrozenStretch) {
  const std::string options = "-c:v libx264 -mpegts_flags initial_discontinuity";
  convert(join("jump.ts", read_file(talk("a.ts", 6, options)),
               read_file(talk("b.ts", 6, options + " -output_ts_offset 600"))));
  EXPECT_NEAR(seconds, 12, 0.2);
  expect_in_step({2, 5, 8, 11}, 0.2);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("clock jumps")));
}

TEST_F(AwkwardRecordingTest, TakesThatCannotBeJoinedAreRefusedAndNotHalved) {
  for (const std::string kind : {"mkv", "mp4", "flac"}) {
    const std::string take =
        read_file(talk("take." + kind, 6, kind == "flac" ? "-vn" : "-c:a aac"));
    expect_refusal({.file = join("two." + kind, take, take)}, "end to end");
  }
}

TEST_F(AwkwardRecordingTest, AnInterruptedRecordingIsKeptAsFarAsItGoes) {
  for (const auto& [name, options] :
       {std::pair("a.mkv", "-c:v libx264 -c:a aac -live 1"),
        std::pair("a.webm", "-c:v libvpx -deadline realtime -live 1"),
        std::pair("a.mp4", "-movflags empty_moov+frag_keyframe+skip_trailer")}) {
    const fs::path file = talk(name, 12, options);
    fs::resize_file(file, fs::file_size(file) - 1000);
    convert(file);
    EXPECT_GE(seconds, 8) << name;
    EXPECT_THAT(warnings, Contains(HasSubstr("breaks off"))) << name;
  }
}

TEST_F(AwkwardRecordingTest, InterlacedAndVerySlowPicturesAreOrdinary) {
  convert(talk("a.vob", 6, "-vf fps=50,scale=96:64,interlace -flags +ildct+ilme -c:a ac3"));
  expect_in_step({2, 5});
  EXPECT_THAT(warnings, IsEmpty());
  EXPECT_NEAR(add(talk("slides.mp4", 12, "-vf fps=1/4")).recording.frames, 300, 2);
}

TEST_F(AwkwardRecordingTest, AFirstPacketOfSoundThatIsSaidToLastLongIsNoLoss) {
  add(make("a.mp4",
           "-f lavfi -i testsrc2=s=32x32:r=2:d=4 -f lavfi -i sine=r=8000:d=4 -use_editlist 0"));
}

TEST_F(AwkwardRecordingTest, LostPacketsCostOnlyTheirOwnTime) {
  const std::string whole = read_file(talk("whole.ts", 9, "-c:v libx264"));
  convert(join("late.ts", "", whole.substr(188 * 20)));
  ASSERT_EQ(flashes.size(), 3);
  expect_in_step({flashes[0], flashes[0] + 3, flashes[0] + 6});
  const std::size_t hole = whole.size() / 188 * 2 / 5 * 188;
  convert(join("hole.ts", whole.substr(0, hole), whole.substr(hole + 188 * 10)));
  expect_in_step({2, 5, 8});
  EXPECT_THAT(warnings, ::testing::Not(IsEmpty()));
}

TEST_F(AwkwardRecordingTest, SoundMayChangeItsRateAndChannels) {
  talk("a.ts", 6, "-c:v libx264 -c:a aac -ar 44100");
  talk("b.ts", 6, "-c:v libx264 -c:a aac -ac 2");
  write_file(scratch / "list.txt", "ffconcat version 1.0\nfile a.ts\nfile b.ts\n");
  convert(make("both.ts", "-c copy", scratch / "list.txt"));
  expect_in_step({2, 5, 8, 11}, 0.15);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(AwkwardRecordingTest, SoundWithNoClockMayChangeItsRate) {
  for (const std::string kind : {"aac", "mp3", "ogg"}) {
    const std::string high = read_file(talk("high." + kind, 6, "-vn"));
    const std::string low = read_file(talk("low." + kind, 6, "-vn -ar 16000"));
    for (const auto& [first, second] : {std::pair(high, low), std::pair(low, high)}) {
      convert(join("both." + kind, first, second));
      EXPECT_THAT(beeps, Pointwise(DoubleNear(0.2), Times{2, 5, 8, 11})) << kind;
      EXPECT_THAT(warnings, IsEmpty()) << kind;
    }
  }
  // Once a wrong clock is written into a file with a picture, nothing tells what was meant.
  const auto sound =
      join("both.aac", read_file(scratch / "high.aac"), read_file(scratch / "low.aac"));
  convert(make("wrong.ts", "-f lavfi -i color=s=64x64:d=8 -c:a copy", sound));
  EXPECT_THAT(warnings, Contains(HasSubstr("more sound than its clock has time for")));
}

TEST_F(AwkwardRecordingTest, JoinedSoundFilesAndLongChaptersAreOrdinary) {
  const std::string part = read_file(talk("part.mp3", 3, "-vn"));
  convert(join("joined.mp3", part, part));
  EXPECT_THAT(beeps, Pointwise(DoubleNear(0.1), Times{2, 5}));
  EXPECT_THAT(warnings, IsEmpty());
  write_file(scratch / "marks.txt", ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1\nSTART=0\nEND=40\n");
  convert(talk("marked.mp4", 3, "-i " + (scratch / "marks.txt").string() + " -map_metadata 2"));
  EXPECT_NEAR(seconds, 3, 0.1);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(AwkwardRecordingTest, TheTrackWithTheVoiceIsHeard) {
  const std::string second = " -map 0 -map 2 -map 1 -disposition:a:0 default -disposition:a:1 0";
  convert(talk("silent.mkv", 3, "-f lavfi -i anullsrc=d=3" + second));
  expect_in_step({2});
  EXPECT_THAT(warnings, IsEmpty());
  const fs::path both = talk("both.mkv", 3, "-f lavfi -i sine=d=3" + second);
  convert(both);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("--sound-track 2")));
  convert(both, {.sound = 2});
  expect_in_step({2});
  expect_refusal({.file = both, .tracks = {.sound = 3}}, "no sound track 3");
}

TEST_F(AwkwardRecordingTest, ChannelsThatCancelAreHeardOnOneSpeaker) {
  convert(talk("opposed.mp4", 3, "-af pan=stereo|c0=c0|c1=-1*c0"));
  expect_in_step({2});
  convert(talk("mute.mp4", 3, "-af volume=0"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("silent")));
}

TEST_F(AwkwardRecordingTest, ADeadChannelGetsTheOthersVoice) {
  const auto expect_in_both_ears = [&](const Times& times) {
    for (const char* ear : {"pan=mono|c0=c0", "pan=mono|c0=c1"}) {
      EXPECT_THAT(beeps_through(ear), Pointwise(DoubleNear(0.06), times)) << ear;
    }
  };
  // Silent, humming, and stuck at one level.
  for (const std::string channels :
       {"val(0)|0", "0.003*sin(314*t)|val(0)", "val(0)|0.05", "val(0)|0|0|0|0|0"}) {
    const std::string layout = channels.ends_with("0|0") ? "5.1" : "stereo";
    convert(talk("dead.mka", 6, fmt::format("-vn -c:a flac -af aeval={}:c={}", channels, layout)));
    expect_in_both_ears({2, 5});
    EXPECT_THAT(warnings, IsEmpty()) << channels;
  }
  // Pauses of exact zeros, and in WAV, where those may be a hole, of the least hiss.
  for (const auto& [kind, hiss] : {std::pair("flac", ""), std::pair("wav", "+mod(n\\,2)/3e4")}) {
    const auto sides = [&, kind = kind, hiss = hiss](int length, const char* right) {
      convert(talk(fmt::format("sides.{}", kind), length,
                   fmt::format("-vn -af aeval=val(0){0}|val(0)*{1}{0}:c=stereo", hiss, right)));
    };
    sides(12, "lt(t\\,6)");
    expect_in_both_ears({2, 5, 8, 11});
    EXPECT_THAT(warnings, ElementsAre(HasSubstr("one channel alone from 0:06"))) << kind;
    // One sound from the left is meant so.
    sides(30, "not(between(t\\,4\\,6))");
    EXPECT_EQ(beeps_through("pan=mono|c0=c1").size(), 9);
    EXPECT_THAT(warnings, IsEmpty()) << kind;
  }
}

TEST_F(AwkwardRecordingTest, AChannelMayDieOverAHundredTimes) {
  constexpr std::size_t kTimes = 105;
  // A beep on the left 5 s into each 12 s, and one on both sides at their end.
  const fs::path round =
      make("round.wav",
           "-f lavfi -i aevalsrc='0.5*sin(6000*t)*(between(t,5,5.2)+between(t,11.3,11.5))|"
           "0.5*sin(6000*t)*between(t,11.3,11.5)':s=8000:d=12");
  convert(make("two.flac", fmt::format("-af aloop={}:96000", kTimes - 1), round));
  EXPECT_EQ(beeps_through("pan=mono|c0=c1").size(), 2 * kTimes);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("in 104 more places")));
}

TEST_F(AwkwardRecordingTest, PicturesThatShareATimeAreABurstOrAreReported) {
  const auto timed = [&](const std::string& frame) {
    return make("a.mkv", "-f lavfi -i testsrc2=s=32x32:r=25:d=12 -c:v mjpeg -bsf:v setts=ts='40*" +
                             frame + "'");
  };
  convert(timed("if(between(mod(N,10),1,2),N-mod(N,10),N)"));
  EXPECT_THAT(warnings, IsEmpty());
  convert(timed("min(N,297)"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("from 0:11 to 0:12, which hides 2")));
  convert(timed("if(lt(N,100),N,max(100,N-20))"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("from 0:04 to 0:05, which hides 20")));
  expect_refusal({.file = timed("min(N,199)")}, "end to end");
}

TEST_F(AwkwardRecordingTest, TakesOfOggVideoFollowEachOther) {
  const std::string first = read_file(talk("a.ogv", 3, "-bitexact"));
  const std::string other = read_file(talk("b.ogv", 3, "-s 128x72 -ar 16000 -q:v 9"));
  convert(join("three.ogv", first + other, first));
  EXPECT_NEAR(seconds, 9, 0.2);
  expect_in_step({2, 5, 8}, 0.2);
  EXPECT_THAT(warnings, IsEmpty());
  const std::string mute = read_file(talk("c.ogv", 3, "-an -vf noise=alls=9:allf=t"));
  convert(join("mute.ogv", mute, mute));
  EXPECT_THAT(flashes, Pointwise(DoubleNear(0.1), Times{2, 5}));
  convert(join("cut.ogv", first.substr(0, first.size() - 10), other));
  EXPECT_THAT(warnings, Contains(HasSubstr("breaks off")));
  expect_refusal({.file = join("unlike.ogv", first, mute)}, "end to end");
}

TEST_F(AwkwardRecordingTest, SlowPicturesWithHiddenFramesAreOneTake) {
  const std::string encoder =
      "-f lavfi -i testsrc2=s=160x90:r=25:d=20 -vf setpts=N/2/TB -r 2 -c:v libvpx -b:v 20k "
      "-auto-alt-ref 1 -lag-in-frames 16 -passlogfile " +
      (scratch / "passes").string();
  make("a.webm", encoder + " -pass 1");
  const fs::path file = make("a.webm", encoder + " -pass 2");
  EXPECT_NEAR(add(file).recording.frames, 250 * kFramesPerSecond, kFramesPerSecond);
}

TEST_F(AwkwardRecordingTest, JoinedCapturesOfFewPicturesAndNoSoundAreRefused) {
  for (const std::string pictures :
       {"r=1/15:d=30", "r=30:d=60 -vf select='not(mod(n,30))' -fps_mode vfr"}) {
    const std::string take =
        read_file(make("a.mkv", "-y -f lavfi -i testsrc2=s=96x54:" + pictures));
    expect_refusal({.file = join("two.mkv", take, take)}, "end to end");
    // Such a copy has one header, and the second take's pictures all at one time.
    expect_refusal({.file = make("copy.mkv", "-c copy", scratch / "two.mkv")}, "end to end");
  }
}

TEST_F(AwkwardRecordingTest, ASilentSecondTakeOfAFewPicturesIsRefused) {
  const std::string slides = read_file(
      make("a.mkv",
           "-f lavfi -i testsrc2=s=96x54:r=30:d=21 -vf select='not(mod(n,150))' -fps_mode vfr"));
  expect_refusal({.file = join("two.mkv", slides, slides)}, "end to end");
  const std::string capture = "-f lavfi -i testsrc2=s=96x54:r=30:d=6 -c:v libvpx -live 1";
  const std::string moving = read_file(make("a.webm", capture));
  const std::string calm =
      read_file(make("b.webm", capture + " -vf select='not(mod(n,30))' -fps_mode vfr"));
  for (const std::string& first : {moving, moving.substr(0, moving.size() / 2)}) {
    expect_refusal({.file = join("two.webm", first, calm)}, "end to end");
  }
}

TEST_F(AwkwardRecordingTest, SlidesThatCannotBeDecodedAreLostUntilTheNextThatCan) {
  convert(make("a.mkv",
               "-f lavfi -i testsrc2=s=96x54:r=1/15:d=150 -c:v png "
               "-bsf:v noise=amount='between(n,2,3)'"));
  // The damage also hides where the slide after those two begins.
  EXPECT_THAT(warnings, ElementsAre("its picture cannot be decoded from 0:30 to 1:15"));
}

TEST_F(AwkwardRecordingTest, SlidesThatAreStoredOnlyWhenTheyChangeAreNotTakenForLost) {
  const fs::path capture =
      make("a.mp4",
           "-f lavfi -i testsrc2=s=96x54:r=30:d=61 -vf select='lt(mod(t,15),0.1)' "
           "-fps_mode vfr");
  convert(make("a.mkv", "-c copy", capture));
  EXPECT_GE(seconds, 60);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(AwkwardRecordingTest, AVoiceOnTheLastOfARecordersManyInputsIsHeard) {
  const std::string voice = read_file(talk("voice.raw", 3, "-vn -af volume=2 -ar 8000 -f u8"));
  std::string inputs;
  for (const char sample : voice) inputs += std::string(9, '\x80') + sample;
  convert(make("ten.wav", "-f u8 -ar 8000 -ac 10 -i " + join("ten.raw", inputs, "").string()));
  EXPECT_THAT(beeps_through("pan=mono|c0=c0"), Pointwise(DoubleNear(0.06), Times{2}));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(AwkwardRecordingTest, SubtitleTracksBecomeCaptionsAndASecondPictureIsNamed) {
  write_file(scratch / "a.srt", "1\n00:00:01,000 --> 00:00:02,000\nBonjour\n");
  const Lecture lecture =
      add_warned(talk("a.mkv", 3,
                      "-i " + (scratch / "a.srt").string() +
                          " -map 0 -map 0 -map 1 -map 2 -c:a flac -metadata:s:s:0 language=fre"),
                 "--picture-track 2");
  ASSERT_EQ(lecture.captions.size(), 1);
  EXPECT_EQ(lecture.captions[0].language, "fr");
  EXPECT_THAT(folder.read(lecture.id, lecture.captions[0].file),
              HasSubstr("00:00:01.000 --> 00:00:02.000\nBonjour"));
}

class TrimmedCaptions : public IngestTest {
 protected:
  fs::path copy(const std::string& name, const std::string& before, const std::string& after) {
    write_file(scratch / "a.srt",
               "1\n00:00:01,000 --> 00:00:05,000\nfirst\n\n"
               "2\n00:00:06,000 --> 00:00:07,000\nsecond\n");
    const fs::path whole =
        make("whole.mp4", "-f lavfi -i color=s=96x54:r=25:d=8 -i " + (scratch / "a.srt").string() +
                              " -g 50 -bf 0 -c:s mov_text");
    return make(name, before + "-i " + whole.string() + " -map 0 -c copy" + after);
  }

  void expect_cues(const Lecture& lecture, const std::string& first, const std::string& second) {
    EXPECT_EQ(folder.read(lecture.id, lecture.captions.at(0).file),
              fmt::format("WEBVTT\n\n{}\nfirst\n\n{}\nsecond\n", first, second));
  }
};

TEST_F(TrimmedCaptions, StayInStepInMatroska) {
  for (const std::string codec : {"srt", "ass", "webvtt"}) {
    expect_cues(add(copy(codec + ".mkv", "-ss 4 ", " -c:s " + codec)),
                "00:00:00.000 --> 00:00:01.000", "00:00:02.000 --> 00:00:03.000");
  }
}

TEST_F(TrimmedCaptions, StayInStepInMp4) {
  // The trimmed file's own table lets its last cue run on.
  expect_cues(add(copy("a.mp4", "-ss 3 ", "")), "00:00:00.000 --> 00:00:02.000",
              "00:00:03.000 --> 00:00:06.000");
}

TEST_F(TrimmedCaptions, LastUntilTheNextSampleInAnMp4FileInFragments) {
  expect_cues(add(copy("a.mp4", "", " -movflags frag_keyframe+empty_moov")),
              "00:00:01.000 --> 00:00:05.000", "00:00:06.000 --> 00:00:07.000");
}

TEST_F(TrimmedCaptions, CountFromTheStartOfAnMp4FileWhoseClockBeginsLate) {
  expect_cues(add(copy("a.mp4", "", " -output_ts_offset 10")), "00:00:01.000 --> 00:00:05.000",
              "00:00:06.000 --> 00:00:07.000");
}

TEST_F(TrimmedCaptions, EndWhereAnMp4FilesEditsEnd) {
  std::string bytes = read_file(copy("a.mp4", "", ""));
  constexpr std::size_t kFirstLength = 12;
  const std::string ms_5500("\0\0\x15\x7C", 4);
  for (std::size_t at = 0; (at = bytes.find("elst", at)) != std::string::npos; ++at) {
    bytes.replace(at + kFirstLength, 4, ms_5500);
  }
  write_file(scratch / "edited.mp4", bytes);
  const Lecture lecture = add(scratch / "edited.mp4");
  EXPECT_EQ(folder.read(lecture.id, lecture.captions.at(0).file),
            "WEBVTT\n\n00:00:01.000 --> 00:00:05.000\nfirst\n");
}

TEST_F(TrimmedCaptions, AreDoubtfulInAnMp4FileOfSeveralEdits) {
  // The picture's list has an empty edit and then a whole one. The first now shows its beginning.
  std::string bytes = read_file(copy("a.mp4", "", " -output_ts_offset 1"));
  constexpr std::size_t kFirstMediaTime = 16;
  bytes.replace(bytes.find("elst") + kFirstMediaTime, 4, 4, '\0');
  write_file(scratch / "edited.mp4", bytes);
  EXPECT_THAT(add_warned(scratch / "edited.mp4", "may be out of step").captions,
              ::testing::SizeIs(1));
}

TEST_F(AwkwardRecordingTest, ColourMayBeSharedByFourPixelsInARowAsInNtscDv) {
  for (const std::string codec : {"dvvideo -pix_fmt yuv411p", "ffv1 -pix_fmt yuv410p"}) {
    convert(talk("a.avi", 3, "-s 720x480 -r 30000/1001 -c:a pcm_s16le -c:v " + codec));
    expect_in_step({2});
  }
}

TEST_F(AwkwardRecordingTest, AWindowThatChangesShapeIsFittedBetweenBars) {
  const auto white = [&](const std::string& size) {
    return read_file(make("part.h264", "-f lavfi -i color=white:d=1:s=" + size + " -bf 0"));
  };
  decode_pictures(add(make("a.mp4", "-c copy", join("a.h264", white("160x90"), white("90x160")))));
  EXPECT_GT(colour_at(10, 45, 10)[0], 240);
  // The tall picture is 50 pixels wide.
  for (const int x : {10, 50, 110, 150}) EXPECT_LT(colour_at(x, 45, 40)[0], 15) << x;
  for (const int x : {60, 100}) EXPECT_GT(colour_at(x, 45, 40)[0], 240) << x;
}

TEST_F(AwkwardRecordingTest, AWideGamutIsConverted) {
  decode_pictures(add(make("p3.mov",
                           "-f lavfi -i color=0x20A040:s=64x64:d=0.2,format=gbrp -colorspace bt709 "
                           "-color_trc bt709 -color_primaries smpte432 -vf "
                           "zscale=pin=709:tin=709:p=smpte432:t=709:m=709:r=tv,format=yuv420p")));
  EXPECT_THAT(colour_at(8, 8, 0), Pointwise(DoubleNear(10), std::array{0x20, 0xA0, 0x40}));
}

TEST_F(AwkwardRecordingTest, OnlyFineDetailGetsASharpRendition) {
  const std::string slide = "-f lavfi -i color=white:s=2560x1440:r=5:d=0.2 -preset ultrafast";
  const Lecture fine = add(make("fine.mp4", slide + " -vf drawgrid=w=400:h=400:t=1"));
  EXPECT_EQ(fine.recording.standard().width, 1280);
  EXPECT_EQ(fine.recording.renditions.back().width, 2560);
  const Lecture soft = add(make("soft.mp4", slide + " -vf drawgrid=w=400:h=400:t=40,gblur=4"));
  for (const auto& rendition : soft.recording.renditions) EXPECT_LE(rendition.width, 1280);
}

TEST_F(AwkwardRecordingTest, RenditionsShareKeyFramesAndSoundAndKeepTheirCeilings) {
  const Lecture lecture = add(make("busy.mkv",
                                   "-f lavfi -i color=gray:s=640x360:d=3,noise=alls=100:allf=t "
                                   "-f lavfi -i anoisesrc=d=3 -c:v rawvideo -c:a flac"));
  const auto& renditions = lecture.recording.renditions;
  ASSERT_EQ(renditions.size(), 4);
  EXPECT_EQ(renditions[3].picture_codec, "");
  EXPECT_LT(renditions[1].peak_bits_per_second, 850'000);
  EXPECT_LT(renditions[2].peak_bits_per_second, 350'000);
  EXPECT_EQ(renditions[2].width, 480);
  const auto standard = stored_frames(lecture);
  for (const Rendition lower : {1, 2}) {
    EXPECT_EQ(decode_pictures(lecture, kKeyInterval, lower).size(), 25 * 4);
    EXPECT_TRUE(std::ranges::equal(stored_frames(lecture, 0, lower), standard, {}, &Parts::sound,
                                   &Parts::sound));
  }
}

TEST_F(AwkwardRecordingTest, TakesWithOtherStreamNumbersFollowEachOther) {
  const std::string first = read_file(talk("a.ts", 6, "-c:v libx264"));
  const std::string other = "-mpegts_start_pid 0x200 -mpegts_pmt_start_pid 0x300";
  convert(join("two.ts", first, read_file(talk("b.ts", 6, "-c:v libx264 " + other))));
  EXPECT_NEAR(seconds, 12, 0.2);
  expect_in_step({2, 5, 8, 11}, 0.2);
  EXPECT_THAT(warnings, IsEmpty());
  convert(join("three.ts", read_file(scratch / "two.ts"), first));
  expect_in_step({2, 5, 8, 11, 14, 17}, 0.3);
  expect_refusal({.file = join("unlike.ts", first, read_file(talk("c.ts", 6, other)))},
                 "end to end");
}

TEST_F(AwkwardRecordingTest, AShortSecondTakeOrAStaleLengthIsNotLostUnnoticed) {
  for (const std::string kind : {"wav", "aiff"}) {
    const std::string first = read_file(make("a." + kind, "-f lavfi -i sine=d=30:r=8000"));
    const std::string second = read_file(make("b." + kind, "-f lavfi -i sine=d=1:r=8000"));
    for (const std::string& rest : {second, second.substr(100)}) {
      convert(join("two." + kind, first, rest));
      EXPECT_THAT(warnings, Contains(HasSubstr("3% of the file is not read"))) << kind;
    }
  }
}

}  // namespace
}  // namespace convoy::media
