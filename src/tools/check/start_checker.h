#pragma once

#include <memory>
#include <string_view>

#include "tools/check/witness.h"

namespace convoy::check {

// Promise 3: an action gets its first frame, or a refusal, within 500 ms.
class StartChecker {
 public:
  explicit StartChecker(Witness& witness) : witness_(witness) {}

  // `action` names it in messages, and must outlive the checker.
  void owe_frame(Duration time, const char* action);
  void on_absorbed();
  // The frame is owed as before. If the buffer shows it, an answer about the speed still is.
  void on_deferred();
  void on_asked(Duration time, std::string_view edge);
  void on_answered(Duration time, std::string_view edge, Duration opened, Duration round_trip);
  void on_dialled();
  void on_first_frame(Duration time);
  void on_refused(Duration time, std::string_view reason, Duration retry);
  // Another action, the lecture's end or the run's end: no frame is owed any more.
  void withdraw(Duration time);
  // For the cluster to admit it, rather than for the buffer to show it.
  bool unabsorbed() const { return owed_ && !owed_->absorbed; }
  bool waiting() const { return owed_.has_value(); }

 private:
  struct Answer {
    Address edge;
    Duration asked;
    Duration opened;
    Duration admitted;
    Duration round_trip;
  };
  struct Owed {
    Duration since;
    const char* action;
    bool absorbed = false;
    bool deferred = false;
    std::map<Address, Duration, std::less<>> asked;  // Each edge, and when it was last asked.
    std::optional<Answer> answer;
    bool first_dialled = false;  // The first edge that was asked needed a new connection.
  };

  void file_wait(const Owed& owed, Duration shown);
  void settle(Duration time, const char* outcome, bool kept);

  Witness& witness_;
  std::optional<Owed> owed_;
  std::unique_ptr<Owed> unanswered_;  // Shown in time, but at the old speed.
};

}  // namespace convoy::check
