#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <variant>

struct sqlite3;
struct sqlite3_stmt;

namespace convoy::search {

// An SQLite database that ends with this object. What outgrows its cache goes to a file with no
// name in $TMPDIR or /var/tmp. For one thread at a time. Every failure throws.
class ScratchDatabase {
 public:
  using Value = std::variant<std::int64_t, std::string_view>;
  // A row's first two columns. The text lasts for the call.
  using OnRow = std::function<void(std::int64_t number, std::string_view text)>;

  ScratchDatabase();

  // `sql` must be a literal, as its compiled form is kept under its address.
  void run(const char* sql, std::initializer_list<Value> values = {}, const OnRow& on_row = {});
  // Changes nothing if `work` throws.
  void transact(const std::function<void()>& work);

 private:
  void check(int status) const;

  std::shared_ptr<sqlite3> database_;
  std::map<const char*, std::shared_ptr<sqlite3_stmt>> statements_;
};

}  // namespace convoy::search
