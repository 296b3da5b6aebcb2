#include "adapters/rocksdb/purger.h"

#include <spdlog/spdlog.h>

#include "adapters/rocksdb/database.h"

namespace convoy::store {

rocksdb::Status Purger::load(rocksdb::DB& database, std::uint64_t log_offset) {
  std::string value;
  const rocksdb::Status status = database.Get({}, kPurgeKey, &value);
  noted_on_disk_ = status.ok();
  due_.reset();
  if (noted_on_disk_) add({0, kSlots - 1, log_offset});
  return status.IsNotFound() ? rocksdb::Status::OK() : status;
}

void Purger::note(rocksdb::WriteBatch& batch, Slot first, Slot last, std::uint64_t log_offset) {
  if (!std::exchange(noted_on_disk_, true)) batch.Put(kPurgeKey, "");
  add({first, last, log_offset});
}

void Purger::add(Due more) {
  const Due before = due_.value_or(more);
  due_ = {std::min(before.first, more.first), std::max(before.last, more.last),
          std::max(before.log_offset, more.log_offset)};
}

void Purger::advance(rocksdb::DB& database, rocksdb::WriteBatch& batch,
                     std::uint64_t log_forgotten_before) {
  using namespace std::chrono_literals;
  if (running_.valid() && running_.wait_for(0s) != std::future_status::ready) return;
  stop();
  if (!due_ && std::exchange(noted_on_disk_, false)) batch.Delete(kPurgeKey);
  if (!due_ || due_->log_offset > log_forgotten_before) return;
  begun_ = std::exchange(due_, std::nullopt);
  cancelled_ = false;
  running_ = std::async(std::launch::async, [this, &database, slots = *begun_] {
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    options.canceled = &cancelled_;
    for (const KeyRange& range :
         {KeyRange{slot_boundary(slots.first), slot_boundary(slots.last + 1)},
          KeyRange{slot_boundary(kSlots), "\xff\xff"}}) {
      const rocksdb::Slice from(range.from);
      const rocksdb::Slice to(range.to);
      if (!database.CompactRange(options, &from, &to).ok()) return false;
    }
    spdlog::info("store: erased positions are gone from this replica's files");
    return true;
  });
}

void Purger::stop() {
  cancelled_ = true;
  if (!running_.valid() || running_.get() || !begun_) return;
  add(*begun_);
}

}  // namespace convoy::store
