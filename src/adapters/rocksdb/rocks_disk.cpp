#include "adapters/rocksdb/rocks_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <boost/asio/post.hpp>
#include <future>
#include <set>

#include "adapters/backups/backup_file.h"
#include "adapters/rocksdb/database.h"
#include "adapters/rocksdb/salvage.h"
#include "base/core/invariant.h"
#include "base/core/prefetch.h"
#include "protocol/positions/old_formats.h"

namespace convoy::store {
namespace {

// Edges' routine batches of one tick arrive within this.
constexpr Duration kGatherTime = 8ms;
// Keeps one commit short while a queue is worked off.
constexpr std::size_t kMaxGroupBytes = 512 << 10;
// After a start every key must be read from the files, which is most of a catch-up.
constexpr std::size_t kKeysPerReader = 1024;
constexpr std::size_t kMaxReaders = 4;
// Just fills a table of a million places, which takes 100 MB.
constexpr std::size_t kRecentKeys = 850'000;
// Sorted by key, the entries of a commit lie scattered in memory.
constexpr std::ptrdiff_t kItemsAhead = 4;
// Room for the keys of its own that the disk adds to each write.
constexpr std::size_t kSealBytes = 256;
// A replica reopens a disk that has failed once a second.
constexpr int kRereads = 15;

std::filesystem::path made(std::filesystem::path folder) {
  if (std::filesystem::create_directories(folder)) {
    std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
    File(folder / "..", O_RDONLY).sync();
  }
  return folder;
}

bool knows_erasure(rocksdb::DB& database) {
  const std::unique_ptr<rocksdb::Iterator> cursor(database.NewIterator({}));
  cursor->Seek(kErasurePrefix);
  return cursor->Valid() && cursor->key().starts_with(kErasurePrefix);
}

rocksdb::Status awaiting_format() { return rocksdb::Status::Aborted("its format is not raised"); }

bool is_of_positions(const KeyRange& range) { return range.to <= slot_boundary(kSlots); }

}  // namespace

RocksDisk::RocksDisk(std::filesystem::path folder, net::EventLoop& loop, Duration flush_period)
    : folder_(made(std::move(folder))),
      lock_(folder_ / "LOCK", O_RDWR | O_CREAT),
      loop_(loop),
      flush_period_(flush_period),
      recent_(kRecentKeys) {
  const rocksdb::Status status = lock_.lock(LOCK_EX | LOCK_NB)
                                     ? open()
                                     : rocksdb::Status::Busy("another process has its LOCK");
  if (!status.ok()) {
    throw std::runtime_error(
        fmt::format("cannot open the positions in {}: {}", folder_.string(), status.ToString()));
  }
  state_at_start_ = state_at_open_;
}

RocksDisk::~RocksDisk() = default;

void RocksDisk::reopen(Saved done) {
  const std::lock_guard lock(group_mutex_);
  open_group_.reset();
  boost::asio::post(committer_, [this, done = std::move(done)] {
    recent_.clear();
    failing_ = !open().ok();
    report([this, done, opened = !failing_, state = state_at_open_](Time now) {
      if (opened) state_at_start_ = state;
      done(now, opened);
    });
  });
}

rocksdb::Status RocksDisk::open() {
  const std::unique_lock lock(database_mutex_);
  purger_.stop();
  database_.reset();
  rocksdb::Status status;
  rocksdb::Status files =
      damaged_ || awaits_salvage(folder_)
          ? rocksdb::Status::Corruption("in its files")
          : examine_files(doubted_ ? Examination::kEveryBlock : Examination::kSeal);
  if (files.ok()) {
    status = open_examined();
    if (!status.ok()) database_.reset();
    // Opening writes too, and a write that fails says nothing against the files.
    files = is_device_error(status) ? examine_files(Examination::kEveryBlock) : status;
  }
  if (is_damage(files)) {
    spdlog::error("store: {} is damaged, so it is being rebuilt: {}", folder_.string(),
                  files.ToString());
    status = salvage(folder_);
    if (status.ok()) status = open_database(folder_, database_);
    if (status.ok()) status = take_up_database();
  } else if (!files.ok()) {
    status = files;
  }
  if (status.ok()) {
    damaged_ = doubted_ = false;
    rereads_left_ = kRereads;
  }
  // Old files still show the students whom it has erased.
  if (status.ok() && knows_erasure(*database_)) discard_damaged_files(folder_);
  if (!status.ok()) database_.reset();
  return status;
}

// An I/O error is damage only if it lasts, on a device that works before and after it.
rocksdb::Status RocksDisk::examine_files(Examination depth) {
  const bool worked = device_works(folder_);
  rocksdb::Status files = examine(folder_, depth);
  if (!is_device_error(files) || (worked && device_works(folder_) && rereads_left_-- <= 0))
    return files;
  return rocksdb::Status::TryAgain(files.ToString());
}

rocksdb::Status RocksDisk::open_examined() {
  rocksdb::Status status = open_database(folder_, database_);
  if (status.ok()) status = receipt_.complete(*database_);
  return status.ok() ? take_up_database() : status;
}

rocksdb::Status RocksDisk::take_up_database() {
  rocksdb::Status status = inspect();
  if (status.ok()) status = receipt_.begin(seal_);
  return status.ok() ? seal_old_contents() : status;
}

rocksdb::Status RocksDisk::inspect() {
  std::string identity;
  for (const auto& [key, value] :
       {std::pair{kFormatKey, &format_}, {kIdentityKey, &identity}, {kStateKey, &state_at_open_}}) {
    value->clear();
    rocksdb::Status status = database_->Get({}, key, value);
    if (!status.ok() && !status.IsNotFound()) return status;
  }
  const std::unique_ptr<rocksdb::Iterator> cursor(database_->NewIterator({}));
  cursor->SeekToFirst();
  if (!cursor->status().ok()) return cursor->status();
  if (cursor->Valid() && !is_known_format(format_)) {
    return format_.empty() ? rocksdb::Status::Corruption("it names no format")
                           : unknown_format(format_);
  }
  awaits_format_ = !format_.empty() && format_ != kFormat;
  identity_ = trailing_number(identity);
  forgetting_.clear_erasures();
  for (cursor->Seek(kErasurePrefix); cursor->Valid() && cursor->key().starts_with(kErasurePrefix);
       cursor->Next()) {
    const std::string_view key = cursor->key().ToStringView().substr(kErasurePrefix.size());
    forgetting_.note_erasure(key,
                             upgraded_value(key, cursor->value().ToStringView()).value_or(kAbsent));
  }
  if (!cursor->status().ok()) return cursor->status();
  seal_ = 0;
  std::string head;
  for (cursor->Seek(kSealPrefix); cursor->Valid() && cursor->key().starts_with(kSealPrefix);
       cursor->Next()) {
    if (seal_ != 0) return rocksdb::Status::Corruption("some writes are missing");
    seal_ = trailing_number(cursor->key().ToStringView());
    head = cursor->value().ToString();
  }
  log_.load(head);
  return cursor->status().ok() ? purger_.load(*database_, log_.head().offset) : cursor->status();
}

// Missing writes show as a seal that they should have deleted. A salvaged database has none, nor
// has one of format 1. So it gets one, in a table of its own that those writes cannot take along.
rocksdb::Status RocksDisk::seal_old_contents() {
  if (format_.empty() || seal_ != 0) return {};
  rocksdb::WriteBatch batch;
  const rocksdb::Status status = write(batch);
  return status.ok() ? database_->Flush({}) : status;
}

// An earlier format needs only this one write, so a kill leaves it either done or not begun. Its
// values are upgraded as they are read. Its log is dropped, and peers that lag compare instead.
// The write is flushed, so that no damage to RocksDB's log can leave new values under the old name.
void RocksDisk::raise_format(Saved done) {
  write_in_turn(
      [this](rocksdb::WriteBatch& /*batch*/) {
        if (!awaits_format_) return rocksdb::Status();
        spdlog::info("store: raising {} from {} to {}", folder_.string(), format_, kFormat);
        format_ = kFormat;
        rocksdb::WriteBatch raise;
        raise.Put(kFormatKey, format_);
        log_.trim(raise, log_.head().offset);
        rocksdb::Status status = write(raise);
        if (status.ok()) status = database_->Flush({});
        awaits_format_ = !status.ok();
        return status;
      },
      std::move(done));
}

rocksdb::Status RocksDisk::write(rocksdb::WriteBatch& batch, std::string changes) {
  const Mark head = log_.append(batch, std::move(changes));
  if (format_.empty()) format_ = kFormat;
  if (seal_ == 0) batch.Put(kFormatKey, format_);
  batch.Delete(numbered_key(kSealPrefix, seal_));
  batch.Put(numbered_key(kSealPrefix, ++seal_), ChangeLog::encode(head));
  batch.Put(kHasReceiptKey, "");
  const Time began = net::EventLoop::now();
  rocksdb::Status status = receipt_.write(*database_, batch, seal_);
  write_times_.note(began, net::EventLoop::now());
  if (status.ok()) log_.advance(head);
  return status;
}

void RocksDisk::report(std::function<void(Time)> callback) {
  loop_.post([callback = std::move(callback)] { callback(net::EventLoop::now()); });
}

bool RocksDisk::try_write(const std::function<rocksdb::Status()>& work) {
  if (failing_) return false;
  const rocksdb::Status status =
      damaged_ || doubted_ ? rocksdb::Status::Aborted("a scan has failed") : work();
  if (!status.ok()) fail(status);
  failing_ = !status.ok();
  return status.ok();
}

void RocksDisk::merge(std::string entries, Merged done) {
  add_to_group({std::move(entries), std::move(done)}, 0s);
  hurried_.notify_one();
}

void RocksDisk::merge_at_leisure(std::string entries, Merged done) {
  add_to_group({std::move(entries), std::move(done)}, kGatherTime);
}

void RocksDisk::add_to_group(Merge merge, Duration patience) {
  const std::lock_guard lock(group_mutex_);
  if (!open_group_ || open_group_->bytes >= kMaxGroupBytes) {
    open_group_ = std::make_shared<Group>();
    boost::asio::post(committer_, [this, group = open_group_] { commit(group); });
  }
  open_group_->due = std::min(open_group_->due, net::EventLoop::now() + patience);
  open_group_->bytes += merge.entries.size();
  open_group_->merges.push_back(std::move(merge));
}

void RocksDisk::commit(const std::shared_ptr<Group>& group) {
  {
    std::unique_lock lock(group_mutex_);
    const Time due = group->due;
    hurried_.wait_until(
        lock, due, [&] { return open_group_ != group || group->due <= net::EventLoop::now(); });
    if (open_group_ == group) open_group_.reset();
  }
  try_write([&] { return merge_all(group->merges); });
  report([group](Time now) {
    for (const Merge& merge : group->merges) merge.done(now, merge.values);
  });
}

rocksdb::Status RocksDisk::read_values(std::vector<Entry>& sorted) {
  std::vector<rocksdb::Slice> keys;
  std::vector<Value*> values;
  for (std::size_t i = 0; i < sorted.size(); ++i) {
    recent_.look_ahead(sorted, i);
    Entry& entry = sorted[i];
    if (std::optional<Value> recent = recent_.find(entry.key)) {
      entry.value = *std::move(recent);
      continue;
    }
    entry.value = kAbsent;
    keys.emplace_back(entry.key);
    values.push_back(&entry.value);
  }
  if (keys.empty()) return rocksdb::Status::OK();
  std::vector<rocksdb::PinnableSlice> found(keys.size());
  std::vector<rocksdb::Status> statuses(keys.size());
  const std::size_t parts = std::min(1 + keys.size() / kKeysPerReader, kMaxReaders);
  const auto read_part = [&](std::size_t part) {
    const std::size_t first = keys.size() * part / parts;
    database_->MultiGet({}, database_->DefaultColumnFamily(),
                        keys.size() * (part + 1) / parts - first, &keys[first], &found[first],
                        &statuses[first], /*sorted_input=*/true);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < parts) {
    others.push_back(std::async(std::launch::async, read_part, others.size() + 1));
  }
  read_part(0);
  for (const std::future<void>& other : others) other.wait();
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (statuses[i].IsNotFound()) continue;
    if (!statuses[i].ok()) return statuses[i];
    const std::optional<Value> value =
        upgraded_value(keys[i].ToStringView(), found[i].ToStringView());
    if (!value) return rocksdb::Status::Corruption("a malformed value");
    *values[i] = *value;
  }
  return rocksdb::Status::OK();
}

rocksdb::Status RocksDisk::merge_all(std::vector<Merge>& merges) {
  if (awaits_format_) return awaiting_format();
  // Each entry's value gives way to its answer.
  std::vector<std::vector<Entry>> entries(merges.size());
  std::vector<Entry*> items;
  std::size_t bytes = 0;
  for (std::size_t i = 0; i < merges.size(); ++i) {
    entries[i] = unpack_trusted(merges[i].entries);
    bytes += merges[i].entries.size();
    for (Entry& entry : entries[i]) {
      invariant(slot_of(entry.key) < kSlots, "a merge touches none of the disk's own keys");
      items.push_back(&entry);
    }
  }
  std::ranges::sort(items, {}, &Entry::key);
  std::vector<Entry> stored;
  stored.reserve(items.size());
  // A change is seldom longer than its save, and is in the batch twice: by its key and in the log.
  rocksdb::WriteBatch batch(2 * bytes + kSealBytes);
  std::set<Slot> erased;
  for (const Entry* item : items) {
    if (stored.empty() || stored.back().key != item->key) stored.push_back({item->key});
    if (is_erasure(item->key) && forgetting_.note_erasure(item->key, item->value)) {
      erased.insert(slot_of(item->key));
    }
  }
  if (!erased.empty()) discard_damaged_files(folder_);
  for (const Slot slot : erased) {
    if (auto status = add_sweep(batch, slot, true); !status.ok()) return status;
  }
  if (auto status = read_values(stored); !status.ok()) return status;

  std::string changes;
  changes.reserve(bytes);
  auto first = items.begin();
  for (std::size_t i = 0; i < stored.size(); ++i) {
    const auto& [key, held] = stored[i];
    recent_.look_ahead(stored, i);
    if (items.end() - first > kItemsAhead) fetch_early(*first[kItemsAhead]);
    const Value before = forgetting_.kept(key, held);
    Value newest = before;
    auto end = first;
    for (; end != items.end() && (*end)->key == key; ++end) {
      const Value& sent = (*end)->value;
      if (sent != kAbsent) newest = merged(newest, forgetting_.kept(key, sent));
    }
    const bool changed = newest != before;
    if (changed) {
      batch.Put(key, bytes_of(newest));
      if (is_erasure(key)) batch.Put(std::string(kErasurePrefix).append(key), bytes_of(newest));
      append_entry(changes, key, newest);
    }
    recent_.set(key, changed ? newest : held);
    const Value shown = forgetting_.shown(key, newest);
    for (; first != end; ++first) (*first)->value = shown;
  }
  if (batch.Count() > 0) {
    if (auto status = write(batch, std::move(changes)); !status.ok()) return status;
  }
  for (std::size_t i = 0; i < merges.size(); ++i) {
    std::string& values = merges[i].values.emplace();
    values.reserve(merges[i].entries.size());
    for (const Entry& answer : entries[i]) values += bytes_of(answer.value);
  }
  return rocksdb::Status::OK();
}

void RocksDisk::write_in_turn(std::function<rocksdb::Status(rocksdb::WriteBatch&)> fill,
                              Saved done) {
  const std::lock_guard lock(group_mutex_);
  open_group_.reset();
  boost::asio::post(committer_, [this, fill = std::move(fill), done = std::move(done)] {
    const bool saved = try_write([&] {
      rocksdb::WriteBatch batch;
      const rocksdb::Status status = fill(batch);
      return status.ok() && batch.Count() > 0 ? write(batch) : status;
    });
    report([done, saved](Time now) { done(now, saved); });
  });
}

void RocksDisk::set_aside(std::vector<KeyRange> ranges) {
  const auto may_have_entries = [this](const KeyRange& range) {
    const std::optional<Page> first = read_page(range, 1);
    return !first || !first->entries.empty();
  };
  write_in_turn(
      [=, this, ranges = std::move(ranges)](rocksdb::WriteBatch& /*batch*/) {
        return std::ranges::any_of(ranges, may_have_entries) ? write_backup() : rocksdb::Status();
      },
      [](Time, bool) {});
}

rocksdb::Status RocksDisk::write_backup() try {
  const std::filesystem::path path =
      folder_ / fmt::format("set-aside-{:016x}.backup", random_name());
  BackupFileWriter file(path);
  for (KeyRange left = all_keys(); !left.empty();) {
    const std::optional<Page> page = read_page(left, kMaxGroupBytes);
    if (!page) return rocksdb::Status::IOError("a slot cannot be read");
    file.append(page->entries);
    left.from = page->end;
  }
  file.finish();
  spdlog::warn(
      "store: an earlier release left positions here that this node has no seat for. They are set "
      "aside in {}, which no erasure reaches. Delete it, or restore it if the store has lost any",
      path.string());
  return rocksdb::Status::OK();
} catch (const std::exception& error) {
  return rocksdb::Status::IOError(error.what());
}

void RocksDisk::save_state(std::string state, std::vector<KeyRange> discard, Saved done) {
  invariant(std::ranges::all_of(discard, is_of_positions), "only positions are discarded");
  write_in_turn(
      [this, state = std::move(state), discard = std::move(discard)](rocksdb::WriteBatch& batch) {
        batch.Put(kStateKey, state);
        if (!discard.empty()) recent_.clear();
        for (const KeyRange& range : discard) {
          const std::optional<Page> first = read_page(range, 1);
          if (!first) return rocksdb::Status::IOError("a slot cannot be read");
          batch.DeleteRange(range.from, range.to);
          batch.DeleteRange(std::string(kErasurePrefix) + range.from,
                            std::string(kErasurePrefix) + range.to);
          forgetting_.drop_erasures(range);
          if (first->entries.empty()) continue;
          // These students' erasures will go to another shard.
          discard_damaged_files(folder_);
          purger_.note(batch, slot_of(range.from), slot_of(range.to) - 1, log_.head().offset);
        }
        return rocksdb::Status::OK();
      },
      std::move(done));
}

void RocksDisk::forget_changes(std::uint64_t before_offset, Saved done) {
  write_in_turn(
      [=, this](rocksdb::WriteBatch& batch) {
        purger_.advance(*database_, batch, log_.trimmed());
        log_.trim(batch, before_offset);
        return flush_if_due(batch);
      },
      std::move(done));
}

// RocksDB looks for files that are due for their weekly compaction only when it has flushed, which
// a quiet store would not do for months.
rocksdb::Status RocksDisk::flush_if_due(rocksdb::WriteBatch& batch) {
  const Time now = net::EventLoop::now();
  if (now < last_flush_ + flush_period_) return {};
  last_flush_ = now;
  if (format_.empty()) format_ = kFormat;
  batch.Put(kFormatKey, format_);  // So that the next flush has something to write.
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  return database_->Flush(options);
}

void RocksDisk::set_expiry(Expiry expiry) {
  const std::lock_guard lock(group_mutex_);
  open_group_.reset();
  boost::asio::post(committer_, [this, expiry] { forgetting_.set_expiry(expiry); });
}

void RocksDisk::sweep(Slot slot, Saved done) {
  write_in_turn([=, this](rocksdb::WriteBatch& batch) { return add_sweep(batch, slot, false); },
                std::move(done));
}

rocksdb::Status RocksDisk::add_sweep(rocksdb::WriteBatch& batch, Slot slot, bool erased) {
  if (awaits_format_) return awaiting_format();
  const std::optional<Page> page =
      read_page({slot_boundary(slot), slot_boundary(slot + 1)}, SIZE_MAX, /*obsolete=*/true);
  if (!page) return rocksdb::Status::IOError("a slot cannot be read");
  for (const auto& [key, value] : unpack_trusted(page->entries)) {
    const Value left = forgetting_.kept(key, value);
    if (left == value && value != kAbsent) continue;
    left == kAbsent ? batch.Delete(key) : batch.Put(key, bytes_of(left));
    recent_.set(key, left);
  }
  // Files may still name a student whose records had expired.
  if (erased) purger_.note(batch, slot, slot, log_.head().offset);
  return rocksdb::Status::OK();
}

void RocksDisk::read_changes(std::optional<Mark> after, std::size_t max_bytes, Changed done) {
  boost::asio::post(scanners_, [=, this, done = std::move(done)] {
    const std::shared_lock lock(database_mutex_);
    std::optional<Changes> changes;
    if (database_) {
      const rocksdb::Status status = log_.read(*database_, after, max_bytes, changes.emplace());
      if (!status.ok()) changes = fail(status);
    }
    report([done, changes = std::move(changes)](Time now) { done(now, changes); });
  });
}

void RocksDisk::scan(KeyRange range, std::size_t max_bytes, Scanned done) {
  invariant(is_of_positions(range), "a scan shows none of the disk's own keys");
  boost::asio::post(scanners_, [=, this, range = std::move(range), done = std::move(done)] {
    report([done, page = read_page(range, max_bytes)](Time now) { done(now, page); });
  });
}

void RocksDisk::verify(Saved done) {
  boost::asio::post(scanners_, [this, done = std::move(done)] {
    const std::shared_lock lock(database_mutex_);
    const rocksdb::Status status =
        database_ ? database_->VerifyChecksum() : rocksdb::Status::IOError("it is not open");
    if (!status.ok()) fail(status);
    report([done, sound = status.ok()](Time now) { done(now, sound); });
  });
}

std::nullopt_t RocksDisk::fail(const rocksdb::Status& status) {
  spdlog::error("store: {}", status.ToString());
  if (is_damage(status)) (is_device_error(status) ? doubted_ : damaged_) = true;
  return std::nullopt;
}

std::optional<Page> RocksDisk::read_page(const KeyRange& range, std::size_t max_bytes,
                                         bool obsolete) {
  const std::shared_lock lock(database_mutex_);
  if (!database_) return std::nullopt;
  const rocksdb::Slice limit(range.to);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &limit;
  const std::unique_ptr<rocksdb::Iterator> cursor(database_->NewIterator(options));
  Page page;
  for (cursor->Seek(range.from); cursor->Valid() && page.entries.size() < max_bytes;
       cursor->Next()) {
    const std::string_view key = cursor->key().ToStringView();
    const std::optional<Value> value = upgraded_value(key, cursor->value().ToStringView());
    if (!value) return fail(rocksdb::Status::Corruption("a malformed value"));
    if (*value != kAbsent || obsolete) append_entry(page.entries, key, *value);
  }
  if (!cursor->status().ok()) return fail(cursor->status());
  page.end = cursor->Valid() ? cursor->key().ToString() : range.to;
  return page;
}

}  // namespace convoy::store
