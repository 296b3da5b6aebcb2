#pragma once

#include <memory>

#include "core/network.h"
#include "director/etcd.h"
#include "routing/member.h"

namespace convoy {

class Election;
class Leader;

// One director process. It stands by as an ordinary member, and runs a Leader while it is elected.
// Give it the node links accepted on config.self.address. It must outlive etcd's pending replies.
class Director : public Actor, public LinkHandler {
 public:
  Director(Network& network, Etcd& etcd, const MemberConfig& config);
  ~Director() override;

  // Null unless this director is elected and has taken over.
  Leader* leader();
  const Member& member() const { return member_; }

  Time poll(Time now) override;
  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  Network& network_;
  NodeName name_;
  Member member_;
  std::unique_ptr<Election> election_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace convoy
