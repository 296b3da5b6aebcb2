#include "roles/director/election.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace convoy {
namespace {

constexpr Duration kLeaseLifetime = 2s;  // The shortest that etcd grants.

}  // namespace

void Election::poll(Time now, bool standing) {
  if (!standing) elected_ = false;
  if (!standing || busy_ || now < next_round_) return;
  busy_ = true;
  next_round_ = now + kLeaseLifetime / 5;
  if (lease_) {
    renew(*lease_);
  } else {
    grant();
  }
}

void Election::grant() {
  etcd_.grant(kLeaseLifetime, [this](std::optional<Etcd::Lease> lease) {
    lease_ = lease;
    if (!lease) return finish(false);
    claim(*lease);
  });
}

void Election::renew(Etcd::Lease lease) {
  etcd_.keep_alive(lease, [this, lease](std::optional<bool> exists) {
    if (!exists) return finish(false);
    if (!*exists) return grant();
    claim(lease);
  });
}

void Election::claim(Etcd::Lease lease) {
  etcd_.claim(kKey, name_, lease, [this](const std::optional<std::string>& holder) {
    if (holder && !holder->empty()) elected_ = *holder == name_;
    finish(holder.has_value());
  });
}

void Election::finish(bool answered) {
  busy_ = false;
  if (std::exchange(etcd_answers_, answered) == answered) return;
  if (answered) {
    spdlog::info("etcd answers again");
  } else {
    spdlog::warn("etcd does not answer; an elected director carries on, but none can be elected");
  }
}

}  // namespace convoy
