#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "adapters/net/event_loop.h"
#include "adapters/net/socket_gauge.h"
#include "adapters/net/throttled_log.h"

namespace convoy::net {

// Threads that serve the connections of one viewer port for a loop, called their home. Each runs a
// loop of its own, and does all that concerns one socket alone: TLS, HTTP, tokens, WebSocket
// frames, reads and writes. One more reads and decrypts the links that bring video, so that they
// never wait behind viewers. Handlers are called on the home's thread, and so are these methods.
//
// A stream server's threads serve the links of its edges instead.
//
// Each side collects what it has for the other during a turn, and hands it over at the turn's end.
class SocketThreads {
 public:
  SocketThreads(EventLoop& home, const LoopOptions& options, const ViewerPort& port,
                ViewerLinkHandler& handler);
  SocketThreads(EventLoop& home, const LoopOptions& options, LinkHandler& edges);
  // The threads first write what they have been handed, as far as the sockets have room.
  ~SocketThreads();

  // Gives an accepted socket to the thread with the fewest.
  void adopt(LinkId link, int socket);

  // As in Network.
  void dial_for_video(LinkId link, const Address& address, VideoLinkHandler& handler);
  void send(LinkId link, Encoding encoding, Bytes&& message);
  void close(LinkId link) { end(link, false); }
  void reset(LinkId link) { end(link, true); }
  std::size_t backlog_bytes(LinkId link) const;
  std::optional<PathState> path(LinkId link) const;
  std::string peer_host(LinkId link) const;

  bool serves(LinkId link) const { return routes_.contains(link); }
  // As in EventLoop, for a link that it serves.
  void compose(LinkId link, EventLoop::Compose make);

  void hand_over();
  // Each thread closes a few strangers, for the sake of their files.
  void make_room();
  std::size_t room_for_greetings() const;
  // What had arrived by this time has been posted to the home.
  Time posted_until(Time now) const;
  void add_counters_to(LoopCounters& counters) const;
  std::vector<Duration> times() const;

 private:
  class Thread;
  struct Order;
  struct Event;
  struct Shared;
  struct Route {
    Thread* thread;
    std::shared_ptr<Shared> shared;     // Null while it is being dialled.
    VideoLinkHandler* video = nullptr;  // Null for a viewer's.
    std::uint64_t sent_bytes = 0;
  };

  // False if the link was not open.
  bool end(LinkId link, bool by_reset);
  void deliver(Thread& from, std::vector<Event>& events);
  const Route* open_route(LinkId link) const;

  EventLoop& home_;
  HttpHandler http_;
  LinkHandler& handler_;
  ViewerLinkHandler* viewers_ = nullptr;  // The same, on a viewer port.
  ThrottledLog log_;
  std::atomic<std::size_t> waiting_request_bytes_ = 0;
  std::vector<std::unique_ptr<Thread>> threads_;  // On a viewer port, the first is for video.
  boost::unordered_flat_map<LinkId, Route> routes_;
};

}  // namespace convoy::net
