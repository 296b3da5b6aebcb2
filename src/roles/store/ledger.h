#pragma once

#include <map>
#include <set>

#include "roles/store/bulk.h"
#include "roles/store/first_issuer.h"

// An erasure must outlive the store, or an earlier backup would bring the student back. So each is
// first written to a text file that is kept with the backups (docs/backups.md).

namespace convoy::store {

// A hash is of a stored id, which means a person only under that store's choice of first issuer.
// Nothing stands for a store that had not chosen.
using Naming = std::optional<FirstIssuer>;

// A time for each erasure_key().student.
using Erasures = std::map<StudentId, WallTime>;

// What a store's or a backup's entries say of it as a whole.
struct Findings {
  void add(const Entry& entry);

  Erasures erasures;
  Erasures for_ledger;  // None is after the day of its writing, though its time may be.
  Fact sign_outs;
  Naming first_issuer;
  WallTime ledger_since = 0;
};

class Ledger {
 public:
  // Adds whole lines to the file and syncs it, or throws.
  using Append = std::function<void(const std::string&)>;

  // One erasure. The order of the lines is evidence that no clock can change.
  struct Line {
    WallTime time = 0;
    std::size_t number = 0;
    // The store in which it was then made. 0 if it was made earlier, or 0.5.0 wrote the line.
    std::uint64_t store = 0;
  };
  using Filter = std::function<bool(const Line&)>;

  // Throws std::runtime_error if `text` is damaged. It is empty if there is no file yet.
  Ledger(std::string name, std::string_view text, Append append);

  // Whether the line's checksum is right.
  static bool is_sound(std::string_view line);

  const std::string& name() const { return name_; }
  // Whether it has every erasure of that store. `since` is the store's kLedgerOfStore, if known.
  bool covers(std::uint64_t store, WallTime since = 0) const;
  // When the student who has that id under `naming` was last erased, or 0.
  WallTime erased_at(const StudentId& stored, const Naming& naming,
                     const Filter& counts = nullptr) const;
  // Whether it was made in another store, before the ledger took this one on.
  bool precedes(const Line& erasure, std::uint64_t store) const;
  // The time of each student's latest, by the name that the store gives them.
  const Fact& sign_outs() const { return sign_outs_; }
  std::size_t lines() const { return lines_; }
  Erasures erasures_under(const Naming& naming, const Filter& counts = nullptr) const;
  // Those of a later day than it has. A store's times may be ahead of the clock.
  Erasures missing_of(Erasures erasures, const Naming& naming) const;
  // The one that it served at that time, and those that it took on later.
  std::vector<std::uint64_t> stores_since(WallTime time) const;
  // How many it has, and the last one's date.
  std::string describe() const;
  // Its date, for an operator who must judge whether this is the latest copy.
  std::string describe_last_line() const;

  // Each of these throws what `append` does.
  void add(const Erasures& erasures, const Naming& naming, std::uint64_t made_now_in = 0);
  // Only those that are later than it has.
  void add_sign_outs(const Fact& sign_outs);
  void add_missing(Erasures erasures, const Naming& naming);
  // Returns the store's kLedgerOfStore from now on.
  WallTime cover(std::uint64_t store, WallTime stored, WallTime clock);

 private:
  bool take(std::string_view line);
  void write(const std::vector<std::string>& lines);

  std::string name_;
  Append append_;
  bool exists_;
  std::map<std::uint64_t, std::set<WallTime>> stores_;
  std::map<std::uint64_t, std::size_t> first_lines_;  // Of each store.
  std::map<Naming, std::multimap<StudentId, Line>> erasures_;
  Fact sign_outs_;
  std::size_t lines_ = 0;
  WallTime time_of_last_line_ = 0;
};

// Reads the whole store, and shows it to `take`. Then it gives the ledger the store's erasures and
// sign-outs, and makes it the store's ledger, unless that is another. It requires that the session
// knows a layout.
struct Scan : Findings {
  Day first_day_kept = 0;
  std::string trouble;  // Why the ledger was not written.
};
Task<Scan> scan_store(Session& session, Ledger& ledger,
                      std::function<void(const std::string& entries)> take,
                      bool replace_ledger = false);

// Entry 0 of a fact, or 0.
WallTime ledger_since_in(const std::optional<Fact>& fact);

}  // namespace convoy::store
