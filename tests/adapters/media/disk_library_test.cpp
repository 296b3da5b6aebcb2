#include "adapters/media/disk_library.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "adapters/media/description.h"
#include "adapters/media/scratch.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

class DiskLibraryTest : public ScratchTest {
 protected:
  LectureId publish_and_wait(Frame frames) {
    const LectureId id = publish(frames);
    EXPECT_TRUE(eventually([&] { return library.find(id).has_value(); }));
    return id;
  }

  static void expect_frames(FrameReader& reader, Frame first, Frame end) {
    for (Frame frame = first; frame < end; ++frame) {
      std::optional<Slice> payload;
      ASSERT_TRUE(eventually([&] { return (payload = reader.next()).has_value(); }));
      ASSERT_EQ(payload, payload_of(frame));
    }
  }

  DiskLibrary library{scratch / "media", SyntheticLibrary(), 5ms};
};

TEST_F(DiskLibraryTest, AFolderThatIsBareAtTheStartIsATroubleIfTheClusterHasALibrary) {
  const LibraryId identity = Storage::new_identity();
  fs::create_directory(scratch / "bare");
  DiskLibrary started(scratch / "bare", SyntheticLibrary(), 5ms);
  EXPECT_FALSE(started.trouble());
  started.learn({.library = identity}, 1);
  ASSERT_TRUE(eventually([&] { return started.learned() == 1; }));
  EXPECT_TRUE(started.trouble().value_or("").ends_with("may not be mounted"));
  EXPECT_FALSE(started.obstacle());
  MediaFolder(scratch / "bare").write_identity(identity);
  EXPECT_TRUE(eventually([&] { return !started.trouble(); }));
}

TEST_F(DiskLibraryTest, ServesSyntheticLecturesWithNoFolder) {
  EXPECT_EQ(library.open(7, 9)->next(), SyntheticLibrary().open(7, 9)->next());
  EXPECT_FALSE(library.find(kSyntheticLectures));
  EXPECT_FALSE(library.find(kFirstIngestedLecture));
}

TEST_F(DiskLibraryTest, ReadsFromAnyFrameToTheEnd) {
  const LectureId id = publish_and_wait(260);
  for (const Frame first : {0, 24, 25, 137, 259}) {
    const auto reader = library.open(id, first);
    expect_frames(*reader, first, 260);
    EXPECT_FALSE(reader->next());
  }
  EXPECT_EQ(library.failed_reads(), 0);
}

TEST_F(DiskLibraryTest, GivesEveryFrameInRunsOfAnyLengthThoughThePageCacheLosesThem) {
  const LectureId id = publish_and_wait(2000);
  const int file = ::open(frames_path(id).c_str(), O_RDONLY);
  const auto reader = library.open(id, 3);
  for (Frame first = 3, count = 1; first + count < 2000; first += count++) {
    if (count % 5 == 0) ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    reader->expect(count);
    expect_frames(*reader, first, first + count);
  }
  ::close(file);
  EXPECT_EQ(library.failed_reads(), 0);
}

TEST_F(DiskLibraryTest, ServesMoreStreamsThanItMayOpenFiles) {
  const LectureId id = publish_and_wait(100);
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{100, usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &few);
  std::vector<std::unique_ptr<FrameReader>> readers;
  while (readers.size() < few.rlim_cur && !HasFailure()) {
    expect_frames(*readers.emplace_back(library.open(id, 0)), 0, 1);
  }
  expect_frames(*readers.back(), 1, 100);
  ::setrlimit(RLIMIT_NOFILE, &usual);
}

TEST_F(DiskLibraryTest, ARunningReaderGivesNoFrameThatHasBeenDamagedSince) {
  const LectureId id = publish_and_wait(500);
  const auto reader = library.open(id, 0);
  expect_frames(*reader, 0, 100);
  std::string bytes = read_file(frames_path(id));
  bytes.at(bytes.find(payload_of(300)) + 10) = 'y';
  write_file(frames_path(id), bytes);
  expect_frames(*reader, 100, 300);
  EXPECT_FALSE(reader->next());
  ASSERT_TRUE(eventually([&] { return reader->failing(); }));
  EXPECT_FALSE(reader->next());
}

TEST_F(DiskLibraryTest, ARunningReaderStopsSoonAfterItsLectureIsRemoved) {
  const LectureId id = publish_and_wait(500);
  const auto reader = library.open(id, 0);
  expect_frames(*reader, 0, 110);
  folder.remove(id);
  ASSERT_TRUE(eventually([&] { return !library.find(id); }));
  Frame more = 0;
  ASSERT_TRUE(eventually([&] {
    while (reader->next()) ++more;
    return reader->failing();
  }));
  EXPECT_LE(more, 3 * kBlockFrames);
}

TEST_F(DiskLibraryTest, NoticesARemovalAndSurvivesOpeningAfterIt) {
  const LectureId id = publish_and_wait(10);
  folder.remove(id);
  ASSERT_TRUE(eventually([&] { return !library.find(id); }));
  EXPECT_FALSE(library.open(id, 0)->next());
}

TEST_F(DiskLibraryTest, TheFilesOfARemovedLectureAreNoDamage) {
  const LectureId id = publish(500);
  DiskLibrary unaware(scratch / "media", SyntheticLibrary(), 1h);
  folder.remove(id);
  const auto reader = unaware.open(id, 0);
  ASSERT_TRUE(eventually([&] { return reader->failing(); }));
  EXPECT_EQ(unaware.failed_reads(), 0);
}

TEST_F(DiskLibraryTest, ADamagedDescriptionHidesOnlyItsLecture) {
  const LectureId damaged = publish(10);
  const LectureId sound = publish(10);
  write_file(folder.path_of(damaged) / "lecture.json", "{");
  const DiskLibrary restarted(scratch / "media");
  EXPECT_FALSE(restarted.find(damaged));
  EXPECT_TRUE(restarted.unsure_of(damaged));
  EXPECT_FALSE(restarted.unsure_of(sound + 1));
  EXPECT_TRUE(restarted.find(sound));
}

TEST_F(DiskLibraryTest, StopsAtDamageAndGoesOnOnceItIsRestored) {
  const LectureId id = publish_and_wait(75);
  const fs::path file = frames_path(id);
  const std::string whole = read_file(file);
  fs::resize_file(file, whole.find(payload_of(50)) + 1);
  const auto reader = library.open(id, 0);
  expect_frames(*reader, 0, 50);
  EXPECT_FALSE(reader->next());
  ASSERT_TRUE(eventually([&] { return library.failed_reads() > 0; }));
  EXPECT_FALSE(reader->next());
  write_file(file, whole);
  expect_frames(*reader, 50, 75);
}

TEST_F(DiskLibraryTest, AHungDiskBlocksNeitherTheCallerNorOtherLectures) {
  const LectureId hung = publish_and_wait(10);
  const LectureId healthy = publish_and_wait(100);
  // Opening a pipe waits for a writer, as a dead file server would make it wait.
  const fs::path index = index_path(hung);
  fs::remove(index);
  ASSERT_EQ(::mkfifo(index.c_str(), 0600), 0);
  std::vector<std::unique_ptr<FrameReader>> stuck(100);
  for (auto& reader : stuck) reader = library.open(hung, 0);
  EXPECT_FALSE(stuck.front()->next());
  expect_frames(*library.open(healthy, 0), 0, 100);
  EXPECT_TRUE(eventually([&] { return library.failed_reads() > 0; }));
  stuck.clear();
  const File release(index, O_WRONLY);
  fs::remove(index);
}

TEST_F(DiskLibraryTest, ReadsEachRenditionAndChargesForIt) {
  const Storage::Draft draft(folder);
  Lecture lecture{.recording = make_up(draft, 30, 2)};
  lecture.recording.renditions[1].peak_bits_per_second = 300'000;
  const LectureId id = folder.publish(draft, lecture);
  ASSERT_TRUE(eventually([&] { return library.find(id).has_value(); }));
  EXPECT_EQ(library.find(id)->renditions, 2);
  EXPECT_EQ(library.find(id, 1)->millislots, 200);
  const auto reader = library.open(id, 0, 1);
  std::size_t largest = 0;
  for (Frame frame = 0; frame < 30; ++frame) {
    std::optional<Slice> payload;
    ASSERT_TRUE(eventually([&] { return (payload = reader->next()).has_value(); }));
    largest = std::max(largest, payload.value_or(Slice()).size());
  }
  EXPECT_EQ(library.find(id, 1)->largest_frame_bytes, largest);
  EXPECT_FALSE(library.find(id, 2));
  expect_frames(*library.open(id, 0, 1), 1, 31);
}

TEST_F(DiskLibraryTest, FollowsEditsAndReplacements) {
  const LectureId id = publish_and_wait(30);
  const LectureInfo before = *library.find(id);
  const fs::path old_frames = frames_path(id);
  const Storage::Draft draft(folder);
  folder.change(id, draft, [&](Lecture& lecture) {
    lecture.courses = {"CS 101"};
    lecture.release = std::time(nullptr) + 3600;
    lecture.recording = make_up(draft, 60);
  });
  ASSERT_TRUE(eventually([&] { return library.find(id)->frames == 60; }));
  EXPECT_EQ(library.find(id)->courses, std::vector<std::string>{"CS 101"});
  EXPECT_TRUE(before.released);
  EXPECT_FALSE(library.find(id)->released);
  EXPECT_NE(library.find(id)->recording, before.recording);
  EXPECT_FALSE(fs::exists(old_frames));
  expect_frames(*library.open(id, 0), 0, 60);
}

TEST_F(DiskLibraryTest, AMissingFolderIsAnObstacleAndProvesNoLectureAbsent) {
  EXPECT_TRUE(library.obstacle());
  EXPECT_TRUE(library.unsure_of(kFirstIngestedLecture));
  EXPECT_FALSE(library.unsure_of(kSyntheticLectures));
  const LectureId id = publish_and_wait(10);
  EXPECT_FALSE(library.obstacle());
  EXPECT_FALSE(library.unsure_of(id + 1));

  // An unmounted file system leaves an empty folder.
  fs::rename(scratch / "media" / "lectures", scratch / "away");
  ASSERT_TRUE(eventually([&] { return library.obstacle().has_value(); }));
  EXPECT_TRUE(library.find(id));
  EXPECT_TRUE(library.unsure_of(id + 1));
  fs::rename(scratch / "away", scratch / "media" / "lectures");
  EXPECT_TRUE(eventually([&] { return !library.obstacle(); }));
}

// The folder was written by `convoy ingest` of release 0.2.0, and must never be made again.
TEST(Lecture, KeepsTheCutFromBeforeItsFirstChange) {
  Lecture lecture{.recording = {.frames = 1000, .renditions = {{.salt = 5}}}, .trim = {0, 850}};
  const auto edit = [&](const std::function<void()>& change) {
    const Lecture before = lecture;
    change();
    lecture.follow(before, 0);
    return decode_lecture(1, encode(lecture)).info().first_cut;
  };
  EXPECT_EQ(edit([&] { lecture.title = "Week 1"; }), RecordingCut());
  EXPECT_EQ(edit([&] { lecture.trim = {}; }), (RecordingCut{5, 0, 850}));
  EXPECT_EQ(edit([&] { lecture.recording.renditions[0].salt = 6; }), (RecordingCut{5, 0, 850}));
}

TEST_F(DiskLibraryTest, PlaysAndEditsALectureOfFormat1) {
  fs::copy(FORMAT_1_FOLDER, scratch / "media", fs::copy_options::recursive);
  const LectureId id = kFirstIngestedLecture;
  const auto all_frames = [&] {
    std::string bytes;
    const auto reader = library.open(id, 0);
    for (Frame frame = 0; frame < 60; ++frame) {
      std::optional<Slice> payload;
      EXPECT_TRUE(eventually([&] { return (payload = reader->next()).has_value(); }));
      bytes += payload.value_or(Slice());
    }
    return bytes;
  };
  ASSERT_TRUE(eventually([&] { return library.find(id).has_value(); }));
  EXPECT_EQ(library.find(id)->frames, 60);
  EXPECT_EQ(library.find(id)->key_interval, 50);
  EXPECT_EQ(library.find(id)->renditions, 1);
  const std::string frames = all_frames();
  EXPECT_EQ(frames.size() + 60 * 8, fs::file_size(folder.path_of(id) / "frames"));

  folder.change(id, Storage::Draft(folder), [](Lecture& lecture) { lecture.courses = {"New"}; });
  ASSERT_TRUE(eventually([&] { return !library.find(id)->courses.empty(); }));
  EXPECT_EQ(all_frames(), frames);
  const Lecture lecture = folder.describe(id);
  EXPECT_EQ(lecture.title, "Álgebra 1");
  EXPECT_EQ(lecture.captions.at(0).language, "es");
  EXPECT_TRUE(folder.read(id, lecture.captions[0].file).starts_with("WEBVTT"));
  EXPECT_TRUE(folder.read(id, lecture.recording.poster_file).starts_with("\xFF\xD8"));
}

// What is said of a lecture about which no teacher has decided anything.
nlohmann::json undecided(nlohmann::json description) {
  description.update({{"owner", description.at("course")},
                      {"order", description.at("id")},
                      {"course_title", nullptr},
                      {"trim", nullptr},
                      {"sound_rendition", nullptr},
                      {"thumbnail_interval", nullptr},
                      {"downloads", false},
                      {"download_bytes", nullptr}});
  description["untrimmed_recording"] = description["recording"];
  return description;
}

// So was this one by release 0.3.0. 100000.json is how that described the first lecture.
TEST_F(DiskLibraryTest, OpensLecturesOfFormat2Whole) {
  fs::copy(FORMAT_2_FOLDER, scratch / "media", fs::copy_options::recursive);
  ASSERT_TRUE(eventually([&] { return library.catalogue()->lectures.size() == 2; }));
  auto expected = nlohmann::json::parse(read_file(scratch / "media" / "100000.json"));
  expected["courses"] = {"PHY-2"};
  expected["chapters"] = nlohmann::json::array();
  for (const bool edited : {false, true}) {
    if (edited) folder.change(100'000, Storage::Draft(folder), [](Lecture&) {});
    EXPECT_EQ(describe(folder.describe(100'000)), undecided(expected));
    EXPECT_EQ(folder.describe(100'000).sources.size(), 1);
  }
  EXPECT_FALSE(library.find(100'001)->released);
  const auto catalogue = library.catalogue();
  for (const auto& [id, lecture] : catalogue->lectures) {
    for (Rendition rendition = 0; const StoredRendition& stored : lecture->recording.renditions) {
      const auto reader = library.open(id, 0, rendition++);
      std::uint64_t bytes = 0;
      for (Frame frame = 0; frame < lecture->recording.frames; ++frame) {
        std::optional<Slice> payload;
        ASSERT_TRUE(eventually([&] { return (payload = reader->next()).has_value(); }));
        bytes += 8 + payload.value_or(Slice()).size();
      }
      EXPECT_EQ(bytes, fs::file_size(folder.path_of(id) / stored.frames_file()));
    }
  }
  const Lecture first = folder.describe(100'000);
  EXPECT_TRUE(folder.read(first.id, first.captions.at(0).file).ends_with("Hola\n"));
  EXPECT_TRUE(folder.read(first.id, first.captions.at(1).file).ends_with("Hello\n"));
  EXPECT_TRUE(folder.read(first.id, first.recording.poster_file).starts_with("\xFF\xD8"));
}

// And this one by the release that put a lecture in several courses. lectures.json is its listing.
TEST_F(DiskLibraryTest, OpensLecturesOfSeveralCoursesAndSourcesWhole) {
  const MediaFolder old(fs::path(FORMAT_2_FOLDER).replace_filename("format-2-courses"));
  auto listed = nlohmann::json::array();
  for (const LectureId id : old.list()) {
    const Lecture lecture = old.describe(id);
    listed.push_back(describe(lecture));
    EXPECT_TRUE(lecture.chapters.empty());
    listed.back().erase("chapters");
    for (const std::string& file : lecture.files()) EXPECT_FALSE(old.read(id, file).empty());
    for (Frame first = 0; first < lecture.recording.frames; first += kBlockFrames) {
      const auto read = [&](const auto&... range) { return old.read(id, range...); };
      EXPECT_FALSE(read_block(read, lecture.recording, kStandardRendition, first).empty());
    }
  }
  auto expected =
      nlohmann::json::parse(read_file(old.local_folder() / "lectures.json")).at("lectures");
  for (nlohmann::json& description : expected) description = undecided(description);
  EXPECT_EQ(listed, expected);
  EXPECT_EQ(old.describe(100'000).former_courses, std::vector<std::string>{"C"});
  EXPECT_EQ(old.describe(100'000).sources.size(), 2);
  EXPECT_EQ(old.removed().size(), 1);
}

// And this one by release 0.4.0, which edited the first lecture and removed the third.
TEST_F(DiskLibraryTest, OpensLecturesOfRelease040Whole) {
  fs::copy(fs::path(FORMAT_2_FOLDER).replace_filename("folder-0.4.0"), scratch / "media",
           fs::copy_options::recursive);
  const auto listed = nlohmann::json::parse(read_file(scratch / "media" / "lectures.json"));
  ASSERT_TRUE(eventually([&] { return library.catalogue()->lectures.size() == 2; }));
  for (const nlohmann::json& expected : listed.at("lectures")) {
    const Lecture old = folder.describe(expected.at("id"));
    folder.change(old.id, Storage::Draft(folder), [](Lecture&) {});
    for (const Lecture& lecture : {old, folder.describe(old.id)}) {
      for (const auto& [name, value] : expected.items()) EXPECT_EQ(describe(lecture)[name], value);
      EXPECT_EQ(lecture.sources.size(), 1);
      EXPECT_EQ(lecture.former_courses, old.former_courses);
      EXPECT_FALSE(block(lecture, 0).empty());
    }
  }
  EXPECT_TRUE(folder.removal_of(100'002));
}

TEST_F(DiskLibraryTest, AnEdgeKnowsNoLectureUntilItHasHeardWhichAreClosed) {
  const LectureId closed = publish(1);
  const LectureId open = publish(1);
  const EditionNumber number = folder.describe(closed).edition.number + 1;
  DiskLibrary edge(scratch / "media", SyntheticLibrary(), 1h);
  edge.await_cluster();
  EXPECT_TRUE(edge.unsure_of(closed) && edge.unsure_of(open) && edge.obstacle());
  edge.learn({.lectures = {{closed, {number, number}}}}, 7);
  ASSERT_TRUE(eventually([&] { return edge.learned() == 7; }));
  EXPECT_TRUE(edge.unsure_of(closed));
  EXPECT_TRUE(edge.find(open));
  EXPECT_FALSE(edge.obstacle());
  EXPECT_EQ(edge.editions()->lectures.at(open), folder.describe(open).edition);
}

TEST_F(DiskLibraryTest, AStreamServerWithAnOldCopyPlaysOnThroughAClosingButNotARemoval) {
  const std::array ids{publish(1), publish(1)};
  const EditionNumber number = number_after(folder.describe(ids[1]).edition.number);
  DiskLibrary server({.folder = scratch / "media"}, "stream-1");
  server.learn({.lectures = {{ids[0], {number, number}}, {ids[1], {number, number, true}}}}, 7);
  ASSERT_TRUE(eventually([&] { return server.learned() == 7; }));
  EXPECT_TRUE(server.find(ids[0]));
  EXPECT_FALSE(server.find(ids[1]));
}

TEST_F(DiskLibraryTest, AStreamServerWithAnOldCopyStopsAReplacedRecordingAndNoOther) {
  const LectureId replaced = publish(500);
  const LectureId moved = publish(1, {.courses = {"A", "B"}});
  const Storage::Draft draft(folder);
  const auto replace = [&](Lecture& lecture) { lecture.recording = make_up(draft, 2); };
  folder.change(moved, draft, replace);
  fs::copy(scratch / "media", scratch / "copy", fs::copy_options::recursive);
  DiskLibrary server({.folder = scratch / "copy"}, "stream-1");
  const auto reader = server.open(replaced, 0);
  folder.change(replaced, draft, replace);
  Editions told;
  for (const LectureId id : {replaced, moved}) {
    told.lectures[id] =
        folder.change(id, draft, [](Lecture& lecture) { lecture.courses = {"B"}; }).edition;
  }
  server.learn(told, 7);
  ASSERT_TRUE(eventually([&] { return server.learned() == 7; }));
  EXPECT_TRUE(server.find(moved));
  EXPECT_FALSE(server.find(replaced));
  int frames = 0;
  ASSERT_TRUE(eventually([&] { return reader->next() ? ++frames == 500 : reader->failing(); }));
  EXPECT_LE(frames, 3 * kFramesPerSecond);
  fs::copy(scratch / "media", scratch / "copy",
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_TRUE(
      eventually([&] { return server.find(replaced).value_or(LectureInfo()).frames == 2; }));
}

using CatalogueScannerTest = ScratchTest;

// The last scan of five seconds.
std::shared_ptr<const Catalogue> soon(CatalogueScanner& scanner) {
  for (auto left = 5s / DiskLibrary::kFolderRescan; left > 1; --left) scanner.scan();
  return scanner.scan();
}

TEST_F(CatalogueScannerTest, SeesADescriptionThatIsCopiedIn) {
  const LectureId id = publish(1);
  CatalogueScanner scanner(folder);
  Lecture lecture = *soon(scanner)->find(id);
  lecture.release = 1LL << 34;
  write_file(folder.path_of(id) / "lecture.json", encode(lecture));
  EXPECT_FALSE(soon(scanner)->find(id)->released());
}

TEST_F(CatalogueScannerTest, MissesNoneOfMoreEditsThanTheClusterKeepsIfItsCopyComesAfterTheNews) {
  const LectureId first = publish(1);
  const auto copy_in = [&](LectureId id, const Lecture& lecture) {
    fs::create_directories(folder.path_of(id));
    write_file(folder.path_of(id) / "lecture.json", encode(lecture));
  };
  const Lecture open = folder.describe(first);
  for (LectureId id = first + 1; id < first + 2500; ++id) copy_in(id, open);
  CatalogueScanner scanner(folder);
  soon(scanner);
  Lecture closed = open;
  closed.release = 1LL << 34;
  closed.follow(open, 0);
  const LectureId end = first + 2 * Editions::kKept;
  Editions news;
  for (LectureId id = first; id < end; ++id) news.lectures[id] = closed.edition;
  news.trim();
  scanner.learn(news);
  soon(scanner);
  for (LectureId id = first; id < end; ++id) copy_in(id, closed);
  scanner.scan();
  const auto catalogue = soon(scanner);
  for (LectureId id = first; id < end; ++id) ASSERT_FALSE(catalogue->lectures.at(id)->released());
}

TEST_F(CatalogueScannerTest, AnOlderCopyOfTheFolderCountsOnlyInANewGeneration) {
  const std::array ids{publish(1), publish(1)};
  fs::copy(scratch / "media", scratch / "backup", fs::copy_options::recursive);
  CatalogueScanner scanner(folder);
  scanner.scan();
  folder.change(ids[0], Storage::Draft(folder),
                [](Lecture& lecture) { lecture.release = 1LL << 34; });
  folder.remove(ids[1]);
  const LectureId later = publish(1);
  soon(scanner);
  fs::remove_all(scratch / "media");
  fs::rename(scratch / "backup", scratch / "media");
  EXPECT_FALSE(soon(scanner)->lectures.at(ids[0])->released());
  EXPECT_EQ(scanner.scan()->lectures.size(), 1);
  EXPECT_EQ(scanner.scan()->behind, (std::set{ids[0], ids[1], later}));
  folder.begin_generation(scanner.scan()->editions->highest(), later);
  EXPECT_EQ(scanner.scan()->behind, std::set{ids[0]}) << "its closing outlasts the generation";
  EXPECT_TRUE(scanner.scan()->unsure_of(ids[0]));
  folder.change(ids[0], Storage::Draft(folder), [](Lecture&) {});
  EXPECT_TRUE(soon(scanner)->unsure_of(ids[0])) << "an edit has not been through the closing";
  // As `lectures restored` does when it hides one.
  folder.change(ids[0], Storage::Draft(folder),
                [&](Lecture& lecture) { lecture.lineage = {lecture.edition.number}; });
  const auto restored = soon(scanner);
  EXPECT_TRUE(restored->lectures.at(ids[0])->released());
  EXPECT_TRUE(restored->find(ids[1]));
  EXPECT_FALSE(restored->unsure_of(later) || restored->complaint());
  EXPECT_GT(publish(1), later);
}

class OldCopyTest : public CatalogueScannerTest {
 protected:
  void expect_it_hears_of_removal(LectureId id) {
    const MediaFolder copy(scratch / "copy");
    fs::copy(scratch / "media", copy.local_folder(), fs::copy_options::recursive);
    CatalogueScanner current(folder);
    CatalogueScanner stale(copy);
    current.scan();
    ASSERT_TRUE(stale.scan()->find(id));
    folder.remove(id);
    stale.learn(*soon(current)->editions);
    EXPECT_FALSE(stale.scan()->find(id));
  }
};

TEST_F(OldCopyTest, HearsOfARemovalThatOneNodeSees) { expect_it_hears_of_removal(publish(1)); }

TEST_F(OldCopyTest, HearsOfARemovalAfterARestore) {
  const LectureId id = publish(1);
  folder.begin_generation(folder.describe(id).edition.number, 0);
  expect_it_hears_of_removal(id);
}

TEST_F(CatalogueScannerTest, ARemovalThatARestoreUndidDoesNotSpreadFromACopyThatLags) {
  const LectureId id = publish(1);
  const MediaFolder backup(scratch / "backup");
  fs::copy(scratch / "media", backup.local_folder(), fs::copy_options::recursive);
  CatalogueScanner lagging(folder);
  lagging.scan();
  const EditionNumber removal = folder.remove(id).number;
  lagging.learn({.generation = backup.begin_generation(removal, 0)});
  CatalogueScanner restored(backup);
  restored.learn(*soon(lagging)->editions);
  EXPECT_TRUE(restored.scan()->find(id));
}

TEST_F(CatalogueScannerTest, NeverGoesByAnOlderDescriptionThanOneThatItCannotRead) {
  const LectureId id = publish(1);
  CatalogueScanner scanner(folder);
  const Lecture lecture = *soon(scanner)->find(id);
  write_file(folder.path_of(id) / "lecture.json", "{");
  publish(1);
  EXPECT_FALSE(soon(scanner)->find(id));
  EXPECT_TRUE(scanner.scan()->unsure_of(id));
  write_file(folder.path_of(id) / "lecture.json", encode(lecture));
  EXPECT_TRUE(soon(scanner)->find(id));
}

TEST_F(CatalogueScannerTest, TellsAnEmptyMountPointFromALibraryWhoseLecturesWereRemoved) {
  const LectureId id = publish(1);
  CatalogueScanner scanner(folder);
  scanner.scan();
  fs::rename(folder.path_of(id), scratch / "away");
  EXPECT_TRUE(soon(scanner)->trouble);
  EXPECT_TRUE(CatalogueScanner(folder).scan()->unsure_of(id));
  fs::rename(scratch / "away", folder.path_of(id));
  folder.remove(id);
  EXPECT_FALSE(soon(scanner)->trouble);
  EXPECT_FALSE(scanner.scan()->find(id));
  EXPECT_FALSE(CatalogueScanner(folder).scan()->unsure_of(id));
}

TEST_F(CatalogueScannerTest, ALectureThatIsDeletedWhileItsDescriptionHangsIsGone) {
  const fs::path pipe = scratch / "pipe";
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  const LectureId hung = publish(1);
  publish(1);
  fs::remove(folder.path_of(hung) / "lecture.json");
  fs::create_hard_link(pipe, folder.path_of(hung) / "lecture.json");
  CatalogueScanner scanner(folder);
  EXPECT_TRUE(scanner.scan()->unsure_of(hung));
  fs::remove_all(folder.path_of(hung));
  EXPECT_FALSE(soon(scanner)->unsure_of(hung));
  const File release(pipe, O_RDWR);
}

TEST_F(CatalogueScannerTest, MoreHungDescriptionsThanThreadsHideNoSoundOne) {
  const fs::path pipe = scratch / "pipe";
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  for (LectureId id = kFirstIngestedLecture; id < kFirstIngestedLecture + 64; ++id) {
    fs::create_directories(folder.path_of(id));
    fs::create_hard_link(pipe, folder.path_of(id) / "lecture.json");
  }
  const LectureId sound = publish(1);
  CatalogueScanner scanner(folder);
  const auto catalogue = scanner.scan();
  EXPECT_TRUE(catalogue->find(sound));
  EXPECT_EQ(catalogue->unreadable.size(), 64);
  const File release(pipe, O_RDWR);
}

TEST_F(DiskLibraryTest, AHungDescriptionKeepsNoRemovedLectureOpenAndCanBeRestored) {
  const LectureId hung = publish_and_wait(10);
  const LectureId removed = publish_and_wait(10);
  const fs::path description = folder.path_of(hung) / "lecture.json";
  const fs::path pipe = scratch / "pipe";
  fs::copy(description, scratch / "copy");
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  fs::create_hard_link(pipe, scratch / "link");
  fs::rename(scratch / "link", description);
  EXPECT_TRUE(eventually([&] { return library.unsure_of(hung); }));
  folder.remove(removed);
  EXPECT_TRUE(eventually([&] { return !library.find(removed); }));
  EXPECT_FALSE(library.obstacle());
  fs::rename(scratch / "copy", description);
  EXPECT_TRUE(eventually([&] { return library.find(hung).has_value(); }));
  const File release(pipe, O_RDWR);
}

TEST_F(DiskLibraryTest, ADescriptionThatCannotBeReadIsReported) {
  const LectureId id = publish_and_wait(10);
  const fs::path description = folder.path_of(id) / "lecture.json";
  const std::string whole = read_file(description);
  write_file(description, "{");
  ASSERT_TRUE(eventually([&] { return library.unsure_of(id); }));
  EXPECT_EQ(library.trouble(), "cannot read the description of lecture " + std::to_string(id));
  write_file(description, whole);
  EXPECT_TRUE(eventually([&] { return !library.trouble(); }));
}

TEST_F(DiskLibraryTest, AFolderThatHangsMakesTheNodeUnready) {
  struct Hanging : MediaFolder {
    using MediaFolder::MediaFolder;
    std::string change_mark() const override {
      hung.wait(true);
      return MediaFolder::change_mark();
    }
    std::atomic<bool> hung = false;
  };
  publish(10);
  const auto mount = std::make_shared<Hanging>(scratch / "media");
  const DiskLibrary mounted(mount, SyntheticLibrary(), 5ms, {});
  mount->hung = true;
  std::this_thread::sleep_for(9s);
  EXPECT_TRUE(eventually([&] { return mounted.obstacle().has_value(); }));
  mount->hung = false;
  mount->hung.notify_all();
  EXPECT_TRUE(eventually([&] { return !mounted.obstacle(); }));
}

TEST_F(DiskLibraryTest, ManyHungLecturesHoldUpNoOther) {
  const LectureId healthy = publish_and_wait(100);
  std::vector<fs::path> pipes;
  std::vector<std::unique_ptr<FrameReader>> stuck;
  while (pipes.size() < 20) {
    const LectureId hung = publish_and_wait(10);
    fs::remove(pipes.emplace_back(index_path(hung)));
    ASSERT_EQ(::mkfifo(pipes.back().c_str(), 0600), 0);
    for (int viewer = 0; viewer < 3; ++viewer) stuck.push_back(library.open(hung, 0));
  }
  expect_frames(*library.open(healthy, 0), 0, 100);
  stuck.clear();
  for (const fs::path& pipe : pipes) {
    const File release(pipe, O_RDWR);
    fs::remove(pipe);
  }
}

}  // namespace
}  // namespace convoy::media
