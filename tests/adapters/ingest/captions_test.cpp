#include "adapters/ingest/captions.h"

#include <sys/resource.h>

#include "adapters/ingest/export.h"
#include "adapters/ingest/fixture.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/trimmed_captions.h"

namespace convoy::media {
namespace {

using namespace std::string_literals;
using ::testing::ThrowsMessage;

constexpr const char* kClean =
    "WEBVTT\n\n00:00:01.000 --> 00:00:03.000\nCafé\n\n00:00:04.590 --> 00:00:06.000\nSecond line\n";

class CaptionsTest : public IngestTest {
 protected:
  std::string stored(const std::string& bytes) {
    write_file(scratch / "given", bytes);
    return to_webvtt(read_captions(scratch / "given", scratch, file_warnings));
  }

  std::string text_of(const std::string& line) {
    return parse_captions("00:01.000 --> 00:02.000\n" + line).at(0).text;
  }

  Warnings file_warnings;
};

TEST_F(CaptionsTest, FilesAsPeopleSaveThemReadLikeACleanOne) {
  std::string utf16 = "\xFF\xFE";
  for (const char16_t unit :
       std::u16string(u"0:01 --> 0:03\nCafé\n\n0:04.59 --> 0:06\nSecond line")) {
    utf16 += {static_cast<char>(unit), '\0'};
  }
  for (const std::string& text : {
           std::string(kClean),
           "\n"s + kClean,
           boost::replace_all_copy(std::string(kClean), "\n", "\r"),
           boost::replace_all_copy(std::string(kClean), "\n", "\r\r\n"),
           boost::replace_all_copy(std::string(kClean), "\n", " \n\n"),
           boost::replace_all_copy(std::string(kClean), "\n\n", "\n"),
           boost::replace_all_copy(std::string(kClean), " --> ", "–>"),
           boost::replace_all_copy(std::string(kClean), "000\n", "000 "),
           utf16,
           "WEBVTT-Week 7\nKind: captions\n\nSTYLE\n::cue { color: red }\n\nfirst\n"
           "0:0:1.0 --> 0:0:3.0 align:start\nCafé\n\nNOTE checked\nby ear\n\n"
           "00:04.59 --> 00:06.00\nSecond line"s,
           "\xEF\xBB\xBF"
           "2\r\n00:00:04,590 --> 00:00:06,000 X1:1 X2:2\r\n<font color=\"red\">Second "
           "line</font>\r\n"
           "1\r\n00:00:01,000 --> 00:00:03,000\r\n{\\an8}Café\r\n"s,
           "1\n\n00:00:01,000 --> 00:00:03,000\n\nCafé\n\n\n2\n\n00:00:04,590 --> 00:00:06,000\n\n"
           "Second line\n"s,
           "0:00:01.000,0:00:03.000\nCafé\n\n0:00:04.590,0:00:06.000\nSecond line\n"s,
           "[Script Info]\nScriptType: v4.00+\n\n[Events]\nFormat: Layer, Start, End, Style, Name, "
           "MarginL, MarginR, MarginV, Effect, Text\n"
           "Dialogue: 0,0:00:01.00,0:00:03.00,Default,,0,0,0,,Café\n"
           "Dialogue: 0,0:00:04.59,0:00:06.00,Default,,0,0,0,,Second line\n"s,
       }) {
    EXPECT_EQ(stored(text), kClean) << text;
  }
}

TEST_F(CaptionsTest, TextStaysText) {
  EXPECT_EQ(text_of("if x < 3 && y<b then"), "if x &lt; 3 &amp;&amp; y&lt;b then");
  EXPECT_EQ(text_of("vector<int> A --> B"), "vector&lt;int&gt; A --&gt; B");
  EXPECT_EQ(text_of("<v A --> B <c.x--> C"), "&lt;v A --&gt; B &lt;c.x--&gt; C");
  EXPECT_EQ(text_of("<v Ana><I>R&amp;D</I> <b>now</b>"), "<v Ana><i>R&amp;D</i> <b>now</b>");
  EXPECT_EQ(text_of("42\n\n00:03.000 --> 00:04.000\nNext"), "42");
  EXPECT_EQ(text_of("One\n\nand its second paragraph"), "One\nand its second paragraph");
  EXPECT_EQ(text_of("השפה Python קלה מאוד."), "השפה Python קלה מאוד.");
}

TEST_F(CaptionsTest, NoTextIsTakenForStylingARemarkOrANumber) {
  EXPECT_EQ(text_of(R"({\an8\pos(1,2)\c&HFF&}\frac{\pi}{2} {\sin(x)})"),
            R"(\frac{\pi}{2} {\sin(x)})");
  EXPECT_EQ(text_of("The answer is\n42\n00:03.000 --> 00:04.000\nNext"), "The answer is\n42");
  EXPECT_EQ(text_of("\nNOTE the sign"), "NOTE the sign");
  EXPECT_EQ(parse_captions("1\n00:00:01,000 --> 00:00:02,000\nOne\n\nNOTE two").at(0).text,
            "One\nNOTE two");
}

TEST_F(CaptionsTest, OrdersThatEndAStyleOrNameOneAreDropped) {
  EXPECT_EQ(text_of(R"({\c}a{\an8\fnarial}b{\rDefault}c{\fe0\i}d{\t(0,500,\fs30)}e)"), "abcde");
  const char* const formula = R"({\alpha} {\rho} {\rm d} {\tan(x)} {\bf v} {\cdot})";
  EXPECT_EQ(text_of(formula), formula);
}

TEST_F(CaptionsTest, OneSureOrderMakesAGroupStylingAndLatexStays) {
  EXPECT_EQ(
      text_of(R"({\fn微软雅黑\fs14}a{\fn@Arial}b{\rsign}c{\clip(m 0 0 l 9 0)}d{\an8\alpha}e)"),
      "abcde");
  std::string moving = "{";
  for (int step = 0; step < 12; ++step) moving += R"(\t(0,9,\fs30\bord1\shad2))";
  EXPECT_EQ(text_of(moving + R"(\unheard}a)"), "a");
  const char* const formula = R"(Garc\'{\i}a {\rVert x} {\rightarrow} {\rho_1} {\rangle})";
  EXPECT_EQ(text_of(formula), formula);
}

TEST_F(CaptionsTest, ANameInSmallLettersIsAStyleOnlyInAFileThatHasStyling) {
  const char* const formula = R"(\SI{3}{\radian} \frac{\rmd}{dx} \renewcommand{\refname}{Works})";
  EXPECT_EQ(text_of(formula), formula);
}

TEST_F(CaptionsTest, ACharactersNameMayEndInDigits) {
  EXPECT_EQ(text_of("x&sup2; &frac12;"), "x&sup2; &frac12;");
}

TEST_F(CaptionsTest, OnlyWhatHtmlHasAsAWholeNameIsACharacter) {
  EXPECT_EQ(text_of("&rightarrow; &blk14; &#X41;"), "&rightarrow; &blk14; &#X41;");
  EXPECT_EQ(text_of("p = &param; q = &next;"), "p = &amp;param; q = &amp;next;");
}

TEST_F(CaptionsTest, ASubtitleTrackKeepsEverySignAndItsStyles) {
  write_file(scratch / "a.vtt", R"(WEBVTT

00:00:00.250 --> 00:00:01.000
\nabla \frac{a}{b} in C:\New
a &lt;b&gt; &amp;amp; c

00:00:01.500 --> 00:00:02.750
Olá ñ <i>José</i> and <b>you</b>
)");
  const fs::path sound = make("a.wav", "-f lavfi -i sine=d=3");
  const Ingested first = ingest(folder, {.file = sound, .captions = {{scratch / "a.vtt"}}});
  export_mp4(folder, first.lecture.id, scratch / "a.mp4");
  const std::string copy = "-i " + sound.string() + " -c:s copy";
  for (const fs::path& file : {scratch / "a.mp4", make("a.webm", copy, scratch / "a.vtt")}) {
    const Lecture lecture = add(file);
    const Cues cues = parse_captions(folder.read(lecture.id, lecture.captions.at(0).file));
    const Cues given = read_captions(scratch / "a.vtt", scratch, file_warnings);
    ASSERT_EQ(cues.size(), given.size()) << file;
    for (std::size_t at = 0; at < cues.size(); ++at) {
      EXPECT_EQ(cues[at].text, given[at].text) << file;
      EXPECT_NEAR(cues[at].begin_ms, given[at].begin_ms, 20) << file;
      EXPECT_NEAR(cues[at].end_ms, given[at].end_ms, 20) << file;
    }
  }
}

TEST_F(CaptionsTest, FormatsThatFfmpegReadsKeepBackslashesAndBraces) {
  const std::string words = R"(\nabla \frac{a}{b})";
  for (const std::string& file :
       {"0:00:01.000,0:00:02.000\n" + words + "\n", "[00:01.00]" + words + "\n[00:02.00]Next\n",
        "<SAMI><BODY><SYNC Start=1000><P>" + words + "<SYNC Start=2000><P>Next</BODY></SAMI>\n"}) {
    EXPECT_THAT(stored(file), HasSubstr('\n' + words + '\n')) << file;
  }
}

TEST_F(CaptionsTest, EveryFormatKeepsBracketsAndArrows) {
  const std::string ass =
      "[Script Info]\nScriptType: v4.00+\n\n[Events]\nFormat: Layer, Start, End, Style, Name, "
      "MarginL, MarginR, MarginV, Effect, Text\nDialogue: 0,0:00:01.00,0:00:03.00,,,0,0,0,,@\n";
  const std::vector<std::string> lines{"[Applause]", "[Ana] Is x < 3?", "[1] says 1 -> 2, x<y",
                                       "1.5 --> 2.5", "10:30 -> 11:00 is the break"};
  for (const std::string& form :
       {"0:00:01.000,0:00:03.000\n@\n"s, "1\n00:00:01,000 --> 00:00:03,000\n@\n"s, ass,
        "[ar:Ana]\n[00:01.00]@\n"s, "<SAMI><BODY><SYNC Start=1000><P>&nbsp;@\n</BODY></SAMI>"s}) {
    for (const std::string& line : lines) {
      write_file(scratch / "given", boost::replace_first_copy(form, "@", line));
      const Cues cues = read_captions(scratch / "given", scratch, file_warnings);
      ASSERT_EQ(cues.size(), 1) << form << line;
      EXPECT_EQ(cues[0].text,
                boost::replace_all_copy(boost::replace_all_copy(line, "<", "&lt;"), ">", "&gt;"))
          << form;
      EXPECT_GE(cues[0].end_ms, 3000) << form;
    }
  }
}

TEST_F(CaptionsTest, TheLastLineOfAnSccFileIsKept) {
  EXPECT_THAT(stored("Scenarist_SCC V1.0\n\n00:00:01:00\t9425 9470 c1c2\n"), HasSubstr("\nAB\n"));
}

TEST_F(CaptionsTest, PaintedCaptionsOfAnSccFileShowWhenTheyAreSent) {
  // The second is painted below the first, and the third over the second.
  const Cues cues = parse_captions(
      stored("Scenarist_SCC V1.0\n\n00:00:05:00\t9429 9429 94d0 94d0 c1c2\n\n"
             "00:00:07:00\t9470 9470 43c4\n\n00:00:09:00\t9470 9470 4546\n\n"
             "00:00:11:00\t942c 942c\n\n00:00:20;00\t9429 9470 c7c8\n\n00:00:22:00\t942c\n"));
  const Cues sent{
      {5000, 7000, "AB"}, {7000, 9000, "AB\nCD"}, {9000, 11'000, "AB\nEF"}, {20'000, 22'000, "GH"}};
  ASSERT_EQ(cues.size(), sent.size()) << to_webvtt(cues);
  for (std::size_t at = 0; at < cues.size(); ++at) {
    EXPECT_EQ(cues[at].text, sent[at].text);
    EXPECT_NEAR(cues[at].begin_ms, sent[at].begin_ms, 150);
    EXPECT_NEAR(cues[at].end_ms, sent[at].end_ms, 150);
  }
}

TEST_F(CaptionsTest, APaintedRowThatEndsInAnOrderKeepsItsLetters) {
  EXPECT_THAT(stored("Scenarist_SCC V1.0\n\n00:00:01:00\t9429 94d0 c1c2 9120 9470 43c4\n"),
              HasSubstr("\nAB\nCD\n"));
}

TEST_F(CaptionsTest, AnSccFilesLoadedCaptionsShowAtTheFrameOfTheirOrder) {
  EXPECT_EQ(stored("Scenarist_SCC V1.0\n\n00:00:00:27\t9420 9470 c1c2 942f\n\n"
                   "00:00:02:26\t9420 9470 43c4 942c 942f\n\n00:00:04:00\t942c\n"),
            "WEBVTT\n\n00:00:01.000 --> 00:00:02.957\nAB\n\n00:00:03.000 --> 00:00:04.000\nCD\n");
}

TEST_F(CaptionsTest, WordsMayFollowTheTimesOfSbv) {
  EXPECT_EQ(stored("0:00:01.000,0:00:03.000 Café\n\n0:00:04.590,0:00:06.000 X1:1\nSecond line\n"),
            kClean);
}

TEST_F(CaptionsTest, TtmlKeepsItsWordsLinesAndFaces) {
  EXPECT_EQ(stored(R"(<?xml version="1.0" encoding="UTF-16"?>
<t:tt xmlns:t="http://www.w3.org/ns/ttml" xmlns:s="http://www.w3.org/ns/ttml#styling"><t:head>
<t:metadata>No cue</t:metadata><t:style xml:id="a" s:fontStyle="italic"/></t:head><t:body><t:div>
  <t:p begin="1s" end="2s">
    x &lt;b&gt; &amp;amp;
    <t:span style="a">caf&#233;</t:span> <t:br/><t:br/>
    <t:metadata>Unsaid</t:metadata><t:span s:fontWeight="bold">{\an8}</t:span>
  </t:p>
  <t:p begin="3s" end="4s" xml:space="preserve">One
two</t:p></t:div></t:body></t:tt>)"),
            "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nx &lt;b&gt; &amp;amp; <i>café</i>\n"
            "<b>&#123;\\an8}</b>\n\n00:00:03.000 --> 00:00:04.000\nOne\ntwo\n");
}

std::string ttml(const std::string& root, const std::string& body) {
  return fmt::format("<tt xmlns='http://www.w3.org/ns/ttml' {}><body>\n{}</body></tt>", root, body);
}

TEST_F(CaptionsTest, TtmlTellsTimeInManyWays) {
  for (const std::string& text : {
           ttml("",
                "<p begin='00:00:01' dur='2000ms'>Café</p>"
                "<p begin='4.59s' end='0.1m'>Second line</p>"),
           ttml("ttp:frameRate='100'",
                "<p begin='100f' end='00:00:03:00'>Café</p>"
                "<p begin='00:00:04:59' end='6s'>Second line</p>"),
           ttml("ttp:tickRate='1000'",
                "<div begin='1000t'><p end='2000t'>Café</p></div><div><p>"
                "<span begin='4590t' end='6s'>Second line</span></p></div>"),
           ttml("",
                "<div timeContainer='seq'><p begin='1s' dur='2s'>Café</p>"
                "<p begin='1.59s' end='3s'>Second line</p></div>"),
           ttml("",
                "<div timeContainer='seq'><div><p begin='1s' dur='2s'>Café</p></div>"
                "<div><p begin='1.59s' end='3s'>Second line</p></div></div>"),
       }) {
    EXPECT_EQ(stored(text), kClean) << text;
  }
}

TEST_F(CaptionsTest, ATtmlCueWithNoEndLastsUntilTheNext) {
  EXPECT_EQ(stored(ttml("",
                        "<p begin='1s'>Café</p><p begin='3s'/>"
                        "<p begin='4.59s'>Second line</p><p begin='6s'/>")),
            kClean);
}

TEST_F(CaptionsTest, ALongValueCostsNoMoreForEachElementThatInheritsIt) {
  const std::string value(2'000'000, 'a');
  std::string nest = "Café";
  std::string opening;
  for (int depth = 0; depth < 1000; ++depth) {
    opening += "<span style='a'>";
    nest += "</span>";
  }
  const std::string body = opening + nest + "</p>";
  const auto peak_kib = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
  };
  const auto before = peak_kib();
  for (const std::string& start : {"<p begin='1s' xml:lang='" + value + "'>",
                                   "<style id='a' ruby='" + value + "'/><p begin='1s'>"}) {
    EXPECT_THAT(stored(ttml("", start + body)), HasSubstr("Café"));
  }
  EXPECT_LT(peak_kib() - before, 1000 << 10) << "a copy for each takes twice that";
}

TEST_F(CaptionsTest, ALongRunOfReturnsIsReadInOnePass) {
  const std::clock_t before = std::clock();
  write_file(scratch / "returns", std::string(200'000, '\r') + "a\r\r\nb");
  EXPECT_TRUE(read_text(scratch / "returns", kMaxCaptionBytes) ==
              std::string(200'000, '\n') + "a\nb");
  EXPECT_LT(std::clock() - before, 5 * CLOCKS_PER_SEC) << "of processor time";
}

TEST_F(CaptionsTest, TtmlTextOutsideAParagraphIsKept) {
  EXPECT_EQ(stored(ttml("",
                        "<div begin='1s' end='3s'>Café</div>"
                        "<div begin='4.59s' end='6s'>Second <span>line</span></div>")),
            kClean);
}

TEST_F(CaptionsTest, ATtmlLineBreakInCapitalsStillPartsWords) {
  EXPECT_THAT(stored(ttml("", "<p begin='1s'>One<BR/>two</p>")), HasSubstr("One\ntwo"));
}

TEST_F(CaptionsTest, TtmlSpansShowAtTheirOwnTimes) {
  EXPECT_EQ(stored(ttml("",
                        "<p begin='0s' end='9s'><span begin='1s' end='3s'>Café</span> "
                        "<span begin='4.59s' end='6s'>Second line</span></p>")),
            kClean);
  EXPECT_EQ(stored(ttml("", "<p begin='1s' end='3s'>It is <span begin='1s'>42</span></p>")),
            "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nIt is\n"
            "\n00:00:02.000 --> 00:00:03.000\nIt is 42\n");
}

TEST_F(CaptionsTest, WhatTtmlHoldsAndCaptionsCannotIsNamed) {
  const LectureId id = add(make("a.wav", "-f lavfi -i sine=d=3")).id;
  const auto warnings_of = [&](const std::string& more) {
    write_file(scratch / "a.xml", ttml("xml:lang='en'", "<p begin='1s' end='2s'>A</p>" + more));
    return amend(folder, id, {.captions = {{scratch / "a.xml"}}}).warnings;
  };
  for (const auto& [more, warning] : std::vector<std::pair<std::string, std::string>>{
           {"<div begin='2s' end='3s' smpte:backgroundImage='a.png'/>", "images"},
           {"<div begin='2s' end='3s'><image src='a.png'/></div>", "images"},
           {"<p>B</p>", "no times"},
           {"<p xml:lang='fr' begin='1s' end='2s'>B</p>", "en and fr"},
           {"<p begin='1s' tts:visibility='hidden'>B</p>", "hidden"},
           {"<p begin='1s'><span tts:display='none'>B</span></p>", "hidden"}}) {
    EXPECT_THAT(warnings_of(more), ::testing::ElementsAre(HasSubstr(warning))) << more;
  }
  EXPECT_THAT(folder.read(id, folder.describe(id).captions.at(0).file),
              ::testing::Not(HasSubstr("\nB")));
  EXPECT_THAT(warnings_of("<p xml:lang='en-GB'> <span begin='2s' xml:lang='fr'>B</span> </p>"),
              ::testing::IsEmpty());
}

TEST_F(CaptionsTest, AnMp4FilesTrackOfTtmlBecomesCaptions) {
  write_file(scratch / "a.vtt", kClean);
  const Lecture lecture = add(make(
      "a.mp4", "-f lavfi -i color=s=32x32:d=7 -c:s ttml -time_base:s 1:1000", scratch / "a.vtt"));
  EXPECT_EQ(folder.read(lecture.id, lecture.captions.at(0).file), kClean);
}

TEST_F(CaptionsTest, AFaultIsGivenItsLine) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"WEBVTT\n\n00:01.000 --> 00:02.000\nCaf\xE9\n", "line 4 is not UTF-8"},
           {kClean + "\n00:07.000 --> soon\nLost\n"s, "line 9: write a cue's times"},
           {kClean + "\n00:00:07:12 --> 00:00:09:00\nFrames\n"s, "line 9: write a cue's times"},
           {kClean + "\n00:07.000 - 00:09.000\nDash\n"s, "line 9: write a cue's times"},
           {kClean + "\n00:09.000 --> 00:08.000\nBackwards\n"s, "line 9: the cue ends before"},
           {kClean + "\n00:00:75.000 --> 00:00:80.000\nLate\n"s, "line 9: a time has more than 59"},
           {kClean + "00:07 --> 00:09\nWhose?\n"s,
            "line 8: this may be a cue's times or its words"},
           {"Scenarist_SCC V1.0\n\n00:00:01:00\t9425 9470 c1c2\n\n00:00:02:00\t94ad c1c\n",
            "line 5: write a line of SCC"},
           {ttml("", "<p begin='soon'>A</p>"), "line 2: write a time as"},
           {ttml("", "<p begin='00:00:01:500'>A</p>"),
            "line 2: \"00:00:01:500\" counts 500 frames"},
           {"<!DOCTYPE tt SYSTEM 'a.dtd'>" + ttml("", "<p>Caf&eacute;</p>"), "line 2: &eacute;"},
           {ttml("", "<p begin='2s' end='1s'>A</p>"), "line 2: the cue ends before"},
           {ttml("", "<p begin='2s'>R & D</p>"), "line 2: its XML is faulty"},
           {ttml("", "<div xml:lang='en'/><div xml:lang='es'/>"), "give each a file"},
           {"1 00:00:01,000 --> 00:00:02,000\nOne\n", "line 1: write a cue's times"},
           {"\n", "it is empty"},
           {"WEBVTT\n\nNothing is timed.\n", "no cue"}}) {
    const std::string& given = text;
    EXPECT_THAT([&] { stored(given); }, ThrowsMessage<std::exception>(HasSubstr(message))) << text;
  }
}

TEST_F(CaptionsTest, AnUnreadableCueOfAnMp4TrackCostsOnlyItself) {
  write_file(scratch / "a.srt",
             "1\n00:00:00,100 --> 00:00:01,000\nFirst\n\n2\n00:00:01,000 --> 00:00:02,000\nCafe\n\n"
             "3\n00:00:02,000 --> 00:00:02,900\nLast\n");
  const fs::path file = ordinary("a.mp4", "-i " + (scratch / "a.srt").string() + " -c:s mov_text ");
  const std::string whole = read_file(file);
  // In Latin-1, and longer than its sample.
  for (const std::string& cue : {"\4Caf\xE9"s, "\77Cafe"s}) {
    write_file(file, boost::replace_first_copy(whole, "\4Cafe", cue));
    const Lecture lecture = add_warned(file, "subtitle track 1 cannot be read from 0:01 to 0:02");
    ASSERT_EQ(lecture.captions.size(), 1);
    EXPECT_EQ(folder.read(lecture.id, lecture.captions[0].file),
              "WEBVTT\n\n00:00:00.100 --> 00:00:01.000\nFirst\n"
              "\n00:00:02.000 --> 00:00:02.900\nLast\n");
  }
  std::string spoilt = whole;
  for (const std::string words : {"\5First", "\4Cafe", "\4Last"}) {
    spoilt.at(spoilt.find(words) + 1) = '\xE9';
  }
  write_file(file, spoilt);
  EXPECT_TRUE(add_warned(file, "subtitle track 1 is left out: it is not UTF-8").captions.empty());
}

TEST_F(CaptionsTest, CuesThatNeverShowAreReported) {
  Warnings warnings;
  check_captions(parse_captions(kClean), 4 * kFramesPerSecond, "fr", warnings);
  EXPECT_THAT(warnings, ::testing::ElementsAre(HasSubstr("1 of the 2 cues")));
  // An editor's timecode often starts at one hour.
  write_file(scratch / "late.srt", "1\n01:00:01,000 --> 01:00:02,000\nLate\n");
  expect_refusal({.file = ordinary("a.mp4"), .captions = {{scratch / "late.srt"}}}, "never show");
}

TEST_F(CaptionsTest, WordsThatATrimHidesGoWithTheOldRecording) {
  write_file(scratch / "a.vtt",
             "00:00.500 --> 00:01.000\nPublic\n\n00:03.000 --> 00:04.000\nPrivate\n");
  const LectureId id = add(make("a.wav", "-f lavfi -i sine=d=5")).id;
  amend(folder, id, {.captions = {{scratch / "a.vtt", "en"}}});
  {
    const Storage::Draft draft(folder);
    folder.change(id, draft, [&](Lecture& lecture) {
      lecture.trim = {0, 2 * kFramesPerSecond};
      fit_captions_to_trim(lecture, folder, draft);
    });
  }
  const Ingested replaced =
      amend(folder, id, {.file = make("b.wav", "-f lavfi -i sine=f=300:d=5")});
  EXPECT_THAT(replaced.warnings, ::testing::Contains(HasSubstr("captions that it hid")));
  const auto words = [&] { return folder.read(id, folder.describe(id).captions.at(0).file); };
  EXPECT_EQ(words(), "WEBVTT\n\n00:00:00.500 --> 00:00:01.000\nPublic\n");
  // Any edit of captions fits every track anew.
  amend(folder, id, {.captions = {{scratch / "a.vtt", "es"}}});
  EXPECT_EQ(words(), "WEBVTT\n\n00:00:00.500 --> 00:00:01.000\nPublic\n");
}

TEST_F(CaptionsTest, ALectureIsEditedAndReplacedUnderItsId) {
  const Lecture first = add(ordinary("a.mp4"));
  write_file(scratch / "a.vtt", "00:01.000 --> 00:02.000\nOne\n");
  write_file(scratch / "b.vtt", "00:01.000 --> 00:02.000\nUno\n");
  amend(folder, first.id,
        {.title = "Fixed", .captions = {{scratch / "b.vtt", "en"}, {scratch / "b.vtt", "es"}}});
  Lecture now = amend(folder, first.id, {.captions = {{scratch / "a.vtt", "EN"}}}).lecture;
  EXPECT_EQ(now.title, "Fixed");
  EXPECT_EQ(now.info().recording, first.info().recording);
  ASSERT_EQ(now.captions.size(), 2);
  EXPECT_THAT(folder.read(now.id, now.captions[0].file), HasSubstr("One"));

  EXPECT_ANY_THROW(amend(folder, first.id, {.title = "Lost", .removed_languages = {"de"}}));
  EXPECT_ANY_THROW(amend(folder, first.id, {.file = scratch / "a.vtt", .title = "Lost"}));
  const Ingested replaced =
      amend(folder, first.id,
            {.file = make("b.wav", "-f lavfi -i sine=d=5"), .removed_languages = {"es"}});
  now = folder.describe(first.id);
  EXPECT_EQ(now.title, "Fixed");
  EXPECT_EQ(stored_frames(now).size(), 125);
  EXPECT_THAT(replaced.warnings, ::testing::ElementsAre(HasSubstr("language en")));
  const fs::directory_iterator files(folder.path_of(now.id));
  EXPECT_EQ(std::distance(begin(files), end(files)), now.files().size() + 1);
}

}  // namespace
}  // namespace convoy::media
