// What keeps writers and nodes to the cluster's own, current library.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <future>

#include "adapters/media/catalogue.h"
#include "adapters/media/scratch.h"
#include "base/core/grant.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Optional;

struct MadeUpCluster : ClusterKnowledge {
  Editions ask() override { return known; }
  LibraryId library() override { return known.library; }
  std::optional<Editions> ask_all() override { return known; }
  bool tell(const Editions& /*news*/) override { return keeps_news; }
  Editions known;
  bool keeps_news = true;
};

class OwnLibraryTest : public ScratchTest {
 protected:
  OwnLibraryTest() { writer.heed(cluster); }
  void tell_cluster() { cluster->known.merge(*CatalogueScanner(folder).scan()->editions); }
  // As release 0.5.0 would have left it.
  void make_old(const MediaFolder& library) const {
    fs::remove(library.local_folder() / "identity");
    Lecture lecture = library.describe(id);
    lecture.library = 0;
    write_file(library.path_of(id) / "lecture.json", encode(lecture));
  }
  void hide(const MediaFolder& library) const {
    library.change(id, Storage::Draft(library),
                   [](Lecture& lecture) { lecture.set_release(kUnscheduled); });
  }

  const std::shared_ptr<MadeUpCluster> cluster = std::make_shared<MadeUpCluster>();
  MediaFolder writer{folder.local_folder()};
  const LectureId id = publish(1);
};

TEST_F(OwnLibraryTest, NothingIsWrittenUnderAMountThatWasLost) {
  tell_cluster();
  writer.require_own();
  fs::rename(scratch / "media", scratch / "disk");
  fs::create_directory(scratch / "media");
  EXPECT_THROW(Storage::Draft{writer}, ForeignLibrary);
  EXPECT_THROW(writer.claim_id(), ForeignLibrary);
  ASSERT_TRUE(fs::is_empty(scratch / "media"));
  fs::rename(scratch / "disk", scratch / "media");
  EXPECT_EQ(writer.claim_id(), id + 1);
}

TEST_F(OwnLibraryTest, AnEarlierReleasesLibraryKeepsOneIdentityThatNoNewOneHas) {
  EXPECT_GT(folder.identity(""), kUnnamedLibrary);
  make_old(folder);
  tell_cluster();
  EXPECT_EQ(writer.claim_id(), id + 1);
  folder.begin_generation(0, 0);
  EXPECT_EQ(folder.identity(""), kUnnamedLibrary);
}

TEST_F(OwnLibraryTest, ACopyWithNoDescriptionYetIsNotTakenForAnEarlierReleasesLibrary) {
  const LibraryId own = folder.identity("");
  fs::rename(scratch / "media" / "identity", scratch / "identity");
  fs::rename(folder.path_of(id) / "lecture.json", scratch / "description");
  CatalogueScanner scanner(folder);
  EXPECT_EQ(scanner.scan()->editions->library, 0U);
  scanner.learn({.library = own});
  EXPECT_EQ(scanner.scan()->trouble, std::nullopt);
  fs::rename(scratch / "identity", scratch / "media" / "identity");
  fs::rename(scratch / "description", folder.path_of(id) / "lecture.json");
  scanner.distrust_mark();
  EXPECT_TRUE(scanner.scan()->find(id));
}

TEST_F(OwnLibraryTest, ACopyWhoseDescriptionsComeBeforeItsIdentityIsStillThatLibrary) {
  const LibraryId own = folder.identity("");
  fs::remove(scratch / "media" / "identity");
  const auto catalogue = CatalogueScanner(folder).scan();
  EXPECT_EQ(catalogue->editions->library, own);
  EXPECT_TRUE(catalogue->find(id));
  make_old(folder);
  EXPECT_EQ(CatalogueScanner(folder).scan()->editions->library, kUnnamedLibrary);
}

TEST_F(OwnLibraryTest, NoGenerationLetsADescriptionFromBeforeAClosingBeServedOrEdited) {
  const std::string open = folder.read(id, "lecture.json");
  hide(folder);
  tell_cluster();
  write_file(folder.path_of(id) / "lecture.json", open);
  folder.begin_generation(cluster->known.highest(), id);
  tell_cluster();
  CatalogueScanner scanner(folder);
  scanner.learn(cluster->known);
  EXPECT_TRUE(scanner.scan()->unsure_of(id));
  EXPECT_THAT(scanner.scan()->complaint(), Optional(HasSubstr("convoy lectures restored")));
  EXPECT_THROW(writer.change(id, Storage::Draft(writer), [](Lecture&) {}), std::runtime_error);
  hide(folder);
  scanner.distrust_mark();
  EXPECT_TRUE(scanner.scan()->unsure_of(id)) << "another closing does not stand for that one";
}

TEST_F(OwnLibraryTest, NoEditOfABackupPassesForALaterClosing) {
  fs::copy(scratch / "media", scratch / "backup", fs::copy_options::recursive);
  const MediaFolder backup(scratch / "backup");
  hide(folder);
  tell_cluster();
  const EditionNumber closing = folder.describe(id).edition.number;
  for (const bool closes : {false, true}) {
    backup.change(id, Storage::Draft(backup), [&](Lecture& lecture) {
      lecture.edition.number = std::max(lecture.edition.number, closing);  // Whatever the clock.
      lecture.release += closes ? 1 : 0;
    });
    // The node reads the backup, and tells the cluster, before it hears anything.
    CatalogueScanner scanner(backup);
    cluster->known.merge(*scanner.scan()->editions);
    scanner.learn(cluster->known);
    EXPECT_TRUE(scanner.scan()->unsure_of(id)) << closes;
    EXPECT_THAT(scanner.scan()->complaint(), Optional(HasSubstr("convoy lectures restored")));
  }
}

TEST_F(OwnLibraryTest, AClosingStaysInADescriptionThroughEditsAndGenerations) {
  hide(folder);
  tell_cluster();
  folder.begin_generation(cluster->known.highest(), id);
  for (std::size_t edit = 0; edit <= kEditsKept; ++edit)
    writer.change(id, Storage::Draft(writer), [](Lecture& lecture) { lecture.set_release(0); });
  tell_cluster();
  CatalogueScanner scanner(folder);
  scanner.learn(cluster->known);
  EXPECT_TRUE(scanner.scan()->find(id));
}

TEST_F(OwnLibraryTest, AnOldCopyServesNoLectureThatWasDeletedHoweverManyClosingsAgo) {
  const EditionNumber removal = folder.describe(id).removal(0).edition.number;
  Editions later{.lectures = {{id, {removal, removal, true}}}};
  for (LectureId other = 1; other <= 2 * Editions::kKept; ++other)
    later.lectures[id + other] = {removal + other, removal + other};
  cluster->known.merge(later);
  ASSERT_FALSE(cluster->known.lectures.contains(id));
  CatalogueScanner scanner(folder);
  scanner.learn(cluster->known);
  EXPECT_FALSE(scanner.scan()->find(id));
  folder.begin_generation(cluster->known.highest(), id);
  EXPECT_TRUE(scanner.scan()->find(id)) << "the operator has put it back";
}

TEST_F(OwnLibraryTest, NothingIsWrittenUnderABareMountPointBeforeTheFirstLecture) {
  fs::create_directory(scratch / "bare");
  MediaFolder bare(scratch / "bare");
  bare.heed(cluster);
  EXPECT_THAT([&] { bare.claim_id(); },
              ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("convoy lectures begin")));
  EXPECT_TRUE(fs::is_empty(scratch / "bare"));
  MediaFolder(scratch / "bare").write_identity(Storage::new_identity());
  EXPECT_EQ(bare.claim_id(), kFirstIngestedLecture);
}

TEST_F(OwnLibraryTest, AnOldLibraryThatIsNamedKeepsItsClosingsAndTakesNoOthers) {
  const MediaFolder trial(scratch / "trial");
  fs::rename(scratch / "media", trial.local_folder());
  ASSERT_EQ(publish(2), id);
  make_old(folder);
  make_old(trial);
  const std::string open = folder.read(id, "lecture.json");
  hide(folder);
  tell_cluster();
  cluster->known.adopted = Editions::kSettled;
  CatalogueScanner scanner(folder);
  scanner.learn(cluster->known);
  const LibraryId name = Storage::new_identity();
  folder.write_identity(name);
  scanner.learn(cluster->known.merge({.library = name, .adopted = cluster->known.highest()}));
  hide(trial);
  scanner.learn(cluster->known.merge(*CatalogueScanner(trial).scan()->editions));
  EXPECT_TRUE(scanner.scan()->find(id));
  write_file(folder.path_of(id) / "lecture.json", open);
  CatalogueScanner started(folder);
  started.learn(cluster->known);
  EXPECT_TRUE(started.scan()->unsure_of(id));
}

TEST_F(OwnLibraryTest, ANodeDropsWhatItReadFromAnotherLibraryUntilTheClusterAdoptsIt) {
  CatalogueScanner scanner(folder);
  const LibraryId own = scanner.scan()->editions->library;
  scanner.learn({.library = kUnnamedLibrary});
  const auto foreign = scanner.scan();
  EXPECT_THAT(foreign->trouble, Optional(HasSubstr(kForeignLibraryObstacle)));
  EXPECT_TRUE(foreign->unsure_of(id));
  EXPECT_EQ(*foreign->editions, Editions{.library = kUnnamedLibrary});
  scanner.learn({.library = own});
  EXPECT_TRUE(scanner.scan()->find(id));
}

TEST_F(OwnLibraryTest, ATokenThatListsALectureStillGoesByItsOwnCoursesRelease) {
  const Lecture lecture = folder.describe(
      publish(1, {.courses = {"NET", "LAW"}, .listings = {{"NET", {kUnscheduled}}}}));
  const auto open_to = [&](const std::string& course) {
    return Grant{.lectures = std::vector{lecture.id}, .courses = {course}}.finds_open(
        lecture.id, lecture.info());
  };
  EXPECT_FALSE(open_to("NET"));
  EXPECT_TRUE(open_to("LAW"));
  EXPECT_TRUE(open_to("ART"));
}

TEST_F(OwnLibraryTest, AWriterThatWakesDoesNotBringBackARemovedLecture) {
  folder.remove(id);
  EXPECT_THROW(publish(1, {.id = id}), std::runtime_error);
  EXPECT_TRUE(folder.list().empty());
}

TEST_F(OwnLibraryTest, AWriterThatFreezesWhileItClearsDraftsHoldsNobodyUp) {
  std::optional<File> frozen(std::in_place, scratch / "media" / "drafts.users.lock", O_RDWR);
  frozen->lock(LOCK_EX);
  auto begun =
      std::async(std::launch::async, [&] { return std::make_unique<Storage::Draft>(folder); });
  EXPECT_EQ(begun.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  frozen.reset();
  const auto live = begun.get();
  publish(1);
  EXPECT_TRUE(fs::exists(live->path()));
}

TEST_F(OwnLibraryTest, AnIdThatNoDiskOfTheClusterKeepsIsNotUsed) {
  folder.create();
  cluster->keeps_news = false;
  EXPECT_ANY_THROW(writer.claim_id());
  cluster->keeps_news = true;
  EXPECT_GE(writer.claim_id(), kFirstIngestedLecture);
}

}  // namespace
}  // namespace convoy::media
