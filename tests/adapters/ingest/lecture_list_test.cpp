#include "adapters/ingest/bulk.h"
#include "adapters/ingest/fixture.h"
#include "adapters/media/description.h"

namespace convoy::media {
namespace {

using ::testing::ElementsAre;
using ::testing::ThrowsMessage;
using Kind = RowOutcome::Kind;
using Kinds = std::vector<Kind>;

class LectureListTest : public IngestTest {
 protected:
  std::vector<ListRow> read(const std::string& text) {
    write_file(scratch / "list.csv", text);
    return read_lecture_list(scratch / "list.csv", {}, form);
  }

  Kinds run(const std::string& text, ListOptions options = {}) {
    options.jobs = 4;
    Kinds kinds;
    warnings.clear();
    const auto rows = read(text);
    kinds.resize(rows.size());
    ingest_list(folder, rows, options, [&](const ListRow& row, const RowOutcome& outcome) {
      kinds.at(&row - rows.data()) = outcome.kind;
      if (outcome.kind == Kind::kFailed) error = outcome.error;
      warnings.insert(warnings.end(), outcome.result.warnings.begin(),
                      outcome.result.warnings.end());
    });
    return kinds;
  }

  void record(const std::string& name, int pitch) {
    make(name, fmt::format("-f lavfi -i sine={}:d=1", pitch));
  }

  ListForm form;
  Warnings warnings;
  std::string error;
};

TEST_F(LectureListTest, ListsAsSpreadsheetsSaveThemReadAlike) {
  for (const char* name : {"a b.mp4", "es.srt"}) write_file(scratch / name, "");
  form.ignored_columns = {"room"};
  for (const char* text :
       {"file,title,release,captions,language\na b.mp4,\"Álgebra,\n1\",2027-02-01T17:00Z,es.srt,es",
        "\xEF\xBB\xBFsep=;\r\nSpring term;;\r\n\r\nTitle;File;Release;Captions:ES;\r\n;;;\r\n"
        "Álgebra, 1 ; a b.mp4;2027-02-01 18:00:00 +01:00;es.srt;\r\n",
        "\"File\"\t\"title\"\trelease\tcaptions:es\tRoom\r"
        "a b.mp4\xC2\xA0\tÁlgebra, 1\t2027-02-01T12:00-0500\tes.srt\t12\r"}) {
    const std::vector<ListRow> rows = read(text);
    ASSERT_EQ(rows.size(), 1) << text;
    const IngestRequest& request = rows[0].request;
    EXPECT_EQ(request.file, scratch / "a b.mp4");
    EXPECT_EQ(request.title, "Álgebra, 1");
    EXPECT_EQ(time_text(request.release.value()), "2027-02-01T17:00:00Z");
    EXPECT_EQ(request.captions.at(0).language, "es");
  }
}

TEST_F(LectureListTest, AFaultIsGivenItsLineBeforeAnythingIsConverted) {
  write_file(scratch / "a.mp4", "");
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"name,title\na.mp4,A", "no header"},
           {"file\n", "no row"},
           {"\nfile\na.mp4\nb.mp4", "line 4: there is no file"},
           {"file,title\na.mp4,One, two", "line 2: it has more fields"},
           {"file,title\n,One", "line 2: it names no file"},
           {"file,release\na.mp4,2027-02-01 18:00", "line 2: a release is"},
           {"file,release\na.mp4,01/02/2027", "line 2: a release is"},
           {"file,Release date\na.mp4,now", "line 1: the column \"Release date\""},
           {"file;Freigabe\na.mp4;2099-01-01T10:00Z", "line 1: the column \"Freigabe\""},
           {"Available from,file\n,a.mp4", "--ignore-column \"Available from\""},
           {"file,,title\na.mp4,2099-01-01T10:00Z,A",
            "line 2: \"2099-01-01T10:00Z\" is in a column"},
           {"file,title\na.mp4,Caf\xE9", "line 2 is not UTF-8"},
           {"file,title\na.mp4,\"Open", "never closed"}}) {
    const std::string& given = text;
    EXPECT_THAT([&] { read(given); }, ThrowsMessage<std::exception>(HasSubstr(message))) << text;
  }
}

TEST_F(LectureListTest, AListIsReadInTheFormThatIsStated) {
  write_file(scratch / "Größe.mp4", "");
  form = {.encoding = "windows-1252", .times = {"Europe/Berlin", "dmy"}};
  const auto rows = read(
      "file;title;release\r\nGr\xF6\xDF"
      "e.mp4;5 \x80;07.01.2027 18:00\r\n");
  EXPECT_EQ(rows.at(0).request.title, "5 €");
  EXPECT_EQ(time_text(rows.at(0).request.release.value()), "2027-01-07T17:00:00Z");
  form.encoding = "excel";
  EXPECT_THAT([&] { read("file\n"); }, ThrowsMessage<std::exception>(HasSubstr("no encoding")));
}

TEST(ReleaseTime, IsReadAsStatedAndNeverGuessed) {
  const TimeForm madrid{"Europe/Madrid", "dmy"};
  const TimeForm boston{"America/New_York", "mdy"};
  for (const auto& [text, form, outcome] :
       std::vector<std::tuple<std::string, TimeForm, std::string>>{
           {"07/01/2027 18:00", madrid, "2027-01-07T17:00:00Z"},
           {"7.7.27 8:05:30", madrid, "2027-07-07T06:05:30Z"},
           {"07/01/2027 6:00\u00A0p. m.", madrid, "2027-01-07T17:00:00Z"},
           {"07.01.2027", madrid, "2027-01-06T23:00:00Z"},
           {"2027-07-01 18:00", madrid, "2027-07-01T16:00:00Z"},
           {"2027-07-01T18:00:00.5-05", madrid, "2027-07-01T23:00:00Z"},
           {"7/1/2027 12:30 AM", boston, "2027-07-01T04:30:00Z"},
           {"7/1/2027 12:30 PM", boston, "2027-07-01T16:30:00Z"},
           {"2027/07/01 18:00", {"+05:30"}, "2027-07-01T12:30:00Z"},
           {"07.01.2027 18:00", {"UTC"}, "--date-order"},
           {"07.01.2027 18:00", {"", "dmy"}, "--time-zone"},
           {"07.01.2027 18:00", {"Madrid", "dmy"}, "no time zone"},
           {"13/1/2027 18:00", boston, "that exist"},
           {"29/2/2027 18:00", madrid, "that exist"},
           {"1/2/2027 18:60", madrid, "that exist"},
           {"28/3/2027 2:30", madrid, "clocks change"},
           {"31/10/2027 2:30", madrid, "clocks change"},
           {"46394.75", madrid, "a time such as"}}) {
    std::string result;
    try {
      result = time_text(parse_release(text, form));
    } catch (const std::runtime_error& refusal) {
      result = refusal.what();
    }
    EXPECT_THAT(result, HasSubstr(outcome)) << text;
  }
}

TEST_F(LectureListTest, NoRunBringsBackWhatWasRemovedOrReplaced) {
  record("one.wav", 300);
  record("two.wav", 400);
  const std::string list = "file,title,course\none.wav,One,17\ntwo.wav,Two,17\n";
  run(list);
  record("one.wav", 500);
  EXPECT_EQ(run(list), (Kinds{Kind::kFailed, Kind::kPresent}));
  EXPECT_THAT(error, HasSubstr("convoy lectures replace 100000"));
  amend(folder, 100'000, {.file = scratch / "one.wav"});
  folder.remove(100'001);
  EXPECT_EQ(run(list), (Kinds{Kind::kPresent, Kind::kRemoved}));
  EXPECT_THAT(folder.list(), ElementsAre(100'000));
  record("one.wav", 600);
  EXPECT_EQ(run(list, {.same_titles = true}), (Kinds{Kind::kAdded, Kind::kRemoved}));
  folder.remove(100'000);
  for (const int pitch : {300, 500}) {
    record("one.wav", pitch);
    EXPECT_EQ(run(list), (Kinds{Kind::kRemoved, Kind::kRemoved}));
  }
}

TEST_F(LectureListTest, AnEditedFileMakesNoTwinInACourseWithItsOwnRelease) {
  record("one.wav", 300);
  const std::string later = "file,title,course,release\none.wav,One,B,2099-09-08T10:00Z\n";
  run("file,title,course,release\none.wav,One,A,2099-09-01T10:00Z\n");
  EXPECT_EQ(run(later), Kinds{Kind::kShared});
  record("one.wav", 500);
  EXPECT_EQ(run(later), Kinds{Kind::kFailed});
  EXPECT_THAT(error, HasSubstr("convoy lectures replace 100000"));
}

TEST_F(LectureListTest, ARecordingJoinsEachRowsCourseButOpensInNoneTooSoon) {
  record("a.wav", 300);
  const std::string list = "file,course,release\na.wav,21,\na.wav,22,\na.wav,23,2999-01-01T00:00Z";
  EXPECT_EQ(run(list), (Kinds{Kind::kAdded, Kind::kShared, Kind::kShared}));
  EXPECT_THAT(folder.describe(100'000).info().closed_courses, ElementsAre("23"));
  EXPECT_THAT(folder.describe(100'000).courses, ElementsAre("21", "22", "23"));
  amend(folder, 100'000, {.removed_courses = {"21"}});
  EXPECT_EQ(run(list), (Kinds{Kind::kPresent, Kind::kPresent, Kind::kPresent}));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("taken out of the course \"21\"")));
  EXPECT_THAT(folder.describe(100'000).courses, ElementsAre("22", "23"));
}

TEST_F(LectureListTest, LecturesOfOlderReleasesAreNotAddedAgain) {
  const fs::path old = OLD_LECTURES;
  fs::copy(old / "format-2", scratch / "media", fs::copy_options::recursive);
  EXPECT_EQ(run("file\nmedia/later.wav"), Kinds{Kind::kPresent});
  // Format 1 has no digest.
  fs::remove_all(scratch / "media");
  fs::copy(old / "format-1", scratch / "media", fs::copy_options::recursive);
  record("a.wav", 300);
  EXPECT_EQ(run("file,title\na.wav,Álgebra 1"), Kinds{Kind::kFailed});
}

TEST_F(LectureListTest, ASecondRunAddsOnlyWhatIsMissing) {
  make("long.wav", "-f lavfi -i sine=d=60");
  make("short.wav", "-f lavfi -i sine=d=1");
  fs::copy(scratch / "long.wav", scratch / "copy.wav");
  write_file(scratch / "broken.wav", "not yet");
  const std::string list =
      "file,title\nlong.wav,One\nshort.wav,Two\nbroken.wav,Three\ncopy.wav,One\n";
  EXPECT_EQ(run(list), (Kinds{Kind::kAdded, Kind::kAdded, Kind::kFailed, Kind::kPresent}));
  EXPECT_THAT(folder.list(), ElementsAre(100'000, 100'001));
  EXPECT_EQ(folder.describe(100'000).title, "One");

  amend(folder, 100'001, {.file = make("other.wav", "-f lavfi -i sine=d=2"), .title = "Edited"});
  make("broken.wav", "-f lavfi -i sine=d=3");
  EXPECT_EQ(run(list), (Kinds{Kind::kPresent, Kind::kPresent, Kind::kAdded, Kind::kPresent}));
  EXPECT_EQ(folder.list().size(), 3);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("convoy lectures edit 100001")));
}

TEST_F(LectureListTest, ARowAboveTheHeaderStopsTheList) {
  for (const char* name : {"algebra.mp4", "networks.mp4"}) write_file(scratch / name, "");
  EXPECT_THAT([&] { read("Spring \"term\n\"algebra.mp4\",A\nfile,title\nnetworks.mp4,N\n"); },
              ThrowsMessage<std::exception>(HasSubstr("line 2: it names a file")));
}

TEST_F(LectureListTest, AnAccentMayBeSpeltAsOneCharacterOrTwo) {
  write_file(scratch / "lecci\u00F3n.mp4", "");
  write_file(scratch / "sesio\u0301n.mp4", "");
  EXPECT_EQ(read("file\nleccio\u0301n.mp4\nsesi\u00F3n.mp4").size(), 2);
}

TEST_F(LectureListTest, RecordingsThatDifferInOneByteAreTwo) {
  std::string bytes = read_file(make("a.wav", "-f lavfi -i sine=d=4:r=192000 -ac 4"));
  bytes[100'000] ^= 1;
  write_file(scratch / "b.wav", bytes);
  EXPECT_EQ(run("file,course\na.wav,STAFF\nb.wav,STUDENTS"), (Kinds{Kind::kAdded, Kind::kAdded}));
  bytes[100'001] ^= 1;
  write_file(scratch / "b.wav", bytes);
  EXPECT_EQ(run("file,course\nb.wav,STUDENTS"), Kinds{Kind::kFailed});
  EXPECT_THAT(error, HasSubstr("convoy lectures replace 100001"));
}

// The lecture has only samples of a.wav, and b.wav differs from that where they miss it.
class OlderLecture : public LectureListTest {
 protected:
  OlderLecture() {
    std::string bytes = read_file(make("a.wav", "-f lavfi -i sine=d=4:r=192000 -ac 4"));
    run(list);
    folder.change(100'000, Storage::Draft(folder), [](Lecture& lecture) {
      std::string& digest = lecture.sources.at(0);
      digest.resize(digest.find('-') + 17);
    });
    bytes[100'000] ^= 1;
    write_file(scratch / "b.wav", bytes);
  }

  const std::string list = "file,title,course\na.wav,A,STAFF";
};

TEST_F(OlderLecture, AnEditThatKeepsItsFilesSamplesAndTimeFailsItsRowUntilItIsReplaced) {
  fs::last_write_time(scratch / "b.wav", fs::last_write_time(scratch / "a.wav"));
  fs::rename(scratch / "b.wav", scratch / "a.wav");
  EXPECT_EQ(run(list), Kinds{Kind::kFailed});
  EXPECT_THAT(error, HasSubstr("convoy lectures replace 100000"));
  amend(folder, 100'000, {.file = scratch / "a.wav"});
  EXPECT_EQ(run(list), Kinds{Kind::kPresent});
  EXPECT_THAT(folder.list(), ElementsAre(100'000));
}

TEST_F(OlderLecture, IsPresentOrSharedOnlyOnceItsFileIsVouchedFor) {
  EXPECT_EQ(run(list), Kinds{Kind::kFailed});
  EXPECT_THAT(error, HasSubstr("--vouch"));
  EXPECT_EQ(run("file,course\nb.wav,STUDENTS"), Kinds{Kind::kFailed});
  EXPECT_EQ(run("file,course\na.wav,STAFF\nb.wav,STAFF", {.vouch = true}),
            (Kinds{Kind::kFailed, Kind::kFailed}));
  EXPECT_THAT(folder.describe(100'000).courses, ElementsAre("STAFF"));
  EXPECT_EQ(run(list, {.vouch = true}), Kinds{Kind::kPresent});
  EXPECT_EQ(run(list + "\na.wav,A,TUTORS"), (Kinds{Kind::kPresent, Kind::kShared}));
  EXPECT_EQ(run("file,title,course\nb.wav,A,STAFF", {.vouch = true}), Kinds{Kind::kFailed});
}

TEST_F(OlderLecture, ARowThatReadsAsRemovedByItsSamplesAloneSaysSo) {
  folder.remove(100'000);
  EXPECT_EQ(run("file\nb.wav"), Kinds{Kind::kRemoved});
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("only samples")));
  folder.remove(add(scratch / "b.wav").id);
  EXPECT_EQ(run("file\nb.wav"), Kinds{Kind::kRemoved});
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(OlderLecture, IsNotSharedOnAWordIfItHasHadSeveralRecordings) {
  folder.change(100'000, Storage::Draft(folder), [](Lecture& lecture) {
    lecture.sources.insert(lecture.sources.begin(), "9-0123456789abcdef");
  });
  EXPECT_EQ(run(list + "\na.wav,A,TUTORS", {.vouch = true}),
            (Kinds{Kind::kPresent, Kind::kFailed}));
}

TEST_F(OlderLecture, IsVouchedForOnceEvenIfItHasHadSeveralRecordings) {
  folder.change(100'000, Storage::Draft(folder), [](Lecture& lecture) {
    lecture.sources.insert(lecture.sources.begin(), "9-0123456789abcdef");
  });
  EXPECT_EQ(run(list, {.vouch = true}), Kinds{Kind::kPresent});
  EXPECT_EQ(run("file,title,course\nb.wav,A,STAFF", {.vouch = true}), Kinds{Kind::kFailed});
  EXPECT_EQ(run(list), Kinds{Kind::kPresent});
  folder.remove(100'000);
  EXPECT_EQ(run(list), Kinds{Kind::kRemoved});
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(LectureListTest, ACourseThatASpreadsheetRewroteOrLeftEmptyIsPointedOut) {
  write_file(scratch / "a", "");
  const auto rows =
      read("file;course\na;17.0\na;17,00\na;1.2E+11\na;\na;17\na;6.001\na;#N/A\na;１７");
  for (const int row : {0, 1, 2, 6, 7}) {
    EXPECT_THAT(rows.at(row).warnings, ElementsAre(HasSubstr("spreadsheet"))) << row;
  }
  EXPECT_THAT(rows.at(3).warnings, ElementsAre(HasSubstr("no course")));
  for (const int row : {4, 5}) EXPECT_THAT(rows.at(row).warnings, ElementsAre()) << row;
  EXPECT_THAT(read("file,course\na,").at(0).warnings, ElementsAre());
}

TEST_F(LectureListTest, AListThatAnOlderReleaseRanAddsNothing) {
  fs::copy(fs::path(OLD_LECTURES) / "format-2-courses", scratch / "media",
           fs::copy_options::recursive);
  EXPECT_EQ(run("file,course\nmedia/kept.wav,A\nmedia/removed.wav,\nmedia/kept.wav,B"),
            (Kinds{Kind::kPresent, Kind::kRemoved, Kind::kShared}));
}

TEST_F(LectureListTest, ARowSharesOnlyALectureThatHoldsItsRecordingNow) {
  record("law.wav", 300);
  record("med.wav", 400);
  run("file,course\nmed.wav,LAW\nlaw.wav,MED");
  amend(folder, 100'000, {.file = scratch / "law.wav"});
  EXPECT_EQ(run("file,course\nmed.wav,BIO"), Kinds{Kind::kFailed});
  amend(folder, 100'001, {.file = scratch / "med.wav"});
  EXPECT_EQ(run("file,course\nlaw.wav,LAW\nmed.wav,MED\nmed.wav,BIO"),
            (Kinds{Kind::kPresent, Kind::kPresent, Kind::kShared}));
  EXPECT_THAT(folder.describe(100'000).courses, ElementsAre("LAW"));
  EXPECT_THAT(folder.describe(100'001).courses, ElementsAre("MED", "BIO"));
}

TEST_F(LectureListTest, AFileOnceUploadedByMistakeDoesNotPassForPresent) {
  record("one.wav", 300);
  record("two.wav", 400);
  run("file,title,course\ntwo.wav,One,A");
  amend(folder, 100'000, {.file = scratch / "one.wav"});
  EXPECT_EQ(run("file,title,course\none.wav,One,A\ntwo.wav,Two,A"),
            (Kinds{Kind::kPresent, Kind::kFailed}));
}

TEST_F(LectureListTest, ACoursesOwnLectureIsNeverOvertakenByItsTwin) {
  record("a.wav", 300);
  run("file,course\na.wav,A");
  ingest(folder, {.file = scratch / "a.wav", .courses = {{"B"}}, .release = 1LL << 34});
  const std::string list = "file,course\na.wav,A\na.wav,B\na.wav,C";
  EXPECT_EQ(run(list), (Kinds{Kind::kPresent, Kind::kPresent, Kind::kFailed}));
  folder.remove(100'001);
  EXPECT_EQ(run(list), (Kinds{Kind::kPresent, Kind::kFailed, Kind::kFailed}));
  EXPECT_THAT(folder.describe(100'000).courses, ElementsAre("A"));
}

// Somebody else adds each of these files as the list claims its first id.
class BusyFolder : public MediaFolder {
 public:
  using MediaFolder::MediaFolder;

  LectureId claim_id() const override {
    for (const fs::path& file : std::exchange(files, {})) ingest(*this, {.file = file});
    return MediaFolder::claim_id();
  }

  mutable std::vector<fs::path> files;
};

TEST_F(LectureListTest, WhatIsAddedWhileAListRunsIsNotAddedAgain) {
  record("a.wav", 300);
  record("b.wav", 400);
  const BusyFolder busy(scratch / "media");
  busy.files = {scratch / "a.wav", scratch / "b.wav"};
  ingest_list(busy, read("file\na.wav\nb.wav"), {}, [](const ListRow&, const RowOutcome& outcome) {
    EXPECT_EQ(outcome.kind, Kind::kPresent);
  });
  EXPECT_EQ(folder.list().size(), 2);
}

TEST_F(LectureListTest, CaptionsThatDifferFromTheListsGiveAWarning) {
  record("a.wav", 300);
  write_file(scratch / "a.srt", "1\n00:00:00,100 --> 00:00:00,900\nconclave\n");
  const std::string list = "file,captions:en\na.wav,a.srt";
  run(list);
  run(list);
  EXPECT_THAT(warnings, ElementsAre());
  run("file,course,captions:es\na.wav,B,a.srt");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("captions in language es")));
  write_file(scratch / "a.srt", "1\n00:00:00,100 --> 00:00:00,900\nconcave\n");
  EXPECT_EQ(run(list), Kinds{Kind::kPresent});
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("captions in language en")));
}

}  // namespace
}  // namespace convoy::media
