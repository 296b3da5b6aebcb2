#pragma once

#include <rocksdb/memtablerep.h>

#include <memory>

namespace convoy::store {

// For RocksDB's unflushed writes, in place of its skip list. Nearly all of them are read only by
// the flush, so a write joins its slot's list unsorted, and a reader sorts the slots that it enters
// (journal/store-roofline.md).
std::shared_ptr<rocksdb::MemTableRepFactory> make_slot_memtables();

}  // namespace convoy::store
