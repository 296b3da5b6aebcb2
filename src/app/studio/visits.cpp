#include "app/studio/visits.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace convoy::studio {
namespace {

using nlohmann::json;
using uploads::kVisits;

struct Visit {
  std::string title;
  std::uint64_t key = 0;
  std::uint64_t issued_us = 0;
  std::uint64_t expiry_s = 0;
  std::string issuer;

  bool operator==(const Visit&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Visit, title, key, issued_us, expiry_s, issuer)

std::string key_of(const Grant& grant) {
  return fmt::format("{}{:016x}", kVisits, grant.proof.student);
}

std::map<std::string, Visit> unexpired(const std::optional<uploads::Objects::Object>& object) try {
  if (!object) return {};
  std::map<std::string, Visit> visits = json::parse(object->bytes);
  const auto now = static_cast<std::uint64_t>(std::time(nullptr));
  std::erase_if(visits, [&](const auto& entry) { return entry.second.expiry_s <= now; });
  return visits;
} catch (const json::exception&) {
  return {};  // The teacher can open the course again.
}

}  // namespace

void Visits::note(const Grant& grant, const std::string& course, const std::string& title) const
    try {
  const Visit visit{title, grant.proof.key, grant.proof.issued_us, grant.proof.expiry_s, issuer_};
  for (;;) {
    const auto object = objects_.get(key_of(grant));
    auto visits = unexpired(object);
    if (std::exchange(visits[course], visit) == visit) return;
    const auto tag = object ? std::optional(object->tag) : std::nullopt;
    if (objects_.put_if(key_of(grant), json(visits).dump(), tag)) return;
  }
} catch (const std::exception& error) {
  spdlog::warn("cannot note a teacher's visit, which only a take-over needs: {}", error.what());
}

std::map<std::string, std::string> Visits::courses_of(const Grant& grant) const {
  std::map<std::string, std::string> titles;
  for (const std::string& course : grant.courses) titles[course];
  for (const auto& [course, visit] : unexpired(objects_.get(key_of(grant)))) {
    const Proof proof{
        .key = visit.key, .student = grant.proof.student, .issued_us = visit.issued_us};
    if (visit.issuer == issuer_ && !withdrawal_({.proof = proof})) titles[course] = visit.title;
  }
  return titles;
}

void Visits::forget_expired() const {
  for (const std::string& name : objects_.names(kVisits)) {
    try {
      const auto object = objects_.get(kVisits + name);
      if (object && unexpired(object).empty()) objects_.remove(kVisits + name);
    } catch (const std::system_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
}

}  // namespace convoy::studio
