#pragma once

#include <memory>

#include "edge/viewing_id.h"
#include "routing/edge_directory.h"
#include "store/position_store.h"
#include "wire/viewer_messages.h"

namespace convoy {

// One student's sitting with one lecture: claims the saved position, then keeps it current.
// Shared ownership lets the last save finish after the connection has closed.
class Viewing : public std::enable_shared_from_this<Viewing> {
 public:
  using Answer = std::function<void(Time now, const wire::EdgeMessage& answer)>;

  // `epoch` is 0 until the viewing has claimed the position. `began` is known only if the viewing
  // began on this connection.
  Viewing(PositionStore& store, const EdgeDirectory& directory, ViewingIds& ids, PositionKey key,
          std::uint64_t id, std::uint64_t epoch, std::optional<Time> began, Answer answer);

  std::uint64_t id() const { return id_; }

  // One save is in flight at a time, and only the newest waits behind it.
  void save(Time now, const wire::Save& save);

 private:
  void start(Time now);
  void claim(Time now, const wire::Save& save);
  bool may_be_newer(Time now, std::uint64_t other) const;
  void write(Time now, const wire::Save& save);
  void finish(Time now, const wire::EdgeMessage& answer);
  void give_way(Time now, const wire::Save& save);

  PositionStore& store_;
  const EdgeDirectory& directory_;
  ViewingIds& ids_;
  PositionKey key_;
  std::uint64_t id_;
  std::uint64_t epoch_;
  bool claimed_;
  std::optional<Time> began_;
  Answer answer_;
  std::optional<wire::Save> waiting_;
  bool in_flight_ = false;
  bool superseded_ = false;
};

}  // namespace convoy
