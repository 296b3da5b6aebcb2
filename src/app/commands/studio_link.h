#pragma once

#include <stop_token>

#include "base/config/config.h"
#include "protocol/viewings/viewings.pb.h"

namespace convoy {

// Puts questions about viewings to the config's studios, at their admin ports.
class StudioLink {
 public:
  explicit StudioLink(const Config& config);

  bool has_studio() const { return !studios_.empty(); }
  // Asks each in turn, for so long, and blocks. Throws std::runtime_error if none can answer.
  viewings::Answer ask(const viewings::Question& question, Duration patience,
                       const std::stop_token& stop = {});

 private:
  std::vector<Address> studios_;  // The last one to answer comes first.
  std::string cluster_secret_;
  bool encrypt_;
};

}  // namespace convoy
