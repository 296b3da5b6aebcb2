#include "support/store/simulated_disk.h"

namespace convoy::testing {

using store::Entry;
using store::KeyRange;

void SimulatedDisk::lose_power() {
  unsynced_.resize(random_below(random_, unsynced_.size() + 1));
  for (const Write& write : std::exchange(unsynced_, {})) write();
  syncing_ = false;
  failing_ = damage_noticed_ = false;
  branch_ = 0;
  expiry_ = {};
  forgetting_.reset();
}

store::Forgetting& SimulatedDisk::forgetting() {
  if (!forgetting_) {
    forgetting_.emplace();
    for (const auto& [key, value] : contents.entries) {
      if (store::is_erasure(key)) forgetting_->note_erasure(key, value);
    }
  }
  forgetting_->set_expiry(expiry_);
  return *forgetting_;
}

void SimulatedDisk::sweep_now(store::Slot slot) {
  auto& entries = contents.entries;
  const auto end = entries.lower_bound(store::slot_boundary(slot + 1));
  for (auto next = entries.lower_bound(store::slot_boundary(slot)); next != end;) {
    next->second = forgetting().kept(next->first, next->second);
    next = next->second == store::kAbsent ? entries.erase(next) : std::next(next);
  }
}

void SimulatedDisk::set_expiry(store::Expiry expiry) {
  enqueue([this, expiry] {
    expiry_ = expiry;
    return [](Time) {};
  });
}

void SimulatedDisk::sweep(store::Slot slot, Saved done) {
  enqueue([this, slot, done = std::move(done)] {
    const bool saved = works();
    if (saved && !full) sweep_now(slot);
    return [done, saved](Time now) { done(now, saved); };
  });
}

store::Mark& SimulatedDisk::head() {
  if (branch_ == 0) branch_ = 1 + random_below(random_, ~0ULL);
  if (contents.head.branch == 0) contents.head.branch = branch_;
  return contents.head;
}

bool SimulatedDisk::works(bool has_room) {
  failing_ = failing_ || damage_noticed_ || !has_room;
  return !failing_;
}

void SimulatedDisk::reopen(Saved done) {
  enqueue([this, done = std::move(done)] {
    failing_ = full;
    forgetting_.reset();
    branch_ = 0;
    if (!full && std::exchange(damage_noticed_, false)) {
      const KeyRange lost = std::exchange(contents.damage, {});
      auto& entries = contents.entries;
      entries.erase(entries.lower_bound(lost.from), entries.lower_bound(lost.to));
      contents.log.clear();
      contents.head = {};
      contents.identity = random_below(random_, ~0ULL);
    }
    return [done, opened = !full](Time now) { done(now, opened); };
  });
}

void SimulatedDisk::merge(std::string entries, Merged done) {
  enqueue([this, entries = std::move(entries), done = std::move(done)] {
    std::optional<std::string> values;
    if (works()) values.emplace();
    for (const Entry& entry : store::unpack_trusted(values ? entries : std::string_view())) {
      if (contents.damage.from <= entry.key && entry.key < contents.damage.to) {
        damage_noticed_ = true;
        values.reset();
        break;
      }
      const auto found = contents.entries.find(entry.key);
      const store::Value held = found == contents.entries.end()
                                    ? store::kAbsent
                                    : forgetting().kept(entry.key, found->second);
      const store::Value sent = forgetting().accepted(entry.key, held, entry.value);
      const store::Value newest = store::merged(held, forgetting().kept(entry.key, sent));
      if (newest != held && !works(!full)) {
        values.reset();
        break;
      }
      if (newest != held) {
        contents.entries[std::string(entry.key)] = newest;
        auto& [branch, change] = contents.log[head().offset];
        branch = head().branch;
        store::append_entry(change, entry.key, newest);
        head() = {head().offset + 1, branch_};
        if (store::is_erasure(entry.key) && forgetting().note_erasure(entry.key, newest)) {
          sweep_now(store::slot_of(entry.key));
        }
      }
      *values += store::bytes_of(forgetting().shown(entry.key, newest));
    }
    return [done, values](Time now) { done(now, values); };
  });
}

void SimulatedDisk::set_aside(std::vector<KeyRange> ranges) {
  enqueue([this, ranges = std::move(ranges)] {
    const auto& entries = contents.entries;
    const auto has_entries = [&](const KeyRange& range) {
      return entries.lower_bound(range.from) != entries.lower_bound(range.to);
    };
    if (std::ranges::any_of(ranges, has_entries) && works(!full))
      contents.set_aside.insert(entries.begin(), entries.end());
    return [](Time) {};
  });
}

void SimulatedDisk::save_state(std::string state, std::vector<KeyRange> discard, Saved done) {
  enqueue([this, state = std::move(state), discard = std::move(discard), done = std::move(done)] {
    const bool saved = works(!full);
    if (saved) {
      contents.state = state;
      auto& entries = contents.entries;
      for (const KeyRange& range : discard) {
        entries.erase(entries.lower_bound(range.from), entries.lower_bound(range.to));
        forgetting().drop_erasures(range);
      }
    }
    return [done, saved](Time now) { done(now, saved); };
  });
}

// Reads at once, when it sees the least that a disk may show.
void SimulatedDisk::scan(KeyRange range, std::size_t max_bytes, Scanned done) {
  store::Page page;
  auto next = contents.entries.lower_bound(range.from);
  const auto end = contents.entries.lower_bound(range.to);
  for (; next != end && page.entries.size() < max_bytes; ++next) {
    store::append_entry(page.entries, next->first, next->second);
  }
  page.end = next == end ? range.to : next->first;
  const bool readable =
      std::max(range.from, contents.damage.from) >= std::min(page.end, contents.damage.to);
  if (!readable) damage_noticed_ = true;
  host_.post(draw_latency() / 4, [=, page = std::move(page), done = std::move(done)](Time now) {
    done(now, readable ? std::optional(page) : std::nullopt);
  });
}

void SimulatedDisk::read_changes(std::optional<store::Mark> from, std::size_t max_bytes,
                                 Changed done) {
  const auto oldest = contents.log.begin();
  const auto end = contents.log.end();
  const store::Mark after =
      from.value_or(oldest == end ? head() : store::Mark{oldest->first, oldest->second.first});
  store::Changes changes{.reached = after, .head = head()};
  auto next = contents.log.find(after.offset);
  if (after != changes.head && (next == end || next->second.first != after.branch)) {
    changes = {.gap = true, .reached = head(), .head = head()};
  }
  while (changes.reached != changes.head && changes.entries.size() < max_bytes) {
    changes.entries += next->second.second;
    changes.reached = ++next == end ? head() : store::Mark{next->first, next->second.first};
  }
  host_.post(draw_latency() / 4, [changes = std::move(changes), done = std::move(done)](Time now) {
    done(now, changes);
  });
}

void SimulatedDisk::forget_changes(std::uint64_t before_offset, Saved done) {
  enqueue([this, before_offset, done = std::move(done)] {
    const bool saved = works();
    if (saved) contents.log.erase(contents.log.begin(), contents.log.lower_bound(before_offset));
    return [done, saved](Time now) { done(now, saved); };
  });
}

void SimulatedDisk::enqueue(Write write) {
  unsynced_.push_back(std::move(write));
  if (!syncing_) schedule_sync();
}

void SimulatedDisk::schedule_sync() {
  syncing_ = true;
  host_.post(draw_latency(), [this, count = unsynced_.size()](Time now) {
    std::vector<std::function<void(Time)>> reports;
    for (; reports.size() < count; unsynced_.pop_front()) reports.push_back(unsynced_.front()());
    for (const auto& report : reports) report(now);
    syncing_ = false;
    if (!unsynced_.empty()) schedule_sync();
  });
}

}  // namespace convoy::testing
