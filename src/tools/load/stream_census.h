#pragma once

#include "adapters/net/event_loop.h"
#include "protocol/routing/cluster_map.h"
#include "tools/load/measurement.h"

namespace convoy::load {

// One reading of a stream server's or an edge's counters, which rise from the start of its process.
struct ServerSample {
  Duration time{};
  double streams = 0;
  double stream_seconds = 0;
  double lecture_stream_seconds = 0;
  double payload_bytes = 0;
  double message_bytes = 0;
  double crossing_stream_seconds = 0;
  double crossing_bytes = 0;
  double memory_seconds = 0;
};

// Shares out what was sent between two readings of one server, which may have restarted.
void add_between(const ServerSample& before, const ServerSample& after, ServerCounts& counts);

// Reads the counters of all stream servers, or of all edges, at each whole second of the run. What
// a server sends in the last part of a second before it is killed is lost with it.
class StreamCensus : public Actor {
 public:
  StreamCensus(net::EventLoop& loop, NodeRole role, const std::vector<Address>& admin_addresses,
               std::string token, net::Tls tls, LectureId top_lecture, Time start);

  Time poll(Time now) override;
  const ServerCounts& counts() const { return counts_; }
  // At the last reading, of the servers that gave one.
  double streams_now() const;

 private:
  struct Server {
    std::string url;
    std::optional<ServerSample> last;
    LinkId link = 0;
    bool asking = false;
    bool answering = false;
  };

  void on_answer(Server& server, const net::HttpResult& result);

  net::EventLoop& loop_;
  NodeRole role_;
  std::string token_;
  net::Tls tls_;
  Time start_;
  Time next_round_;
  std::vector<Server> servers_;
  ServerCounts counts_;
};

}  // namespace convoy::load
