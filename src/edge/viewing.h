#pragma once

#include <memory>

#include "routing/edge_directory.h"
#include "store/position_store.h"
#include "wire/viewer_messages.h"

namespace convoy {

// One student's sitting with one lecture: claims the saved position, then keeps it current.
// Shared ownership lets the last save finish after the connection has closed.
class Viewing : public std::enable_shared_from_this<Viewing> {
 public:
  using Answer = std::function<void(Time now, const wire::EdgeMessage& answer)>;

  // Ids of later viewings are larger, as far as the cluster's clock can tell. Whatever that does,
  // the id is above `previous`, the same player's last one. `serial` counts this edge's viewings
  // from a random start, and tells apart those that begin in one millisecond.
  static std::uint64_t new_id(Duration cluster_clock, std::uint64_t previous, std::uint32_t serial);

  // `epoch` is 0 until the viewing has claimed the position.
  Viewing(PositionStore& store, const EdgeDirectory& directory, PositionKey key, std::uint64_t id,
          std::uint64_t epoch, Answer answer);

  std::uint64_t id() const { return id_; }

  // One save is in flight at a time, and only the newest waits behind it.
  void save(Time now, const wire::Save& save);

 private:
  void start(Time now);
  void claim(Time now, const wire::Save& save);
  void write(Time now, const wire::Save& save);
  void finish(Time now, const wire::EdgeMessage& answer);
  void give_way(Time now, const wire::Save& save);

  PositionStore& store_;
  const EdgeDirectory& directory_;
  PositionKey key_;
  std::uint64_t id_;
  std::uint64_t epoch_;
  Answer answer_;
  std::optional<wire::Save> waiting_;
  bool in_flight_ = false;
  bool superseded_ = false;
};

}  // namespace convoy
