#include "adapters/search/scratch_database.h"

#include <sqlite3.h>

#include <stdexcept>

namespace convoy::search {

ScratchDatabase::ScratchDatabase() {
  sqlite3* opened = nullptr;
  const int status = sqlite3_open("", &opened);
  database_.reset(opened, sqlite3_close);
  check(status);
}

void ScratchDatabase::run(const char* sql, std::initializer_list<Value> values,
                          const OnRow& on_row) {
  auto& compiled = statements_[sql];
  if (!compiled) {
    sqlite3_stmt* made = nullptr;
    check(sqlite3_prepare_v2(database_.get(), sql, -1, &made, nullptr));
    compiled.reset(made, sqlite3_finalize);
  }
  sqlite3_stmt* statement = compiled.get();
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> in_use(statement, sqlite3_reset);
  for (int at = 0; const Value& value : values) {
    const auto* text = std::get_if<std::string_view>(&value);
    ++at;
    check(text == nullptr ? sqlite3_bind_int64(statement, at, std::get<std::int64_t>(value))
                          : sqlite3_bind_text64(statement, at, text->data(), text->size(), nullptr,
                                                SQLITE_UTF8));
  }
  int status = sqlite3_step(statement);
  for (; status == SQLITE_ROW; status = sqlite3_step(statement)) {
    if (!on_row) continue;
    const bool has_text = sqlite3_column_count(statement) > 1;
    const auto* text = has_text ? static_cast<const char*>(sqlite3_column_blob(statement, 1)) : "";
    const std::size_t size = has_text ? sqlite3_column_bytes(statement, 1) : 0;
    on_row(sqlite3_column_int64(statement, 0), {text, size});
  }
  check(status);
}

void ScratchDatabase::transact(const std::function<void()>& work) {
  run("BEGIN");
  try {
    work();
    run("COMMIT");
  } catch (const std::exception&) {
    // Some failures, such as a full disk, have ended the transaction already.
    if (sqlite3_get_autocommit(database_.get()) == 0) run("ROLLBACK");
    throw;
  }
}

void ScratchDatabase::check(int status) const {
  if (status != SQLITE_OK && status != SQLITE_DONE) {
    throw std::runtime_error(sqlite3_errmsg(database_.get()));
  }
}

}  // namespace convoy::search
