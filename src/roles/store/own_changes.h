#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>

#include "roles/store/pull.h"

namespace convoy::store {

// The entries in the local disk's own log. Saves reach all the replicas, so what a replica had
// not yet read of its peers' logs when it stopped is mostly here, and need not be merged. Reading a
// log in order costs far less than looking each key up.
class OwnChanges : public std::enable_shared_from_this<OwnChanges> {
 public:
  // Dropping it ends it.
  explicit OwnChanges(const Pull::Surroundings& surroundings) : surroundings_(surroundings) {}

  // Starts to read the log, if it has not. True once it has all of it.
  bool load();
  bool has(const Entry& entry) const { return names_.contains(name_of_entry(entry)); }

 private:
  static KeyName name_of_entry(const Entry& entry);
  void read(std::optional<Mark> after);
  void take(Time now, const std::optional<Changes>& changes);

  const Pull::Surroundings& surroundings_;
  boost::unordered_flat_set<KeyName> names_;
  bool started_ = false;
  bool loaded_ = false;
};

}  // namespace convoy::store
