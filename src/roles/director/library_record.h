#pragma once

#include <optional>
#include <string>

#include "base/core/etcd.h"
#include "roles/director/edition_relay.h"

namespace convoy {

// Keeps in etcd how far the library had got: its highest id, and its latest closings, removals and
// cancelled uploads. After a restore, the first nodes to start may be those that missed them. The
// others still tell them, so a lost or old copy only takes this witness away.
class LibraryRecord {
 public:
  static constexpr const char* kKey = "/convoy/v1/library";
  static constexpr std::size_t kKept = 500;  // Of each kind.

  explicit LibraryRecord(Etcd& etcd) : etcd_(etcd) {}

  // A new term has begun, with a new relay.
  void reset();
  // Gives the relay what etcd holds, and etcd what the relay has heard since.
  void poll(Time now, EditionRelay& relay);

 private:
  Etcd& etcd_;
  std::optional<std::string> stored_;         // What etcd holds, if known.
  std::optional<std::uint64_t> compared_at_;  // The relay's receipt, when that last had all.
  Time next_call_{};
  Time next_check_{};
  bool busy_ = false;
};

}  // namespace convoy
