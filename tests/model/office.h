#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roles/store/ledger.h"
#include "roles/store/session.h"
#include "support/places/place_judge.h"
#include "support/world/world.h"

namespace convoy::testing {

// The operator, who runs the production `erase`, `backup` and `restore` beside the devices, one
// command at a time. Asking for one while another runs does nothing.
class Office {
 public:
  // An earlier store, which was lost, had the student too. `history` says what became of it.
  Office(World& world, std::vector<Address> replicas, PlaceJudge& judge, std::uint32_t history);
  ~Office() { stop(); }

  // It is repeated until it succeeds.
  void erase();
  void back_up();
  void restore_own_backup();
  void restore_lost_store();
  // Takes note of a command that has ended, and says whether none runs.
  bool idle();

  Duration clock_error{};
  std::uint64_t erasures = 0;
  std::uint64_t restores = 0;

 private:
  using Pages = std::vector<std::string>;
  enum class Job : std::uint8_t { kErase, kBackUp, kRestore };

  void run(Job job, const std::function<store::Session::Command(store::Session&)>& command);
  void run_erase();
  void restore(const Pages& pages);
  void stop();

  World& world_;
  Host& host_;
  std::vector<Address> replicas_;
  PlaceJudge& judge_;
  const Pages& lost_store_;
  std::string ledger_text_;
  Pages backup_;
  Pages unfinished_backup_;
  Job job_{};
  std::optional<store::Ledger> file_;
  std::optional<store::Session> session_;
  store::Task<> running_;
};

}  // namespace convoy::testing
