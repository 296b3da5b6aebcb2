#pragma once

#include <map>
#include <memory>

#include "base/core/network.h"
#include "protocol/routing/member.h"
#include "roles/director/election.h"
#include "roles/director/library_record.h"
#include "roles/director/member_record.h"
#include "roles/director/rival_watch.h"
#include "roles/director/zone_outlook.h"

namespace convoy {

class Leader;

// One director process. It stands by as an ordinary member, and runs a Leader while it is elected.
// Give it the node links accepted on config.self.address. It must outlive etcd's pending replies.
class Director : public Actor, public LinkHandler {
 public:
  Director(Network& network, Etcd& etcd, const MemberConfig& config,
           std::vector<ZoneName> etcd_zones = {});
  ~Director() override;

  // Null unless this director is elected and has taken over.
  Leader* leader();
  const Member& member() const { return member_; }
  void announce_leaving() { member_.drain_self(); }
  bool etcd_answers() const { return election_.etcd_answers(); }
  // Only a director that stands for election calls etcd, and so knows.
  std::vector<std::string> silent_etcd_members() const { return etcd_.silent_members(); }
  // Empty unless it leads.
  std::vector<ZoneOutlook> outlooks(Time now) const;
  // Whether the next director would learn the node's latest order: from etcd, or while that is
  // away, from the node.
  bool keeps_order(const Roster::Entry& node) const;
  // Whether the next director would not learn of that node from etcd.
  bool has_forgotten(const NodeName& name) const { return record_.lacks(name); }

  Time poll(Time now) override;
  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  void tick(Time now);

  Network& network_;
  const Etcd& etcd_;
  NodeName name_;
  double reserve_nodes_;
  std::vector<ZoneName> etcd_zones_;
  Member member_;
  Election election_;
  MemberRecord record_;
  LibraryRecord library_record_;
  RivalWatch rivals_;
  std::unique_ptr<Leader> leader_;
  std::map<LinkId, Time> waiting_;  // Members who called while it was not elected, and since when.
  Time next_tick_{};
};

}  // namespace convoy
