#pragma once

#include <memory>

#include "roles/store/pull.h"

namespace convoy::store {

// Sends the other shards a copy of each erasure on a replica's disk, at once and then in every
// period. An earlier release made none, and a command may have been stopped before it did.
class ErasureCopier : public std::enable_shared_from_this<ErasureCopier> {
 public:
  // It is for one layout, and dropping it ends it.
  ErasureCopier(const Pull::Surroundings& surroundings, Layout layout, std::size_t shard,
                Duration period);

  // Call it while the replica serves. Returns when it next has work.
  Time advance(Time now);

 private:
  void copy(Time now, const Page& page);
  void send(Time now, const PositionKey& key, const PositionRecord& copy);
  void end_step(Time now);

  const Pull::Surroundings& surroundings_;
  Layout layout_;
  std::size_t shard_;
  Duration period_;
  KeyRange left_;
  std::size_t awaited_ = 0;
  bool missed_some_ = false;
  Time next_step_{};
};

}  // namespace convoy::store
