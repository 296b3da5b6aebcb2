#pragma once

#include <functional>
#include <string_view>

namespace convoy::store {

// Gives the keys and values of a table file, in order, without its index or its footer. RocksDB
// cannot read a table that lacks either. It stops at the first block that is damaged.
void read_table_blocks(
    std::string_view file,
    const std::function<void(std::string_view key, std::string_view value)>& put);

}  // namespace convoy::store
