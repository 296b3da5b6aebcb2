#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "protocol/positions/forgetting.h"

namespace convoy::store {

// A point in the history of one disk. A disk that is put back to an earlier state goes on under a
// new random branch, so a mark never stands for two contents.
struct Mark {
  std::uint64_t offset = 0;  // Rises with each change.
  std::uint64_t branch = 0;  // Never 0 on a disk.
  bool operator==(const Mark&) const = default;
};

// What a disk changed after some mark.
struct Changes {
  // The mark is not of this disk's history, or the changes are forgotten. `reached` is then `head`.
  bool gap = false;
  std::string entries;  // Up to `reached`, oldest first.
  Mark reached;
  Mark head;
};

// One replica's storage. No call blocks. Each callback comes once, later, on the caller's thread,
// and reports only what is synced. A call that fails may still have taken effect.
//
// Merges and saves take effect, and call back, in the order of the calls. A scan sees at least
// what had called back before it was asked for.
//
// Once a write has failed, or any call has met damage, every write fails until it is reopened.
class Disk {
 public:
  using Merged = std::function<void(Time, const std::optional<std::string>& values)>;
  using Scanned = std::function<void(Time, const std::optional<Page>&)>;
  using Changed = std::function<void(Time, const std::optional<Changes>&)>;
  using Saved = std::function<void(Time, bool saved)>;

  virtual ~Disk() = default;
  // What it held from save_state when it was last opened. Empty on a new disk.
  virtual std::string state_at_start() const = 0;
  // Starts again from whatever the files hold now, which may be less than was synced or nothing,
  // and salvages them if they are damaged. It takes its turn among the writes.
  virtual void reopen(Saved done) = 0;
  // Changes with each salvage. What was known of the contents before that no longer holds.
  virtual std::uint64_t identity() const = 0;
  // An earlier release wrote it, and can still open it. Merges and sweeps fail until it is raised.
  virtual bool awaits_format() const = 0;
  // In one atomic write, which also forgets all changes.
  virtual void raise_format(Saved done) = 0;
  // Gives each key its value `merged` with its entry's, and reports what each then holds. So an
  // absent value reads. Values pass through Forgetting, and an erasure deletes what it covers in
  // the same atomic step.
  virtual void merge(std::string entries, Merged done) = 0;
  // The same, but it may wait a moment for others to share its sync.
  virtual void merge_at_leisure(std::string entries, Merged done) {
    merge(std::move(entries), std::move(done));
  }
  // Stops at the first entry that takes the page to `max_bytes`.
  virtual void scan(KeyRange range, std::size_t max_bytes, Scanned done) = 0;
  // Checks every block of its files, also those that hold no position.
  virtual void verify(Saved done) = 0;
  // Like a scan, of what merges have changed. It stops after the commit that reaches `max_bytes`.
  // With no mark it starts at the oldest change that is not forgotten.
  virtual void read_changes(std::optional<Mark> after, std::size_t max_bytes, Changed done) = 0;
  // Also forgets later ones, if they take too much room.
  virtual void forget_changes(std::uint64_t before_offset, Saved done) = 0;
  // For the merges and sweeps that follow.
  virtual void set_expiry(Expiry expiry) = 0;
  // Stores in place of each value of the slot what Forgetting keeps of it. It logs nothing.
  virtual void sweep(Slot slot, Saved done) = 0;
  // If any of these ranges has an entry, copies all entries to a backup file that nothing deletes.
  // It is a write, so the next save discards nothing if it fails.
  virtual void set_aside(std::vector<KeyRange> ranges) = 0;
  // Deletes the entries in `discard`, whole slots with their erasures, in the same atomic step.
  virtual void save_state(std::string state, std::vector<KeyRange> discard, Saved done) = 0;
};

}  // namespace convoy::store
