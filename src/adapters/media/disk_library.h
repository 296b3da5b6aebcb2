#pragma once

#include <filesystem>
#include <memory>

#include "adapters/media/catalogue.h"
#include "base/config/config.h"
#include "base/core/library.h"
#include "base/core/synthetic_library.h"
#include "base/core/time.h"

namespace convoy::media {

// The bucket or the folder that the settings name, or null if they name neither.
std::shared_ptr<const Storage> open_storage(const Config::Library& settings,
                                            User user = User::kNode,
                                            std::shared_ptr<ClusterKnowledge> heeded = nullptr);

// The ingested lectures of a storage, and the synthetic ones. Only the constructor touches a
// disk on the caller's thread. Any thread may call it; each reader belongs to one.
//
// A reader holds under three seconds of frames. At a damaged frame it stops delivering, logs
// an error and tries again every second, so it goes on once the file is restored. It also
// stops once its lecture is removed or replaced.
class DiskLibrary : public Library, public EditionFollower {
 public:
  static constexpr Duration kFolderRescan = 500ms;
  // Every node asks this often, and stores charge for each request.
  static constexpr Duration kBucketRescan = 2s;

  // A stream server's. Without a folder, a remote storage's lectures are listed but cannot be read.
  // With one, the library goes by old descriptions, so it must not decide who may watch.
  struct CacheSettings {
    std::filesystem::path folder;
    std::uint64_t bytes = 0;
  };
  struct Counts {
    bool reachable = false;
    std::uint64_t cached_bytes = 0;
    std::uint64_t fetched_bytes = 0;  // Since the start.
  };

  // Lectures that come, change and go are noticed within `rescan`, and so is a storage that does.
  DiskLibrary(std::shared_ptr<const Storage> storage, SyntheticLibrary synthetic, Duration rescan,
              const CacheSettings& cache);
  // As the settings say. Only a library with a `cache_name` can read a bucket's frames.
  explicit DiskLibrary(const Config::Library& settings, const std::string& cache_name = "");
  // Of a media folder. An empty path gives the synthetic lectures alone.
  explicit DiskLibrary(const std::filesystem::path& folder,
                       SyntheticLibrary synthetic = SyntheticLibrary(),
                       Duration rescan = kFolderRescan);
  // Readers must not outlive it.
  ~DiskLibrary() override;

  std::optional<LectureInfo> find(LectureId lecture,
                                  Rendition rendition = kStandardRendition) const override;
  bool unsure_of(LectureId lecture) const override { return catalogue()->unsure_of(lecture); }
  bool lost() const override { return obstacle().has_value(); }
  bool empty() const override { return catalogue()->lectures.empty(); }
  std::unique_ptr<FrameReader> open(LectureId lecture, Frame first,
                                    Rendition rendition = kStandardRendition) override;

  // For a node that decides who may watch: it knows no lecture until it has learnt from the
  // cluster, as the storage may give descriptions from before a closing.
  void await_cluster();
  void learn(const Editions& editions, std::uint64_t receipt) override;
  std::uint64_t learned() const override;
  std::shared_ptr<const Editions> editions() const override;

  // The ingested lectures, as last seen.
  std::shared_ptr<const Catalogue> catalogue() const;
  // Requires that the catalogue has a lecture.
  const Storage& storage() const;
  // What keeps a node with this library from being ready, or nothing.
  std::optional<std::string> obstacle() const;
  // Why the storage or the cache cannot be used, or nothing. A node with a cache stays ready
  // meanwhile.
  std::optional<std::string> trouble() const;
  // Reads that met a damaged file or a failing disk, since the start.
  std::uint64_t failed_reads() const;
  Counts counts() const;

 private:
  class State;
  SyntheticLibrary synthetic_;
  std::unique_ptr<State> state_;
};

}  // namespace convoy::media
