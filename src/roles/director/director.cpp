#include "roles/director/director.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/routing/control_link.h"
#include "roles/director/leader.h"

namespace convoy {
namespace {

constexpr Duration kTickInterval = 100ms;

}  // namespace

Director::Director(Network& network, Etcd& etcd, const MemberConfig& config,
                   std::vector<ZoneName> etcd_zones)
    : network_(network),
      etcd_(etcd),
      name_(config.self.name),
      reserve_nodes_(config.reserve_nodes),
      etcd_zones_(std::move(etcd_zones)),
      member_(network, config),
      election_(etcd, name_ + " at " + config.self.address),
      record_(etcd),
      library_record_(etcd),
      rivals_(network, config.directors, name_) {}

Director::~Director() = default;

Leader* Director::leader() {
  return leader_ && leader_->has_taken_over() ? leader_.get() : nullptr;
}

std::vector<ZoneOutlook> Director::outlooks(Time now) const {
  if (!leader_ || !leader_->has_taken_over()) return {};
  return zone_outlooks(now, leader_->roster(), leader_->health(), etcd_zones_, etcd_answers(),
                       silent_etcd_members().size());
}

bool Director::keeps_order(const Roster::Entry& node) const {
  return record_.holds_order(node) ||
         (!etcd_answers() && node.alive && node.order_version_heard == node.order_version);
}

Time Director::poll(Time now) {
  if (now >= next_tick_) {
    next_tick_ = now + kTickInterval;
    tick(now);
  }
  return std::min(member_.poll(now), next_tick_);
}

void Director::tick(Time now) {
  // A director that hears another at work does not stand, whatever has become of that one's lease.
  election_.poll(now, !member_.joined() || member_.director() == name_);
  const std::size_t rivals_members = rivals_.poll(now, leader_ && !election_.etcd_answers());
  if (leader_ && rivals_members > leader_->roster().count_heard(now)) election_.resign();
  if (election_.elected() && !leader_) {
    spdlog::info("{} is elected", name_);
    leader_ = std::make_unique<Leader>(network_, now, name_, member_.router().map(),
                                       member_.cluster_clock(now), reserve_nodes_);
    leader_->editions().take(member_.editions());
    record_.reset();
    library_record_.reset();
    for (const auto& [link, since] : std::exchange(waiting_, {})) leader_->on_open(now, link);
  } else if (!election_.elected() && leader_) {
    spdlog::warn("{} steps down for another director", name_);
    leader_->close_links();
    leader_.reset();
  }
  std::erase_if(waiting_, [&](const auto& entry) {
    const bool abandoned = now - entry.second > control::kLongestWait;
    if (abandoned) network_.close(entry.first);
    return abandoned;
  });
  if (!leader_) return;
  record_.poll(now, leader_->roster());
  library_record_.poll(now, leader_->editions());
  leader_->tick(now);
}

void Director::on_open(Time now, LinkId link) {
  if (leader_) {
    leader_->on_open(now, link);
  } else {
    waiting_[link] = now;
  }
}

void Director::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  if (leader_) leader_->on_message(now, link, encoding, message);
}

void Director::on_close(Time now, LinkId link) {
  waiting_.erase(link);
  if (leader_) leader_->on_close(now, link);
}

}  // namespace convoy
