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
  // Until some node has answered. Commands also fill the library of a cluster that does not run,
  // and then go by what its nodes have left on this machine.
  enum class Unheard : std::uint8_t { kRefuse, kGoOn };

  ClusterInquiry(Config config, Unheard unheard) : config_(std::move(config)), unheard_(unheard) {}

  Editions ask() override;
  LibraryId library() override { return library_; }

 private:
  const Config config_;
  const Unheard unheard_;
  std::atomic<LibraryId> library_ = 0;
  std::mutex mutex_;
  std::optional<Editions> heard_;
  Time rest_until_{};
};

}  // namespace convoy
