#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace convoy::emulator {

class Links;

// Zones are numbered from 1. These addresses are on any loopback interface too.
std::string host_of_nodes(int zone);
std::string host_for_viewers(int zone);  // Where its edges listen for them.
std::string network_of_students(int zone);

// A network namespace for each zone, joined by a router in another, with no way out. Whatever dials
// a host for viewers is a student of its zone, and all else is one of its nodes. Traffic inside a
// zone stays on its loopback interface, and only packets that must be delayed pass the emulator.
// Failures throw std::runtime_error.
class ZoneNetwork {
 public:
  using RoundTrips = std::map<std::pair<int, int>, Duration>;  // The lower zone comes first.

  // Moves this process, which must have no other thread, to the router for good.
  ZoneNetwork(int zones, const RoundTrips& round_trips);
  ZoneNetwork(const ZoneNetwork&) = delete;
  ZoneNetwork& operator=(const ZoneNetwork&) = delete;
  ~ZoneNetwork();

  // Calls `action` in the zone, where any process that it starts stays.
  void visit(int zone, const std::function<void()>& action) const;

  // If so, a child process must call `delay`, which returns at SIGTERM.
  bool has_delays() const { return links_ != nullptr; }
  void delay();

  // From now on its nodes' packets to and from other zones' nodes vanish,
  void isolate(int zone);
  // or those to and from all students too. Its students still reach the other zones.
  void cut_off(int zone);
  void heal();

  // The router's devices, one towards each zone.
  std::vector<std::string> devices() const;

 private:
  int zones() const { return static_cast<int>(namespaces_.size()) - 1; }
  void connect(int zone);

  std::vector<int> namespaces_;  // The router's is the first.
  std::unique_ptr<Links> links_;
};

}  // namespace convoy::emulator
