#pragma once

#include <boost/interprocess/mapped_region.hpp>
#include <filesystem>

#include "protocol/positions/position_store.h"
#include "protocol/positions/update.h"

namespace convoy::store_load {

// What has been sent and acknowledged for each of a set of made-up positions. It is a mapped file,
// so it is up to date however this process ends. Threads may use different positions at once.
class Ledger {
 public:
  // Sequence numbers, 0 for none.
  struct Line {
    std::uint32_t sent = 0;
    std::uint32_t acknowledged = 0;
  };

  // `positions` counts only if the file is new.
  Ledger(const std::filesystem::path& file, std::uint64_t positions);

  std::uint64_t size() const { return region_.get_size() / sizeof(Line) - 1; }
  Line& operator[](std::uint64_t index) { return lines()[index + 1]; }
  // Each ledger has students of its own, with five lectures each.
  PositionKey key(std::uint64_t index) const;
  // As an edge writes it, for a viewing that plays on.
  static PlaceUpdate save(std::uint64_t index, std::uint32_t sequence, WallTime time);

 private:
  // The first holds the ledger's random name.
  Line* lines() const { return static_cast<Line*>(region_.get_address()); }

  boost::interprocess::mapped_region region_;
};

}  // namespace convoy::store_load
