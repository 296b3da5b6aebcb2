#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>

#include "protocol/positions/disk.h"
#include "support/world/world.h"

namespace convoy::testing {

// A disk in memory and in virtual time, which outlives its process.
class SimulatedDisk final : public store::Disk {
 public:
  struct Contents {
    std::map<std::string, store::Value, std::less<>> entries;
    decltype(entries) set_aside;
    std::string state;
    std::uint64_t identity = 0;
    bool awaits_format = false;
    // Each change, by the offset at which it starts, with the branch on which it starts.
    std::map<std::uint64_t, std::pair<std::uint64_t, std::string>> log;
    store::Mark head;
    // Keys that cannot be read. The first call that touches one fails, and reopening salvages.
    store::KeyRange damage;
  };

  SimulatedDisk(Host& host, Random& random) : host_(host), random_(random) {}

  // What is synced. Copy it, and assign the copy (or {}) while the node is down, for an old (or
  // empty) disk.
  Contents contents;
  // Fails every call that would write.
  bool full = false;
  // A sync takes between a quarter of this and all of it.
  Duration latency = 2ms;

  // No sync ends until it recovers or loses power. Scans go on.
  void hang() { hung_ = true; }
  void recover();
  // Keeps a random first part of the unsynced writes, and calls nobody back.
  void lose_power();
  // A call has met the damage, and the disk has yet to be reopened.
  bool awaits_salvage() const { return damage_noticed_; }

  std::string state_at_start() const override { return contents.state; }
  void reopen(Saved done) override;
  std::uint64_t identity() const override { return contents.identity; }
  bool awaits_format() const override { return contents.awaits_format; }
  void raise_format(Saved done) override {
    enqueue([this, done = std::move(done)] {
      const bool saved = works(!full);
      contents.awaits_format = contents.awaits_format && !saved;
      return [done, saved](Time now) { done(now, saved); };
    });
  }
  void merge(std::string entries, Merged done) override;
  void scan(store::KeyRange range, std::size_t max_bytes, Scanned done) override;
  // Its damage is all among the positions, where a scan finds it.
  void verify(Saved done) override {
    host_.post({}, [done = std::move(done)](Time now) { done(now, true); });
  }
  void read_changes(std::optional<store::Mark> from, std::size_t max_bytes, Changed done) override;
  void forget_changes(std::uint64_t before_offset, Saved done) override;
  void set_expiry(store::Expiry expiry) override;
  void sweep(store::Slot slot, Saved done) override;
  void set_aside(std::vector<store::KeyRange> ranges) override;
  void save_state(std::string state, std::vector<store::KeyRange> discard, Saved done) override;

 private:
  // Takes effect, and returns the call that reports it.
  using Write = std::function<std::function<void(Time)>()>;

  // Merges that wait for the same sync. As on a real disk, they are one write, sorted by key, in
  // which erasures come first, and each is told what all of them have led to.
  struct Merge {
    std::string entries;
    Merged done;
    std::optional<std::string> values;
  };
  using Group = std::vector<Merge>;

  void commit(Group& group);
  bool merge_key(std::span<store::Entry* const> items);
  void end_sync(Time now, std::size_t count);
  // Says whether a write succeeds. One that fails makes all fail until the disk is reopened.
  bool works(bool has_room = true);
  store::Mark& head();
  void sweep_now(store::Slot slot);
  // With the erasures that the contents hold.
  store::Forgetting& forgetting();
  void enqueue(Write write);
  void schedule_sync();
  Duration draw_latency() { return random_between(random_, latency / 4, latency); }

  Host& host_;
  Random& random_;
  std::deque<Write> unsynced_;
  std::shared_ptr<Group> open_group_;
  bool syncing_ = false;
  bool hung_ = false;
  std::size_t stuck_ = 0;  // The writes of the sync that hangs.
  store::Expiry expiry_;
  std::optional<store::Forgetting> forgetting_;
  std::uint64_t branch_ = 0;  // Drawn when it is first needed after a start or a salvage.
  bool failing_ = false;
  bool damage_noticed_ = false;
};

}  // namespace convoy::testing
