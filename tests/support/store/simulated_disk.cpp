#include "support/store/simulated_disk.h"

#include <algorithm>

namespace convoy::testing {

using store::Entry;
using store::KeyRange;

void SimulatedDisk::lose_power() {
  unsynced_.resize(random_below(random_, unsynced_.size() + 1));
  for (const Write& write : std::exchange(unsynced_, {})) write();
  open_group_.reset();
  syncing_ = hung_ = false;
  stuck_ = 0;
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
  if (open_group_) return open_group_->push_back({std::move(entries), std::move(done)});
  const auto group = std::make_shared<Group>(1, Merge{std::move(entries), std::move(done)});
  const bool waits = syncing_;
  enqueue([this, group] {
    commit(*group);
    return [group](Time now) {
      for (const Merge& merge : *group) merge.done(now, merge.values);
    };
  });
  if (waits) open_group_ = group;
}

void SimulatedDisk::commit(Group& group) {
  if (!works()) return;
  std::vector<std::vector<Entry>> entries;
  std::vector<Entry*> items;
  for (const Merge& merge : group) {
    for (Entry& entry : entries.emplace_back(store::unpack_trusted(merge.entries)))
      items.push_back(&entry);
  }
  std::ranges::sort(items, {}, [](const Entry* item) {
    return std::pair(!store::is_erasure(item->key), item->key);
  });
  for (auto first = items.begin(); first != items.end();) {
    const auto end = std::find_if(first, items.end(),
                                  [&](const Entry* item) { return item->key != (*first)->key; });
    if (!merge_key({std::exchange(first, end), end})) return;
  }
  for (std::size_t index = 0; index < group.size(); ++index) {
    std::string& values = group[index].values.emplace();
    for (const Entry& answer : entries[index]) values += store::bytes_of(answer.value);
  }
}

// Each item's value gives way to its answer.
bool SimulatedDisk::merge_key(std::span<Entry* const> items) {
  const std::string_view key = items.front()->key;
  if (contents.damage.from <= key && key < contents.damage.to) {
    damage_noticed_ = true;
    return false;
  }
  const auto found = contents.entries.find(key);
  const store::Value held =
      found == contents.entries.end() ? store::kAbsent : forgetting().kept(key, found->second);
  store::Value newest = held;
  for (const Entry* item : items)
    newest = store::merged(newest, forgetting().kept(key, item->value));
  if (newest != held) {
    if (!works(!full)) return false;
    contents.entries[std::string(key)] = newest;
    auto& [branch, change] = contents.log[head().offset];
    branch = head().branch;
    store::append_entry(change, key, newest);
    head() = {head().offset + 1, branch_};
    if (store::is_erasure(key) && forgetting().note_erasure(key, newest))
      sweep_now(store::slot_of(key));
  }
  for (Entry* item : items) item->value = forgetting().shown(key, newest);
  return true;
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
  open_group_.reset();
  unsynced_.push_back(std::move(write));
  if (!syncing_) schedule_sync();
}

void SimulatedDisk::schedule_sync() {
  syncing_ = true;
  open_group_.reset();
  host_.post(draw_latency(), [this, count = unsynced_.size()](Time now) { end_sync(now, count); });
}

void SimulatedDisk::end_sync(Time now, std::size_t count) {
  if (hung_) {
    stuck_ = count;
    return;
  }
  std::vector<std::function<void(Time)>> reports;
  for (; reports.size() < count; unsynced_.pop_front()) reports.push_back(unsynced_.front()());
  for (const auto& report : reports) report(now);
  syncing_ = false;
  if (!unsynced_.empty()) schedule_sync();
}

void SimulatedDisk::recover() {
  hung_ = false;
  if (const std::size_t count = std::exchange(stuck_, 0))
    host_.post({}, [this, count](Time now) { end_sync(now, count); });
}

}  // namespace convoy::testing
