#include "adapters/ingest/captions.h"
#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

constexpr const char* kAss = "[Script Info]\n[Events]\n";

class CaptionFormats : public IngestTest {
 protected:
  // Each as "BEGIN-END TEXT".
  std::vector<std::string> cues_of(const std::string& text) {
    write_file(scratch / "given", text);
    std::vector<std::string> cues;
    for (const Cue& cue : read_captions(scratch / "given", scratch, told))
      cues.push_back(fmt::format("{}-{} {}", cue.begin_ms, cue.end_ms, cue.text));
    return cues;
  }

  static std::string ass(const std::string& times, const std::string& words = "A") {
    return fmt::format("{}Dialogue: 0,{},Default,,0,0,0,,{}\n", kAss, times, words);
  }

  Warnings told;
};

TEST_F(CaptionFormats, ACueThatCannotBeReadIsRefusedWithItsLine) {
  const std::string good_ass = ass("0:00:01.00,0:00:02.00");
  const std::string stl = "$FontName = Arial\n00:00:01:00 , 00:00:02:00 , A\n";
  const std::string lrc = "[ti:Talk]\n[00:01.00]A\n";
  const std::string mpl2 = "[10][20]A\n[20][30]B\n";
  const std::string sami = "<SAMI><BODY>\n<SYNC Start=1000><P>A\n";
  const std::string real = "<window>\n<time begin='1' end='2'/>A\n";
  for (const std::string& file : {
           ass("0:00:O4.00,0:00:06.00"),
           ass("0:00:04.00,0:00:03.00"),
           ass("0:00:64.00,0:01:06.00"),
           good_ass.substr(14) + "Dialog: 0,0:00:04.00,0:00:06.00,Default,,0,0,0,,B\n",
           good_ass.substr(14) + "Dialogue: 0,0:00:04.00,0:00:06.00,B\n",
           stl + "00:00:O4:00 , 00:00:06:00 , B\n",
           stl + "00:00:04:00 , 00:00:03:00 , B\n",
           lrc + "[00:O4.00]B\n",
           lrc + "[OO:04.00]\n",
           lrc + "[00:04.00][00:O9.00]B\n",
           lrc + "and words with no time\n",
           mpl2 + "[4O][60]C\n",
           sami + "<SYNC Start=4O00><P>B\n",
           sami + "<SYNC Strat=4000><P>B\n",
           sami + "<SYNK Start=4000><P>B\n",
           sami + "<SYNC Start=4 000><P>B\n",
           sami + "<SYNC Start=4000<P>B\n",
           sami + "<!-- <SYNC Start=4000><P>B\n",
           real + "<time begin='O4' end='6'/>B\n",
           real + "<time begn='4' end='6'/>B\n",
       }) {
    EXPECT_THAT([&] { cues_of(file); }, ThrowsMessage<std::exception>(HasSubstr("line 3: ")))
        << file;
  }
}

TEST_F(CaptionFormats, AFractionMayHaveAnyNumberOfDigits) {
  for (const std::string& file : std::vector<std::string>{
           ass("0:00:02.500,0:00:04.8"), ass("0:00:02:50,0:00:04:80"), "[00:02.5]A\n[00:04.800]\n",
           "<window>\n<time begin=\"00:00:02.500\" end=4.8/>A</window>", "[25][48]A\n",
           "<sami><body><sync start='2500ms'><p>A<sync start=4800><p>&nbsp</body></sami>"}) {
    EXPECT_THAT(cues_of(file), ElementsAre("2500-4800 A")) << file;
  }
  EXPECT_THAT(told, IsEmpty());
}

TEST_F(CaptionFormats, StlCountsFramesAndSaysWhenItHasGuessedAnotherRate) {
  EXPECT_THAT(cues_of("// Week 1\n00:00:02:13 , 00:00:04:21 , One, ^Itwo^I|three\n"),
              ElementsAre("2520-4840 One, <i>two</i>\nthree"));
  EXPECT_THAT(told, IsEmpty());
  EXPECT_THAT(cues_of("00:00:02:15,00:00:04:27,A\n"), ElementsAre("2500-4900 A"));
  EXPECT_THAT(told, ElementsAre(HasSubstr("30 a second")));
}

TEST_F(CaptionFormats, RealTextStaysUntilItIsCleared) {
  for (const char* body :
       {"<time begin='1'/><clear/>A\n<time begin='2'/>B<br/>b\n<time begin='4'/><clear/>C\n",
        "<clear/><time begin='1'/>A\n<time begin='2'/>B<br/>b\n<clear/><time begin='4'/>C\n"}) {
    EXPECT_THAT(cues_of(fmt::format("<window duration='0:30'>\n{}</window>\n", body)),
                ElementsAre("1000-4000 A", "2000-4000 B\nb", "4000-30000 C"));
  }
}

TEST_F(CaptionFormats, AssKeepsItsWordsAndFacesAndLeavesOutDrawings) {
  const auto words = [&](const std::string& text) {
    return cues_of(ass("0:00:01.00,0:00:02.00", text)).at(0).substr(10);
  };
  EXPECT_EQ(words(R"(One, two\N\NNOTE the\hsign)"), "One, two\nNOTE the sign");
  EXPECT_EQ(words(R"({\p1}m 0 0 l 9 9{\p0\pos(1,2)\i1}A{\b1\bord2}B{\r}C)"),
            "<i>A</i><b><i>B</i></b>C");
  EXPECT_THAT(cues_of("[Script Info]\n[V4+ Styles]\nFormat: Name, Bold, Italic\nStyle: Aside,0,-1\n"
                      "[Events]\nFormat: Start, End, Style, Text\n; A remark\n"
                      "Comment: 0:00:01.00,0:00:02.00,Aside,Unsaid\n"
                      "Dialogue: 0:00:01.00,0:00:02.00,Aside,A\n[Fonts]\nfontname: a.ttf\n"),
              ElementsAre("1000-2000 <i>A</i>"));
}

TEST_F(CaptionFormats, LrcHeedsItsOffsetAndRepeatedLines) {
  EXPECT_THAT(cues_of("[offset:+500]\n[00:01.00][00:05.00]<00:01.00>One <00:01.50>two\n"
                      "[00:03.00]B\n[00:07.00]\n"),
              ElementsAre("500-2500 One two", "2500-4500 B", "4500-6500 One two"));
}

TEST_F(CaptionFormats, EachLanguageOfSamiKeepsItsTimesAndIsNamed) {
  EXPECT_THAT(
      cues_of("<SAMI><HEAD><TITLE>Talk</TITLE><STYLE><!-- P {color: red} --></STYLE></HEAD><BODY>\n"
              "<SYNC Start=1000><P Class=EN>One\n  two<!-- checked --><br>vector<int>\n"
              "<SYNC Start=3000><P Class=EN>&nbsp;\n<SYNC Start=1000><P Class=ES><i>Uno</i>\n"
              "<SYNC Start=4000><P Class=ES>&nbsp;\n</BODY></SAMI>\n"),
      ElementsAre("1000-3000 One two\nvector&lt;int&gt;", "1000-4000 <i>Uno</i>"));
  EXPECT_THAT(told, ElementsAre(HasSubstr("EN and ES")));
}

TEST_F(CaptionFormats, SamiShowsNoTagOfHtml) {
  EXPECT_THAT(cues_of("<SAMI><BODY><SYNC Start=1000 End=2000><P>H<sub>2</sub>O, x<SUP>2</SUP>, "
                      "<big>a</big> <strike>b</strike> <b style=\"color:red\">c</b> a<b and c>d"),
              ElementsAre("1000-2000 H2O, x2, a b <b>c</b> a&lt;b and c&gt;d"));
}

TEST_F(CaptionFormats, ASpeakerOfSamiStaysUntilTheNextOfThatLanguage) {
  EXPECT_THAT(cues_of("<SAMI><BODY><SYNC Start=1000><P Class=EN ID=Source>Ada<P Class=EN>One\n"
                      "<SYNC Start=2000><P Class=EN>Two<P Class=ES>Dos\n"
                      "<SYNC Start=3000><P Class=EN>&nbsp;<P Class=ES>&nbsp;\n"
                      "<SYNC Start=4000><P Class=EN ID=source>Bob\n"
                      "<SYNC Start=5000><P Class=EN>Three\n"
                      "<SYNC Start=6000><P Class=EN ID=Source>&nbsp;<P Class=EN>Four\n"
                      "<SYNC Start=7000><P Class=EN>&nbsp;</BODY></SAMI>"),
              ElementsAre("1000-2000 Ada\nOne", "2000-3000 Ada\nTwo", "2000-3000 Dos",
                          "4000-5000 Bob", "5000-6000 Bob\nThree", "6000-7000 Four"));
}

TEST_F(CaptionFormats, OnlyAnEmptyLineComesBeforeARemark) {
  EXPECT_THAT(cues_of("WEBVTT\n \nNOTE by ear\n\n00:01.000 --> 00:02.000\nOne\n \nNOTE the sign\n"),
              ElementsAre("1000-2000 One\nNOTE the sign"));
}

TEST_F(CaptionFormats, ASubtitleTrackHasNoRemarks) {
  write_file(scratch / "a.ass", ass("0:00:01.00,0:00:02.00", R"(One\N\NNOTE the sign)"));
  const Lecture lecture = add(make("a.mkv", "-f lavfi -i sine=d=3 -c:s copy", scratch / "a.ass"));
  EXPECT_THAT(folder.read(lecture.id, lecture.captions.at(0).file),
              HasSubstr("One\nNOTE the sign"));
}

}  // namespace
}  // namespace convoy::media
