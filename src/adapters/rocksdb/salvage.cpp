#include "adapters/rocksdb/salvage.h"

#include <fcntl.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <list>
#include <queue>

#include "adapters/rocksdb/database.h"
#include "adapters/rocksdb/table_blocks.h"
#include "base/core/file.h"
#include "protocol/positions/forgetting.h"
#include "protocol/positions/old_formats.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

// The old files wait here until the new database is complete.
constexpr std::string_view kWaiting = "salvage";
constexpr std::string_view kScratch = "scratch";
constexpr std::string_view kDamaged = "damaged";
constexpr std::uint64_t kTableBytes = 64 << 20;
constexpr std::uint64_t kSectorBytes = 4096;
constexpr std::size_t kLongestKey = 2 * kMaxStudentBytes;

struct Failure {
  rocksdb::Status status;
};

void require(const rocksdb::Status& status) {
  if (!status.ok()) throw Failure{status};
}

// Damage is what a salvage goes round. Any other error, such as a full disk, must stop it.
bool intact(const rocksdb::Status& status) {
  if (!is_damage(status)) require(status);
  return status.ok();
}

// Oldest first.
std::vector<fs::path> files_in(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    if (file.path().extension() == extension) files.push_back(file.path());
  }
  std::ranges::sort(files, {},
                    [](const fs::path& file) { return std::pair(file.native().size(), file); });
  return files;
}

// Puts zeros in place of bad sectors, and says whether there were none.
bool copy_readable(const fs::path& from, const fs::path& to) {
  const File source(from, O_RDONLY);
  File copy(to, O_WRONLY | O_CREAT | O_EXCL);
  bool whole = true;
  for (std::uint64_t offset = 0, end = fs::file_size(from); offset < end; offset += kSectorBytes) {
    std::string sector(std::min(kSectorBytes, end - offset), '\0');
    try {
      sector = source.read(offset, sector.size());
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::io_error) throw;
      whole = false;
    }
    copy.append(sector);
  }
  return whole;
}

// Makes a new table in `folder` of one whose index or footer is damaged, if it shows anything.
std::optional<fs::path> copy_blocks(const fs::path& table, const fs::path& folder) {
  fs::create_directory(folder);
  const fs::path readable = folder / "readable";
  const fs::path copy = folder / "copy.sst";
  copy_readable(table, readable);
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(), database_options());
  require(writer.Open(copy));
  bool any = false;
  read_table_blocks(File(readable, O_RDONLY).read(0, fs::file_size(readable)),
                    [&](std::string_view key, std::string_view value) {
                      require(writer.Put(key, value));
                      any = true;
                    });
  fs::remove(readable);
  if (!any) return std::nullopt;
  require(writer.Finish());
  return copy;
}

// One old file, as sorted keys and values.
class Source {
 public:
  // `scratch` is a new name for a folder.
  Source(fs::path file, const fs::path& scratch) : file_(std::move(file)) {
    file_.extension() == ".log" ? open_log(scratch) : open_table(scratch);
  }

  const fs::path& file() const { return file_; }
  bool whole() const { return whole_; }
  bool valid() const { return cursor_ && cursor_->Valid(); }
  bool at_position() const { return valid() && key() < slot_boundary(kSlots); }
  std::string_view key() const { return cursor_->key().ToStringView(); }
  std::string_view value() const { return cursor_->value().ToStringView(); }

  // Goes to the first key at or after `from` that is in a sound block.
  void seek(std::string from) {
    while (cursor_) {
      seek_once(from);
      if (valid() || intact(cursor_->status())) return;
      whole_ = false;
      from = end_of_bad_block(from) + '\0';
      if (from.size() > kLongestKey) return;  // No key leads to a sound block.
    }
  }

  void next() {
    last_key_ = key();
    cursor_->Next();
    if (!valid()) seek(last_key_ + '\0');
  }

  std::string find(std::string_view wanted) {
    seek(std::string(wanted));
    return valid() && key() == wanted ? std::string(value()) : std::string();
  }

  void note_erasures(Forgetting& forgetting) {
    for (seek(std::string(kErasurePrefix)); valid() && key().starts_with(kErasurePrefix); next()) {
      const std::string_view erasure = key().substr(kErasurePrefix.size());
      forgetting.note_erasure(erasure, upgraded_value(erasure, value()).value_or(kAbsent));
    }
  }

 private:
  void open_table(const fs::path& scratch) {
    whole_ = try_table(file_);
    if (whole_) return;
    if (const std::optional<fs::path> copy = copy_blocks(file_, scratch)) try_table(*copy);
  }

  bool try_table(const fs::path& file) {
    rocksdb::Options options = database_options();
    // With no filter, damage to the file's filter costs nothing.
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory());
    table_ = std::make_unique<rocksdb::SstFileReader>(options);
    if (intact(table_->Open(file))) cursor_.reset(table_->NewIterator({}));
    return cursor_ != nullptr;
  }

  // RocksDB reads a write-ahead log only for a database, so this gives it an empty one.
  void open_log(const fs::path& scratch) {
    require(open_database(scratch, database_));
    database_.reset();
    const bool readable = copy_readable(file_, scratch / "999999.log");
    rocksdb::Options options = database_options();
    rocksdb::DB* opened = nullptr;
    whole_ = readable && intact(rocksdb::DB::OpenForReadOnly(options, scratch, &opened));
    options.wal_recovery_mode = rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords;
    if (!whole_ && !intact(rocksdb::DB::OpenForReadOnly(options, scratch, &opened))) return;
    database_.reset(opened);
    cursor_.reset(database_->NewIterator({}));
  }

  // A cursor that has met a bad block may give its error for sound ones too, so it is replaced.
  void seek_once(const std::string& key) {
    if (table_ && !cursor_->status().ok()) cursor_.reset(table_->NewIterator({}));
    cursor_->Seek(key);
  }

  // The highest key whose seek fails as that of `from` just has. RocksDB does not show a table's
  // index, but its error names the block, so this finds the index's key a byte at a time.
  std::string end_of_bad_block(const std::string& from) {
    const std::string error = cursor_->status().ToString();
    const auto in_block = [&](const std::string& key) {
      if (key <= from) return true;
      seek_once(key);
      return cursor_->status().ToString() == error;
    };
    std::string end;
    while (end.size() < kLongestKey && in_block(end + '\0')) {
      int byte = 0;
      for (int bit = 128; bit > 0; bit /= 2) {
        if (in_block(end + static_cast<char>(byte + bit))) byte += bit;
      }
      end += static_cast<char>(byte);
    }
    return end;
  }

  fs::path file_;
  std::unique_ptr<rocksdb::SstFileReader> table_;
  std::unique_ptr<rocksdb::DB> database_;
  std::unique_ptr<rocksdb::Iterator> cursor_;
  std::string last_key_;
  bool whole_ = true;
};

// Writes sorted keys to as many table files as they need.
class Tables {
 public:
  explicit Tables(fs::path folder) : folder_(std::move(folder)) {}

  void put(std::string_view key, std::string_view value) {
    if (files_.empty() || writer_.FileSize() >= kTableBytes) {
      if (!files_.empty()) require(writer_.Finish());
      require(writer_.Open(files_.emplace_back(folder_ / fmt::format("{}.sst", files_.size()))));
    }
    require(writer_.Put(key, value));
  }

  const std::vector<std::string>& finish() {
    require(writer_.Finish());
    return files_;
  }

 private:
  fs::path folder_;
  rocksdb::SstFileWriter writer_{rocksdb::EnvOptions(), database_options()};
  std::vector<std::string> files_;
};

// Leaves the folder with no database. A second attempt's files are kept apart from the first's.
void set_aside(const fs::path& folder) {
  const fs::path waiting = folder / kWaiting;
  fs::create_directory(waiting);
  File(folder, O_RDONLY).sync();
  for (const std::string_view extension : {".sst", ".log"}) {
    for (const fs::path& file : files_in(folder, extension)) {
      std::string name = file.filename();
      while (fs::exists(waiting / name)) name.insert(0, "0");
      fs::rename(file, waiting / name);
    }
  }
  File(waiting, O_RDONLY).sync();
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    const std::string name = file.path().filename();
    if (name == "CURRENT" || name.starts_with("MANIFEST-")) fs::remove(file);
  }
}

std::uint64_t copy_positions(std::list<Source>& sources, Tables& tables) {
  const auto later = [](const Source* one, const Source* other) {
    return one->key() > other->key();
  };
  std::priority_queue<Source*, std::vector<Source*>, decltype(later)> queue;
  // An old file still shows the records that an erasure has deleted.
  Forgetting forgetting;
  for (Source& source : sources) {
    source.note_erasures(forgetting);
    source.seek(slot_boundary(0));
    if (source.at_position()) queue.push(&source);
  }
  std::uint64_t count = 0;
  std::map<std::string, Value> erasures;
  for (std::string key; !queue.empty();) {
    key = queue.top()->key();
    Value newest = kAbsent;
    while (!queue.empty() && queue.top()->key() == key) {
      Source* source = queue.top();
      queue.pop();
      const Value value =
          forgetting.kept(key, upgraded_value(key, source->value()).value_or(kAbsent));
      // On one disk a later day's value includes an earlier one's, unless that had expired.
      newest = day_of(value) == day_of(newest) ? merged(newest, value)
                                               : std::ranges::max(newest, value, {}, day_of);
      source->next();
      if (source->at_position()) queue.push(source);
    }
    if (newest == kAbsent) continue;
    tables.put(key, bytes_of(newest));
    if (is_erasure(key)) erasures[std::string(kErasurePrefix) + key] = newest;
    ++count;
  }
  for (const auto& [key, value] : erasures) tables.put(key, bytes_of(value));
  return count;
}

// Returns the files that could not be read in full.
std::vector<fs::path> rebuild(const fs::path& folder, const fs::path& scratch) {
  std::list<Source> sources;
  for (const std::string_view extension : {".sst", ".log"}) {
    for (const fs::path& file : files_in(folder / kWaiting, extension)) {
      sources.emplace_back(file, scratch / std::to_string(sources.size()));
    }
  }
  Tables tables(scratch);
  const std::uint64_t count = copy_positions(sources, tables);
  // It may be an earlier state than the last, as on any old disk.
  std::string state;
  std::vector<fs::path> damaged;
  for (Source& source : sources) {
    const std::string format = source.find(kFormatKey);
    if (!format.empty() && !is_known_format(format)) require(unknown_format(format));
    if (std::string found = source.find(kStateKey); !found.empty()) state = std::move(found);
    if (!source.whole()) damaged.push_back(source.file());
  }
  tables.put(kFormatKey, kFormat);
  tables.put(kIdentityKey, numbered_key("", random_name()));
  tables.put(kStateKey, state);

  std::unique_ptr<rocksdb::DB> database;
  require(open_database(folder, database));
  rocksdb::IngestExternalFileOptions ingest;
  ingest.move_files = true;
  ingest.write_global_seqno = false;
  require(database->IngestExternalFile(tables.finish(), ingest));
  spdlog::warn("store: salvaged {} records from {} files, of which {} had damage", count,
               sources.size(), damaged.size());
  return damaged;
}

}  // namespace

void discard_damaged_files(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder / kDamaged, error);
  if (error) spdlog::error("store: {}: {}", (folder / kDamaged).string(), error.message());
}

bool awaits_salvage(const fs::path& folder) {
  std::error_code ignored;
  return (fs::exists(folder / kWaiting, ignored) && !fs::is_empty(folder / kWaiting, ignored)) ||
         (!fs::exists(folder / "CURRENT", ignored) && fs::exists(folder, ignored) &&
          !(files_in(folder, ".sst").empty() && files_in(folder, ".log").empty()));
}

rocksdb::Status salvage(const fs::path& folder) {
  const fs::path scratch = folder / kWaiting / kScratch;
  rocksdb::Status status;
  try {
    set_aside(folder);
    fs::remove_all(scratch);
    fs::create_directory(scratch);
    const std::vector<fs::path> damaged = rebuild(folder, scratch);
    if (!damaged.empty()) {
      fs::remove_all(folder / kDamaged);
      fs::create_directory(folder / kDamaged);
    }
    for (const fs::path& file : damaged) fs::rename(file, folder / kDamaged / file.filename());
    fs::remove_all(folder / kWaiting);
  } catch (const Failure& failure) {
    status = failure.status;
  } catch (const std::exception& error) {
    status = rocksdb::Status::IOError(error.what());
  }
  std::error_code ignored;
  fs::remove_all(scratch, ignored);
  return status;
}

}  // namespace convoy::store
