#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/core/library.h"
#include "base/core/network.h"
#include "protocol/stream_link/stream_link.pb.h"

namespace convoy {

// What a stream server has decided to send one edge at one time. Packing it is all the work that
// touches video. The link's own thread does that, so each frame is read, checked, encrypted and
// written while one core's cache holds it.
class Shipment {
 public:
  using Send = std::function<void(Bytes)>;

  struct Item {
    bool behind() const { return next < std::min(needed, end); }

    StreamId stream = 0;
    std::uint64_t opening = 0;            // Its number at the server.
    std::unique_ptr<FrameReader> reader;  // Lent by its stream.
    Frame first = 0;
    Frame next = 0;    // Packing moves it on, as far as the reader has frames.
    Frame needed = 0;  // Those before it are due.
    Frame urgent = 0;  // Those from here on follow all the items' earlier ones.
    Frame end = 0;
    bool overdue = false;  // The edge is told that it starves, if it is still behind.
    double rate = 0;
    double* lecture_seconds = nullptr;
  };

  void pack(const Send& send);
  // Until then, nobody else may touch what was handed to pack.
  bool packed() const { return packed_; }
  // Waits for a packing that has begun, and drops the readers.
  void cancel();

  LinkId link = 0;
  Time decided;
  std::vector<Item> items;
  stream_link::Delivery delivery;  // All but the runs.
  double expected_bytes = 0;       // By its streams' rates. Packing leaves it alone.
  std::uint64_t payload_bytes = 0;
  std::uint64_t message_bytes = 0;

 private:
  void read(Item& item, Frame end);
  void deliver(const Send& send);

  std::mutex packing_;
  std::atomic<bool> packed_ = false;
  Parcel runs_;
  std::vector<Slice> payloads_;
};

}  // namespace convoy
