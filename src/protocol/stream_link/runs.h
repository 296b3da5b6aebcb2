#pragma once

#include <span>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/types.h"
#include "protocol/stream_link/stream_link.pb.h"

// A Delivery's runs are written and read here, in Protocol Buffers' encoding, because the generated
// code would copy each frame into a string and out again. They come before its other fields.

namespace convoy::stream_link {

struct RunOfSlices {
  StreamId stream = 0;
  Frame first = 0;
  std::span<Slice> payloads;
};

// After the last run, append the rest of the Delivery.
void append_run(Parcel& delivery, const RunOfSlices& run);

// Keeps its memory from one delivery to the next.
class DeliveryReader {
 public:
  // False if it is malformed.
  bool read(const Slice& message);

  // Their payloads are slices of the message, and may be moved away.
  std::span<const RunOfSlices> runs() const { return runs_; }
  const Delivery& rest() const { return rest_; }

 private:
  bool read_run(const Slice& message, std::string_view encoded);

  std::vector<RunOfSlices> runs_;
  std::vector<Slice> payloads_;
  Delivery rest_;
};

}  // namespace convoy::stream_link
