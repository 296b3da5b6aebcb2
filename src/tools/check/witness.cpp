#include "tools/check/witness.h"

namespace convoy::check {
namespace {

// A bad window is filed when the last one that overlaps it has ended.
constexpr Duration kMemory = 3 * kRateWindow;

}  // namespace

void Witness::served_by(Duration time, std::string_view edge, std::string_view stream_server) {
  Service service{Address(edge), std::string(stream_server), time};
  if (!services_.empty()) services_.back().to = time;
  std::erase_if(services_, [&](const Service& past) { return past.to < time - kMemory; });
  services_.push_back(std::move(service));
}

void Witness::left_stream_server(Duration time) {
  if (!services_.empty()) served_by(time, services_.back().edge, "");
}

void Witness::note(Duration time, std::string_view event) {
  std::erase_if(events_, [&](const auto& past) { return past.first < time - kMemory; });
  events_.emplace_back(time, event);
}

void Witness::violation(Promise promise, Duration time, std::string what) {
  findings.add(describe(promise, time, std::move(what)));
}

void Witness::delay(Promise promise, Duration from, Duration to, std::string what,
                    const std::vector<Address>& asked) {
  Violation violation = describe(promise, from, std::move(what));
  violation.until = to;
  violation.path = {asked.begin(), asked.end()};
  for (const Service& service : services_) {
    if (service.from >= from && !service.stream_server.empty()) add_to_path(service, violation);
  }
  findings.add(Suspicion{.violation = std::move(violation)});
}

void Witness::suspicion(Promise promise, Duration time, std::string what, Duration from,
                        Duration to, NoQuorum no_quorum) {
  findings.add(Suspicion{describe(promise, time, std::move(what)), from, to,
                         services_since(from - kRecoveryLimit), /*slide=*/{}, no_quorum});
}

Violation Witness::describe(Promise promise, Duration time, std::string what) const {
  Violation violation{promise, time, student_, lecture, {}, {}, std::move(what)};
  const auto service = std::ranges::find_if(services_, [&](auto& s) { return s.to > time; });
  if (service != services_.end()) {
    violation.edge = service->edge;
    violation.stream_server = service->stream_server;
  }
  violation.until = time;
  violation.last_quorum = last_quorum;
  const Duration from = time - kInFlight;
  const Duration to = time + kRateWindow;
  for (const Service& each : services_since(from)) {
    if (each.from <= to) add_to_path(each, violation);
  }
  for (const auto& [at, event] : events_) {
    if (at >= from && at <= to) violation.beside.insert(event);
  }
  return violation;
}

std::vector<Service> Witness::services_since(Duration time) const {
  return {std::ranges::find_if(services_, [&](auto& s) { return s.to >= time; }), services_.end()};
}

}  // namespace convoy::check
