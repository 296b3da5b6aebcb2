#include "adapters/media/disk_library.h"

#include <fmt/format.h>

#include "adapters/media/bucket.h"
#include "adapters/media/cached_source.h"
#include "adapters/media/kept_recordings.h"
#include "adapters/media/threads.h"

namespace convoy::media {
namespace {

using Clock = std::chrono::steady_clock;

class NoFrames : public FrameReader {
 public:
  std::optional<Slice> next() override { return std::nullopt; }
  bool failing() const override { return true; }
};

}  // namespace

std::shared_ptr<const Storage> open_storage(const Config::Library& settings, User user,
                                            std::shared_ptr<ClusterKnowledge> heeded) {
  if (settings.folder.empty()) return nullptr;
  std::shared_ptr<Storage> storage;
  if (settings.bucket.empty()) {
    storage = std::make_shared<MediaFolder>(settings.folder);
  } else {
    storage = std::make_shared<Bucket>(
        s3::Settings{settings.bucket, settings.bucket_region, settings.bucket_key}, settings.folder,
        user);
  }
  storage->heed(std::move(heeded));
  return storage;
}

class DiskLibrary::State {
 public:
  State(std::shared_ptr<const Storage> kept_in, Duration rescan, const CacheSettings& settings)
      : storage(std::move(kept_in)), rescan_(rescan) {
    if (!storage) {
      catalogue = std::make_shared<const Catalogue>(Catalogue{.listed = true});
      return;
    }
    scanner_.emplace(*storage, settings.folder.empty());
    if (!storage->remote()) {
      source = &disk_.emplace(*storage, failures);
      keep_scanning();
      return;
    }
    if (!settings.folder.empty()) {
      source = &cached.emplace(*storage, cache.emplace(settings.folder, settings.bytes), failures);
      kept_.emplace(settings.folder.string() + "+recordings");
    }
    catalogue = std::make_shared<const Catalogue>(
        Catalogue{.trouble = "reading the lectures in " + storage->name()});
    scanning_.run({}, [this] { keep_scanning(); });
  }

  // The scan comes first, so that a sound storage never has the lecture refused in between.
  void learn(const Editions& editions, std::uint64_t receipt) {
    if (!storage) {
      learned = receipt;
      return;
    }
    const std::scoped_lock lock(mutex_);
    // Harmless changes come in bulk, and can wait for the next scan.
    const auto closes = [](const auto& entry) {
      return entry.second.closed == entry.second.number;
    };
    if ((awaiting || editions.generation != 0 || std::ranges::any_of(editions.lectures, closes)) &&
        !std::exchange(scan_asked_for_, true)) {
      scanning_.run({}, [this] { scan(); });
    }
    lessons_.emplace_back(editions, receipt);
  }

  std::shared_ptr<const Catalogue> visible() const {
    static const auto kWaiting = std::make_shared<const Catalogue>(
        Catalogue{.trouble = "waiting to hear which lectures were closed"});
    if (!awaiting) return catalogue;
    const auto latest = catalogue.load();
    return latest->listed ? kWaiting : latest;
  }

  std::optional<std::string> trouble() const {
    if (Clock::now() > scan_due_.load() && !storage->remote()) {
      return "cannot read the lectures in " + storage->name() + ": it does not answer";
    }
    return visible()->trouble;
  }

  const std::shared_ptr<const Storage> storage;
  std::atomic<std::shared_ptr<const Catalogue>> catalogue;
  std::atomic<bool> awaiting = false;
  std::atomic<std::uint64_t> learned = 0;
  Failures failures;
  std::optional<ChunkCache> cache;
  std::optional<CachedSource> cached;
  BlockSource* source = nullptr;

 private:
  void keep_scanning() {
    scan();
    scanning_.run(rescan_, [this] { keep_scanning(); });
  }

  void scan() {
    std::unique_lock lock(mutex_);
    const auto lessons = std::exchange(lessons_, {});
    scan_asked_for_ = false;
    lock.unlock();
    for (const auto& [editions, receipt] : lessons) scanner_->learn(editions);
    // Longer than it takes to give up on a description that hangs.
    scan_due_ = Clock::now() + 5 * kHungAfter;
    const auto latest = scanner_->scan();
    scan_due_ = Clock::time_point::max();
    if (latest != std::exchange(scanned_, latest) || (kept_ && kept_->lost())) adopt(latest);
    if (lessons.empty()) return;
    awaiting = false;
    learned = lessons.back().second;
  }

  void adopt(const std::shared_ptr<const Catalogue>& latest) {
    catalogue = kept_ ? std::make_shared<const Catalogue>(with_kept_recordings(*latest)) : latest;
    if (kept_ && latest->listed) kept_->keep(*catalogue.load());
  }

  // A stream server decides nothing by a description, and refuses a recording that is not the one
  // asked for. So it may go by an old one, unless the recording is known to be withdrawn.
  Catalogue with_kept_recordings(Catalogue latest) const {
    const auto withdrawn = [editions = latest.editions](const Lecture& lecture) {
      const auto newest = editions->lectures.find(lecture.id);
      return newest != editions->lectures.end() &&
             (newest->second.removed || newest->second.rules_out(lecture.cut()));
    };
    if (!latest.listed) {
      Catalogue recalled = kept_->recall();
      std::erase_if(recalled.lectures, [&](const auto& entry) { return withdrawn(*entry.second); });
      recalled.trouble = latest.trouble;
      recalled.editions = latest.editions;
      return recalled;
    }
    if (latest.unreadable.empty()) return latest;
    const auto before = catalogue.load();
    const Catalogue known = before->listed ? *before : kept_->recall();
    for (const LectureId id : latest.unreadable) {
      auto lecture = known.find(id);
      if (lecture && !withdrawn(*lecture)) latest.lectures[id] = std::move(lecture);
    }
    return latest;
  }

  const Duration rescan_;
  std::mutex mutex_;
  std::vector<std::pair<Editions, std::uint64_t>> lessons_;  // With their receipts.
  bool scan_asked_for_ = false;
  std::atomic<Clock::time_point> scan_due_ = Clock::time_point::max();
  std::shared_ptr<const Catalogue> scanned_;
  std::optional<KeptRecordings> kept_;
  std::optional<DiskSource> disk_;
  std::optional<CatalogueScanner> scanner_;
  Threads scanning_{1};
};

DiskLibrary::DiskLibrary(std::shared_ptr<const Storage> storage, SyntheticLibrary synthetic,
                         Duration rescan, const CacheSettings& cache)
    : synthetic_(std::move(synthetic)),
      state_(std::make_unique<State>(std::move(storage), rescan, cache)) {}

DiskLibrary::DiskLibrary(const Config::Library& settings, const std::string& cache_name)
    : DiskLibrary(open_storage(settings), SyntheticLibrary(settings.frame_bytes),
                  settings.bucket.empty() ? kFolderRescan : kBucketRescan,
                  {cache_name.empty() ? "" : settings.folder / "caches" / cache_name,
                   std::uint64_t{settings.cache_mib} << 20}) {}

DiskLibrary::DiskLibrary(const std::filesystem::path& folder, SyntheticLibrary synthetic,
                         Duration rescan)
    : DiskLibrary(open_storage({.folder = folder}), std::move(synthetic), rescan, {}) {}

DiskLibrary::~DiskLibrary() = default;

std::optional<LectureInfo> DiskLibrary::find(LectureId lecture, Rendition rendition) const {
  if (lecture < kFirstIngestedLecture) return synthetic_.find(lecture, rendition);
  const auto found = catalogue()->find(lecture);
  if (!found || rendition >= found->recording.renditions.size()) return std::nullopt;
  LectureInfo info = found->info(rendition);
  info.fetched = state_->storage->remote();
  return info;
}

std::unique_ptr<FrameReader> DiskLibrary::open(LectureId lecture, Frame first,
                                               Rendition rendition) {
  if (lecture < kFirstIngestedLecture) return synthetic_.open(lecture, first, rendition);
  auto found = catalogue()->find(lecture);
  // It may have been removed or replaced since the caller found it.
  if (!found || rendition >= found->recording.renditions.size() || state_->source == nullptr) {
    return std::make_unique<NoFrames>();
  }
  // A cache or an open file would go on giving the frames of a lecture that is removed or replaced.
  const auto current = [&catalogue = state_->catalogue, lecture, cut = found->cut()] {
    const auto latest = catalogue.load()->find(lecture);
    return latest && latest->cut() == cut;
  };
  return read_ahead(*state_->source, {std::move(found), rendition, first}, current);
}

void DiskLibrary::await_cluster() { state_->awaiting = state_->storage != nullptr; }

void DiskLibrary::learn(const Editions& editions, std::uint64_t receipt) {
  state_->learn(editions, receipt);
}

std::uint64_t DiskLibrary::learned() const { return state_->learned; }

std::shared_ptr<const Editions> DiskLibrary::editions() const {
  return state_->catalogue.load()->editions;
}

std::shared_ptr<const Catalogue> DiskLibrary::catalogue() const { return state_->visible(); }

const Storage& DiskLibrary::storage() const { return *state_->storage; }

// A store that goes away does so for every node, and they can still serve what is cached.
std::optional<std::string> DiskLibrary::obstacle() const {
  const auto trouble = state_->trouble();
  return trouble && catalogue()->listed && storage().remote() ? std::nullopt : trouble;
}

std::optional<std::string> DiskLibrary::trouble() const {
  if (auto trouble = state_->trouble()) return trouble;
  if (auto outage = state_->failures.outage()) return outage;
  const auto latest = catalogue();
  // A folder that was begun is listed even while it has no lecture.
  if (!latest->listed && latest->editions->library != 0 && !storage().remote())
    return storage().name() + " is empty, and may not be mounted";
  if (auto complaint = latest->complaint()) return complaint;
  return state_->cache ? state_->cache->trouble() : std::nullopt;
}

DiskLibrary::Counts DiskLibrary::counts() const {
  return {.reachable = !state_->trouble() && !state_->failures.outage(),
          .cached_bytes = state_->cache ? state_->cache->bytes() : 0,
          .fetched_bytes = state_->cached ? state_->cached->fetched_bytes() : 0};
}

std::uint64_t DiskLibrary::failed_reads() const { return state_->failures.count(); }

}  // namespace convoy::media
