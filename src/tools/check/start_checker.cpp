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

void StartChecker::on_deferred() {
  if (owed_) owed_->deferred = true;
}

void StartChecker::on_asked(Duration time, std::string_view edge) {
  if (owed_) owed_->asked[Address(edge)] = time;
}

void StartChecker::on_answered(Duration time, std::string_view edge, Duration opened,
                               Duration round_trip) {
  if (!owed_) return;
  const auto asked = owed_->asked.find(edge);
  if (asked == owed_->asked.end()) return;
  owed_->answer = {asked->first, asked->second, opened, time, round_trip};
}

void StartChecker::on_dialled() {
  if (owed_ && owed_->asked.size() == 1) owed_->first_dialled = true;
}

void StartChecker::on_first_frame(Duration time) {
  if (!owed_) return;
  if (owed_->absorbed) {
    witness_.findings.first_frame_from_buffer.add(time - owed_->since);
  } else {
    file_wait(*owed_, time);
  }
  if (owed_->deferred && owed_->absorbed && time - owed_->since <= kStartLimit) {
    unanswered_ = std::make_unique<Owed>(std::move(*owed_));
    return owed_.reset();
  }
  settle(time, "got its first frame", true);
}

void StartChecker::file_wait(const Owed& owed, Duration shown) {
  Findings& findings = witness_.findings;
  const Duration wait = shown - owed.since;
  const bool slow = wait > kSlowStart;
  findings.first_frame.add(wait);
  const std::string way = fmt::format("{}_connection{}", owed.first_dialled ? "new" : "open",
                                      owed.asked.size() > 1 ? "_hedged" : "");
  findings.first_frame_by_way[way].add(wait);
  findings.first_frame_by_action[owed.action].add(wait);
  if (slow) findings.slow_starts.add(owed.since, 1);
  if (!owed.answer) return;
  const Answer& answer = *owed.answer;
  if (slow) ++findings.slow_starts_by_edge[answer.edge];
  if (const auto& own = witness_.rules.own_edges; !own.empty()) {
    findings.listed_starts.count(owed.since, own.contains(answer.edge));
  }
  const auto file = [&](const char* stage, Duration taken) {
    findings.start_stages[stage].add(taken);
    if (slow) findings.slow_start_stages[stage].add(taken);
  };
  if (answer.asked > owed.since) file("before_asking", answer.asked - owed.since);
  if (answer.opened > answer.asked) {
    file("opening", answer.opened - answer.asked);
    file("answer_after_opening", answer.admitted - answer.opened);
  } else {
    file("answer_when_open", answer.admitted - answer.asked);
  }
  file("frame", shown - answer.admitted);
  file("tcp_round_trip", answer.round_trip);
}

void StartChecker::on_refused(Duration time, std::string_view reason, Duration retry) {
  // That is the player's own word for getting no answer, which is no refusal.
  if (reason == "unreachable") return settle(time, "had reached no edge", false);
  ++witness_.findings.refusals[std::string(reason)];
  witness_.findings.refusals_by_time.add(time, 1);
  if (retry <= 0s && reason != "not_found" && reason != "forbidden") {
    witness_.violation(Promise::kStart, time, "a refusal came without a time to retry");
  }
  settle(time, "was refused", true);
}

void StartChecker::withdraw(Duration time) {
  if (owed_ && time - owed_->since <= kStartLimit) ++witness_.findings.overtaken;
  settle(time, unanswered_ ? "still had no frame at the chosen speed" : "still had no frame", true);
}

void StartChecker::settle(Duration time, const char* outcome, bool kept) {
  if (const auto unanswered = std::move(unanswered_)) owed_ = std::move(*unanswered);
  if (!owed_) return;
  const Owed owed = std::move(*owed_);
  owed_.reset();
  if (kept && time - owed.since <= kStartLimit) return;
  std::vector<Address> asked;
  asked.reserve(owed.asked.size());
  for (const auto& [edge, when] : owed.asked) asked.push_back(edge);
  witness_.delay(Promise::kStart, owed.since, time,
                 fmt::format("a {} {} after {:.0f} ms", owed.action, outcome,
                             1e3 * to_seconds(time - owed.since)),
                 asked);
}

}  // namespace convoy::check
