#pragma once

#include <netinet/in.h>

#include <map>
#include <optional>

#include "record.h"

namespace probe {

// Trades numbered, stamped datagrams with the probes on other hosts, and records what befalls those
// that come this way. Everything throws std::runtime_error.
class Paths {
 public:
  Paths(std::string host, const std::string& interface, std::string port);

  // The peer must name this host with the same period.
  void add(const std::string& peer, Duration period);
  void receive();
  void send(Time now);

 private:
  struct Stamp {
    std::int64_t sequence = 0;
    Time sent;  // On the sender's clock.
  };
  struct Peer {
    sockaddr_in address;
    Duration period;
    Time next_send;
    std::int64_t sent = 0;

    std::optional<Stamp> last;
    Time heard;
    bool silent = false;
    // The quickest transit, with the difference between the clocks, in this spell and the last.
    Duration quickest{};
    Duration quickest_before{};
    Time spell_end;

    Time sent_at(const Stamp& stamp) const {
      return stamp.sent + std::min(quickest, quickest_before);
    }
  };

  static void on_datagram(Time now, const std::string& name, Peer& peer, const Stamp& stamp);

  std::string host_;
  std::string port_;
  int socket_;
  std::map<std::string, Peer, std::less<>> peers_;
};

}  // namespace probe
