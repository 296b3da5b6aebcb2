#pragma once

#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/old_formats.h"
#include "roles/store/backup.h"
#include "roles/store/cluster.h"
#include "roles/store/operator.h"
#include "roles/store/restore.h"
#include "roles/store/student_data.h"

namespace convoy::testing {

using Pages = std::vector<std::string>;

// A value as releases from 0.3.0 to 0.4.0 stored it.
struct OldValue {
  std::uint64_t epoch = 0;
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  Frame frame = kNoPosition;
  Day day = 0;
  bool restored = false;

  store::Value upgraded(const PositionKey& key) const {
    std::string bytes = "\2";
    const auto add = [&](auto number) {
      boost::endian::native_to_big_inplace(number);
      bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
    };
    for (const std::uint64_t number : {epoch, viewing, sequence}) add(number);
    add(frame);
    bytes += restored ? '\1' : '\2';
    bytes.append(16, '\0');
    add(day);
    return store::upgraded_value(store::encode_key(key), bytes).value();
  }
  PositionRecord record(const PositionKey& key = {"ada", 7}) const {
    return store::decode_value(upgraded(key)).value();
  }
};

// A simulated store, and the operator's commands.
class OperatedStore : public StoreCluster {
 public:
  using Outcome = store::Session::Outcome;
  using StoreCluster::StoreCluster;

  template <auto Job, typename... Arguments>
  Outcome attempt(Arguments&&... arguments) {
    Operator<Job> job(world.host("operator"), seeds(), arguments...);
    job.session().set_clock(world.host("operator").now(), clock());
    EXPECT_TRUE(run_until([&] { return job.session().outcome().has_value(); }, 60s));
    return job.session().outcome().value_or(Outcome());
  }
  // These must succeed. A time that is given sets the clock.
  template <auto Job, typename... Arguments>
  std::string run(Arguments&&... arguments) {
    return succeeded(attempt<Job>(arguments...));
  }
  std::string erase(const StudentId& student = "ada", WallTime time = 0) {
    if (time != 0) set_clock(time);
    return succeeded(try_to_erase(student));
  }
  nlohmann::json exported(const StudentId& student = "ada") {
    return nlohmann::json::parse(run<store::export_student>(store::Student{student}, 0));
  }
  Pages back_up(WallTime time = 0) {
    if (time != 0) set_clock(time);
    Pages pages;
    store::Ledger file = ledger();
    run<store::back_up>(file, [&](const std::string& page) { pages.push_back(page); });
    return pages;
  }
  // With whatever `ledger_text` has. Returns the report, less its line about the ledger.
  std::string restore(const Pages& pages, std::optional<store::IssuerId> configured = {}) {
    const std::string report = succeeded(try_to_restore(pages, true, configured));
    return report.substr(0, report.rfind('\n'));
  }

  std::optional<store::FirstIssuer> first_issuer() {
    run_until([&] { return client.layout().known(); });
    Time time;
    store::Task<store::IssuerAnswer> search;
    await([&](Time now) { search = store::find_first_issuer(time = now, client, {}); });
    return search.await_resume().first;
  }
  Outcome try_to_erase(const StudentId& student, bool new_ledger = false) {
    store::Ledger file = ledger();
    return attempt<store::erase_student>(store::Student{student, first_issuer()}, file, new_ledger);
  }
  Outcome try_to_restore(const Pages& pages, bool without_ledger = false,
                         std::optional<store::IssuerId> configured = {}) {
    store::BackupSummary summary{.in_ledger = ledger().erasures_under({}),
                                 .preferred_issuer = configured};
    for (const std::string& page : pages) summary.add(page);
    const auto next = [&, page = pages.begin()]() mutable {
      return page == pages.end() ? std::nullopt : std::optional(*page++);
    };
    store::Ledger file = ledger();
    return attempt<store::restore>(file, summary, next,
                                   store::RestoreConsent{without_ledger, trusts_clocks});
  }

  // As an edge saves for a new viewing, whose id is its frame here. It continues from the first
  // place, which it replaces, or else it keeps that.
  void play(Frame frame, const PositionKey& key = {"ada", 7}, bool continues = true,
            std::uint32_t browser = 0) {
    const PositionRecord known = read(key).record.value_or(PositionRecord());
    const WallTime time = client.agreed_epoch(client_host.now(), key, clock());
    // Its ticket gives it the erasure's generation, and a stamp after the first place's time.
    const std::optional<Place> first = known.first();
    const Result result =
        save(key, PlaceUpdate{.place = {.viewing = frame,
                                        .sequence = 1,
                                        .frame = frame,
                                        .time = time,
                                        .client = browser,
                                        .generation = std::max(time, known.generation)},
                              .played_after = std::max(time, first ? first->time + 1 : 1),
                              .claim = true,
                              .from = continues ? known.place() : std::nullopt});
    EXPECT_TRUE(result.quorum);
  }
  std::optional<Frame> place(const PositionKey& key = {"ada", 7}) {
    const Result result = read(key);
    EXPECT_TRUE(result.quorum);
    return result.place();
  }
  std::vector<Frame> places(const PositionKey& key = {"ada", 7}) {
    const Result result = read(key);
    EXPECT_TRUE(result.quorum);
    std::vector<Frame> frames;
    for (const Place& each : result.record.value_or(PositionRecord()).shown())
      frames.push_back(each.frame);
    return frames;
  }

  // That of the operator and of `play`. It is set to the morning of the replicas' day.
  WallTime clock() const { return clock_at_start_ + world.now().time_since_epoch() / 1us; }
  void set_clock(WallTime time) { clock_at_start_ = time - world.now().time_since_epoch() / 1us; }
  // The days up to a later one really pass.
  void set_day(Day day) {
    for (auto& [name, node] : nodes) node.days_passed += std::max(day - day_, 0);
    day_ = day;
    step_clocks_to(day);
  }
  void step_clocks_to(Day day) {
    for (auto& [name, node] : nodes) node.today = day;
    if (store::day_of_epoch(clock()) != day) set_clock(store::epoch_of_day(day) + 6h / 1us);
    world.run_for(4s);
  }

  store::Ledger ledger() {
    return {"ledger", ledger_text, [this](const std::string& lines) {
              if (ledger_is_full) throw std::runtime_error("no room");
              ledger_text += lines;
            }};
  }
  std::string ledger_text;
  bool ledger_is_full = false;
  bool trusts_clocks = false;  // In a restore.

 private:
  static std::string succeeded(const Outcome& outcome) {
    EXPECT_TRUE(outcome.success) << outcome.message;
    return outcome.message;
  }

  Day day_ = 0;
  WallTime clock_at_start_ = store::epoch_of_day(20'000);
};

}  // namespace convoy::testing
