// The cache, in front of a folder that stands in for a store and can be stopped at will.
// tests/library has the same against a real S3 server.

#include <sys/resource.h>

#include <csignal>

#include <fmt/format.h>

#include "adapters/media/cached_source.h"
#include "adapters/media/disk_library.h"
#include "adapters/media/kept_recordings.h"
#include "adapters/media/scratch.h"
#include "adapters/s3/client.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFrameBytes = 5000;
constexpr std::uint64_t kCacheBytes = 16 << 20;

class FarFolder : public MediaFolder {
 public:
  using MediaFolder::MediaFolder;
  using MediaFolder::read;

  bool remote() const override { return true; }
  std::string change_mark() const override {
    if (absent) throw std::runtime_error("no answer");
    return MediaFolder::change_mark();
  }
  std::string read(LectureId id, const std::string& file, std::uint64_t offset,
                   std::size_t size) const override {
    ++requests;
    hung.wait(true);
    if (absent) throw s3::Unavailable("no answer");
    return MediaFolder::read(id, file, offset, size);
  }

  std::atomic<bool> hung = false;
  std::atomic<bool> absent = false;
  mutable std::atomic<int> requests = 0;
};

class CachedLibraryTest : public ScratchTest {
 protected:
  static std::string frame_of(LectureId id, Frame frame) {
    std::string payload = std::to_string(id) + ' ' + std::to_string(frame);
    payload.resize(kFrameBytes, '.');
    return payload;
  }

  LectureId add(Frame frames) {
    const Storage::Draft draft(folder);
    const LectureId id = folder.claim_id();
    FrameFileWriter writer(draft.path(), id);
    for (Frame frame = 0; frame < frames; ++frame) writer.append(frame_of(id, frame));
    return folder.publish(
        draft, {.id = id, .recording = {.frames = frames, .renditions = {writer.finish()}}});
  }

  void start(std::uint64_t cache_bytes = kCacheBytes) {
    library.reset();
    library.emplace(store, SyntheticLibrary(), 5ms,
                    DiskLibrary::CacheSettings{scratch / "cache", cache_bytes});
    ASSERT_TRUE(eventually([&] { return !library->obstacle(); }));
  }

  void expect_frames(LectureId id, Frame first, Frame end) {
    const auto reader = library->open(id, first);
    for (Frame frame = first; frame < end; ++frame) {
      std::optional<Slice> payload;
      ASSERT_TRUE(eventually([&] { return (payload = reader->next()).has_value(); }));
      ASSERT_EQ(payload, frame_of(id, frame));
    }
  }

  std::shared_ptr<FarFolder> store = std::make_shared<FarFolder>(scratch / "media");
  std::optional<DiskLibrary> library;
};

TEST_F(CachedLibraryTest, ACrowdFetchesEachChunkOnceAndARestartKeepsThem) {
  const LectureId id = add(1000);
  start();
  EXPECT_TRUE(library->find(id)->fetched);
  {
    std::vector<std::jthread> crowd(20);
    for (auto& viewer : crowd) viewer = std::jthread([&] { expect_frames(id, 0, 1000); });
  }
  const int chunks = 1 + static_cast<int>(1000 * kFrameBytes / CachedSource::kChunkBytes) + 1;
  EXPECT_EQ(store->requests, chunks);
  start();
  expect_frames(id, 137, 1000);
  EXPECT_EQ(store->requests, chunks);
}

TEST_F(CachedLibraryTest, TheCacheKeepsItsBoundAndWhatWasReadLast) {
  const LectureId large = add(8000);
  const LectureId small = add(100);
  start();
  for (Frame first = 0; first < 8000; first += 500) {
    expect_frames(large, first, first + 500);
    expect_frames(small, 0, 100);
    EXPECT_LE(library->counts().cached_bytes, kCacheBytes);
  }
  store->absent = true;
  expect_frames(small, 0, 100);
  library.reset();
  std::uint64_t bytes = 0;
  for (const auto& file : fs::directory_iterator(scratch / "cache")) bytes += file.file_size();
  EXPECT_LE(bytes, kCacheBytes);
  EXPECT_GT(bytes, kCacheBytes / 2);
}

TEST_F(CachedLibraryTest, AHungStoreHoldsUpNoCachedStream) {
  const LectureId cached = add(300);
  std::vector<LectureId> cold(100);
  for (LectureId& id : cold) id = add(1);
  start();
  expect_frames(cached, 0, 300);
  store->hung = true;
  std::vector<std::unique_ptr<FrameReader>> waiting;
  waiting.reserve(cold.size());
  for (const LectureId id : cold) waiting.push_back(library->open(id, 0));
  expect_frames(cached, 0, 300);
  EXPECT_FALSE(waiting.back()->next());
  store->hung = false;
  store->hung.notify_all();
  EXPECT_TRUE(eventually([&] { return waiting.back()->next().has_value(); }));
}

TEST_F(CachedLibraryTest, ARunningStreamHasHalfAMinuteInHandWhenTheStoreGoes) {
  const LectureId id = add(2000);
  start();
  const auto reader = library->open(id, 0);
  const std::uint64_t half_a_minute = 30 * kFramesPerSecond * kFrameBytes;
  ASSERT_TRUE(eventually([&] { return library->counts().fetched_bytes > half_a_minute; }));
  store->absent = true;
  ASSERT_TRUE(eventually([&] { return !library->counts().reachable; }));
  EXPECT_FALSE(library->obstacle());
  const auto cold = library->open(id, 1900);
  EXPECT_TRUE(eventually([&] { return cold->failing(); }));
  EXPECT_TRUE(library->trouble());
  EXPECT_EQ(library->failed_reads(), 0) << "an outage is no damage";
  store->absent = false;
  EXPECT_TRUE(eventually([&] { return cold->next().has_value(); }));
}

TEST_F(CachedLibraryTest, ACachedLectureStopsWhenItIsRemovedOrReplacedButNotWhenEdited) {
  const std::array ids{add(500), add(500), add(500)};
  start();
  std::vector<std::unique_ptr<FrameReader>> readers;
  for (const LectureId id : ids) {
    expect_frames(id, 0, 500);
    readers.push_back(library->open(id, 0));
  }
  const Storage::Draft draft(folder);
  folder.change(ids[0], draft, [](Lecture& lecture) { lecture.title = "Edited"; });
  folder.change(ids[1], draft, [&](Lecture& lecture) { lecture.recording = make_up(draft, 9); });
  folder.remove(ids[2]);
  ASSERT_TRUE(
      eventually([&] { return !library->find(ids[2]) && library->find(ids[1])->frames == 9; }));
  std::vector<int> frames;
  for (const auto& reader : readers) {
    int& count = frames.emplace_back(0);
    ASSERT_TRUE(eventually([&] { return reader->next() ? ++count == 500 : reader->failing(); }));
  }
  EXPECT_EQ(frames[0], 500);
  EXPECT_LE(std::max(frames[1], frames[2]), 3 * kFramesPerSecond);
  EXPECT_EQ(library->failed_reads(), 0);
}

TEST_F(CachedLibraryTest, WhileTheStoreIsAwayNoRecordingPlaysThatIsKnownToBeWithdrawn) {
  const std::array ids{add(9), add(9), add(9)};
  start();
  store->absent = true;
  ASSERT_TRUE(eventually([&] { return !library->counts().reachable; }));
  const Storage::Draft draft(folder);
  const auto put_off = [](Lecture& lecture) { lecture.release = 1LL << 34; };
  const auto replace = [&](Lecture& lecture) { lecture.recording = make_up(draft, 2); };
  const Editions told{.lectures = {{ids[0], folder.change(ids[0], draft, put_off).edition},
                                   {ids[1], folder.change(ids[1], draft, replace).edition},
                                   {ids[2], folder.remove(ids[2])}}};
  fs::copy(scratch / "cache+recordings", scratch / "kept");
  for (const char* when : {"running", "restarted"}) {
    library->learn(told, 7);
    ASSERT_TRUE(eventually([&] { return library->learned() == 7; }));
    EXPECT_TRUE(library->find(ids[0])) << when;
    EXPECT_FALSE(library->find(ids[1])) << when;
    EXPECT_FALSE(library->find(ids[2])) << when;
    fs::copy(scratch / "kept", scratch / "cache+recordings",
             fs::copy_options::skip_existing | fs::copy_options::recursive);
    start();
  }
}

TEST_F(CachedLibraryTest, ADamagedChunkIsFetchedAgain) {
  const LectureId id = add(200);
  start();
  expect_frames(id, 0, 200);
  for (const auto& file : fs::directory_iterator(scratch / "cache")) {
    write_file(file, std::string(file.file_size(), 'x'));
  }
  expect_frames(id, 0, 200);
  for (const auto& file : fs::directory_iterator(scratch / "cache")) fs::resize_file(file, 0);
  expect_frames(id, 0, 200);
}

TEST_F(CachedLibraryTest, ACacheThatCannotHoldOneReadStillPlays) {
  const LectureId id = add(300);
  start(CachedSource::kChunkBytes);
  expect_frames(id, 0, 300);
}

TEST_F(CachedLibraryTest, ADiskThatTakesNothingStopsNoStreamAndIsUsedAgainLater) {
  const std::array ids{add(300), add(300)};
  start();
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit nothing{0, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &nothing);
  expect_frames(ids[0], 0, 300);
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  EXPECT_EQ(store->requests, 4) << "each chunk is fetched once";
  EXPECT_TRUE(library->trouble());
  EXPECT_EQ(library->failed_reads(), 0);
  expect_frames(ids[1], 0, 300);
  EXPECT_FALSE(library->trouble());
  EXPECT_GT(library->counts().cached_bytes, 300 * kFrameBytes);
}

TEST_F(CachedLibraryTest, ADeletedCacheIsMadeAgainAndOtherFoldersInItAreLeft) {
  const LectureId id = add(300);
  fs::create_directories(scratch / "cache" / "lost+found");
  start();
  expect_frames(id, 0, 300);
  fs::remove_all(scratch / "cache");
  expect_frames(id, 0, 300);
  const int requests = store->requests;
  start();
  expect_frames(id, 0, 300);
  EXPECT_EQ(store->requests, requests);
}

TEST_F(CachedLibraryTest, AServerThatRestartsWithoutTheStorePlaysItsCacheButAnEdgeWaits) {
  const std::array ids{add(100), add(100), add(100)};
  start();
  for (const LectureId id : ids) expect_frames(id, 0, 100);
  folder.remove(ids[1]);
  ASSERT_TRUE(eventually([&] { return !library->find(ids[1]); }));
  library.reset();
  folder.remove(ids[2]);
  store->absent = true;
  start();
  expect_frames(ids[0], 0, 100);
  EXPECT_TRUE(library->trouble());
  EXPECT_FALSE(library->find(ids[1]));
  const DiskLibrary edge(store, SyntheticLibrary(), 5ms, {});
  ASSERT_TRUE(eventually([&] { return edge.trouble()->ends_with("no answer"); }));
  EXPECT_TRUE(edge.obstacle());
  EXPECT_FALSE(edge.find(ids[0]));
  store->absent = false;
  EXPECT_TRUE(eventually([&] { return !library->find(ids[2]); }));
}

TEST_F(CachedLibraryTest, AServerPlaysItsCacheWhileTheStoreListsWhatItCannotGive) {
  const LectureId id = add(100);
  start();
  expect_frames(id, 0, 100);
  library.reset();
  write_file(folder.path_of(id) / "lecture.json", "");
  for (int restart = 0; restart < 2; ++restart) {
    start();
    ASSERT_TRUE(library->find(id));
    expect_frames(id, 0, 100);
  }
}

TEST_F(CachedLibraryTest, WhatARestartNeedsIsKeptAgainAfterTheCacheIsDeleted) {
  add(100);
  library.emplace(store, SyntheticLibrary(), 50ms,
                  DiskLibrary::CacheSettings{scratch / "cache", kCacheBytes});
  const fs::path kept = scratch / "cache+recordings";
  const auto is_kept = [&] { return !KeptRecordings(kept).recall().lectures.empty(); };
  ASSERT_TRUE(eventually(is_kept));
  std::this_thread::sleep_for(500ms);  // Its first listings are over.
  fs::remove_all(kept);
  ASSERT_TRUE(eventually(is_kept));
  fs::remove(*fs::directory_iterator(kept));
  EXPECT_TRUE(eventually(is_kept));
}

TEST_F(CachedLibraryTest, AnyOneKeptRecordingComesBackEvenDuringAnOutage) {
  const std::array ids{add(1), add(1), add(1)};
  start();
  const fs::path kept = scratch / "cache+recordings";
  const auto all_kept = [&] { return KeptRecordings(kept).recall().lectures.size() == ids.size(); };
  for (const bool outage : {false, true}) {
    store->absent = outage;
    ASSERT_TRUE(eventually([&] { return library->trouble().has_value() == outage; }));
    for (const LectureId id : ids) {
      ASSERT_TRUE(eventually(all_kept));
      ASSERT_TRUE(fs::remove(kept / fmt::format("{0}-{0:08x}", id)));
    }
    ASSERT_TRUE(eventually(all_kept));
  }
}

TEST_F(CachedLibraryTest, RecordingsThatCouldNotBeKeptAreOnceTheDiskWorks) {
  add(1);
  const fs::path kept = scratch / "cache+recordings";
  write_file(kept, "in the way");
  start();
  std::this_thread::sleep_for(300ms);  // Its first listings are over.
  fs::remove(kept);
  EXPECT_TRUE(eventually([&] { return KeptRecordings(kept).recall().listed; }));
}

}  // namespace
}  // namespace convoy::media
