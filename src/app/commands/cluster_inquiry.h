#pragma once

#include <mutex>

#include "adapters/media/storage.h"
#include "base/config/config.h"
#include "base/core/time.h"

namespace convoy {

// What the elected director knows of the library, or else some edges and stream servers. Nothing if
// none answers.
std::optional<Editions> ask_for_editions(const Config& config);

// The same, for a storage to heed. Settings that name no director have no cluster.
class ClusterInquiry final : public media::ClusterKnowledge {
 public:
  // What it does until some node has answered.
  enum class Unheard : std::uint8_t {
    kRefuse,
    kGoByDisks,  // Of the nodes on this machine. It refuses if there is none.
    kGoOn,       // By any such disks, and the operator's word that the library was not restored.
  };

  ClusterInquiry(Config config, Unheard unheard) : config_(std::move(config)), unheard_(unheard) {}

  Editions ask() override;
  std::optional<Editions> ask_all() override;
  LibraryId library() override { return library_; }
  bool tell(const Editions& news) override;

 private:
  void learn(Editions known);

  const Config config_;
  const Unheard unheard_;
  std::atomic<LibraryId> library_ = 0;
  std::mutex mutex_;
  std::optional<Editions> heard_;
  bool answered_ = false;  // By any node, the last time.
  Time rest_until_{};
  Time tells_in_haste_until_{};
};

}  // namespace convoy
