#include "adapters/rocksdb/change_log.h"

#include "adapters/rocksdb/database.h"
#include "base/core/invariant.h"

namespace convoy::store {
namespace {

// A record's key ends in the offset at which it starts. Its value is the entries, the branch on
// which it starts and the branch on which it ends.
constexpr std::string_view kPrefix = "\xff/log/";
constexpr std::size_t kNumberBytes = sizeof(std::uint64_t);
// Reading more than this takes about as long as comparing a large shard.
constexpr std::uint64_t kMaxBytes = 1 << 30;

std::uint64_t take_number(std::string_view& bytes) {
  const std::uint64_t number = trailing_number(bytes);
  bytes.remove_suffix(std::min(kNumberBytes, bytes.size()));
  return number;
}

Mark oldest(rocksdb::DB& database, Mark head) {
  const std::string end = numbered_key(kPrefix, head.offset);
  const std::unique_ptr<rocksdb::Iterator> cursor(database.NewIterator({}));
  cursor->Seek(kPrefix);
  if (!cursor->Valid() || cursor->key().ToStringView() >= end) return head;
  std::string_view record = cursor->value().ToStringView();
  take_number(record);
  return {trailing_number(cursor->key().ToStringView()), take_number(record)};
}

}  // namespace

void ChangeLog::load(std::string_view stored_head) {
  branch_ = random_name();
  trimmed_ = 0;
  Mark head{.branch = stored_head.empty() ? branch_ : take_number(stored_head)};
  head.offset = take_number(stored_head);
  advance(head);
}

std::string ChangeLog::encode(Mark mark) {
  return numbered_key(numbered_key("", mark.offset), mark.branch);
}

Mark ChangeLog::head() const {
  const std::lock_guard lock(mutex_);
  return head_;
}

void ChangeLog::advance(Mark head) {
  const std::lock_guard lock(mutex_);
  head_ = head;
}

Mark ChangeLog::append(rocksdb::WriteBatch& batch, std::string entries) const {
  const Mark start = head();
  if (entries.empty()) return start;
  invariant(branch_ != 0 && start.offset >= trimmed_, "a log grows at its head, on a named branch");
  const Mark end{start.offset + entries.size(), branch_};
  entries += numbered_key(numbered_key("", start.branch), end.branch);
  batch.Put(numbered_key(kPrefix, start.offset), entries);
  return end;
}

void ChangeLog::trim(rocksdb::WriteBatch& batch, std::uint64_t before) {
  const std::uint64_t end = head().offset;
  before = std::clamp(before, end - std::min(end, kMaxBytes), end);
  if (before <= trimmed_) return;
  batch.DeleteRange(numbered_key(kPrefix, trimmed_), numbered_key(kPrefix, before));
  trimmed_ = before;
}

rocksdb::Status ChangeLog::read(rocksdb::DB& database, std::optional<Mark> after,
                                std::size_t max_bytes, Changes& changes) const {
  changes = {.head = head()};
  changes.reached = after ? *after : oldest(database, changes.head);
  const std::uint64_t behind =
      changes.head.offset - std::min(changes.head.offset, changes.reached.offset);
  changes.entries.reserve(std::min<std::uint64_t>(behind, max_bytes));
  rocksdb::PinnableSlice found;  // Its buffer serves every commit.
  while (changes.reached != changes.head && changes.entries.size() < max_bytes) {
    found.Reset();
    rocksdb::Status status = database.Get({}, database.DefaultColumnFamily(),
                                          numbered_key(kPrefix, changes.reached.offset), &found);
    if (!status.ok() && !status.IsNotFound()) return status;
    std::string_view record = found.ToStringView();
    const std::uint64_t end_branch = take_number(record);
    if (!status.ok() || take_number(record) != changes.reached.branch) {
      changes = {.gap = true, .reached = changes.head, .head = changes.head};
      break;
    }
    changes.entries += record;
    changes.reached = {changes.reached.offset + record.size(), end_branch};
  }
  return rocksdb::Status::OK();
}

}  // namespace convoy::store
