#include "tools/check/start_checker.h"

#include <fmt/format.h>

namespace convoy::check {

void StartChecker::owe_frame(Duration time, const char* action) {
  withdraw(time);
  owed_ = Owed{time, action};
}

void StartChecker::on_absorbed() {
  if (owed_) owed_->absorbed = true;
}

void StartChecker::on_asked(std::string_view edge) {
  if (owed_) owed_->asked.emplace_back(edge);
}

void StartChecker::on_dialled() {
  if (owed_ && owed_->asked.size() == 1) owed_->first_dialled = true;
}

void StartChecker::on_first_frame(Duration time) {
  if (!owed_) return;
  Findings& findings = witness_.findings;
  const Duration wait = time - owed_->since;
  if (owed_->absorbed) {
    findings.first_frame_from_buffer.add(wait);
  } else {
    findings.first_frame.add(wait);
    const std::string way = fmt::format("{}_connection{}", owed_->first_dialled ? "new" : "open",
                                        owed_->asked.size() > 1 ? "_hedged" : "");
    findings.first_frame_by_way[way].add(wait);
    if (wait > kSlowStart) findings.slow_starts.add(owed_->since, 1);
  }
  settle(time, "got its first frame", true);
}

void StartChecker::on_refused(Duration time, std::string_view reason, Duration retry) {
  // That is the player's own word for getting no answer, which is no refusal.
  if (reason == "unreachable") return settle(time, "had reached no edge", false);
  ++witness_.findings.refusals[std::string(reason)];
  if (retry <= 0s && reason != "not_found" && reason != "forbidden") {
    witness_.violation(Promise::kStart, time, "a refusal came without a time to retry");
  }
  settle(time, "was refused", true);
}

void StartChecker::withdraw(Duration time) {
  if (owed_ && time - owed_->since <= kStartLimit) ++witness_.findings.overtaken;
  settle(time, "still had no frame", true);
}

void StartChecker::settle(Duration time, const char* outcome, bool kept) {
  if (!owed_) return;
  const Owed owed = std::move(*owed_);
  owed_.reset();
  if (kept && time - owed.since <= kStartLimit) return;
  witness_.delay(Promise::kStart, owed.since, time,
                 fmt::format("a {} {} after {:.0f} ms", owed.action, outcome,
                             1e3 * to_seconds(time - owed.since)),
                 owed.asked);
}

}  // namespace convoy::check
