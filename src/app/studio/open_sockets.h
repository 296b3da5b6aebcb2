#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>

#include "adapters/net/strangers.h"

namespace convoy::studio {

// Keeps a server's connections to a number. To make room it breaks one as an edge would, and one
// whose request is being handled only if all are. For any thread.
class OpenSockets {
 public:
  // It must not outlive its socket.
  class Entry {
   public:
    Entry(OpenSockets& all, boost::asio::ip::tcp::socket& socket);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    void set_busy(bool busy);

   private:
    OpenSockets& all_;
    boost::asio::ip::address peer_;
    LinkId id_ = 0;
  };

  explicit OpenSockets(std::size_t most) : most_(most) {}

  // Those that are still to come too.
  void break_all();

 private:
  void break_down_to(std::size_t count);
  void forget(LinkId id);

  std::mutex mutex_;
  std::size_t most_;
  LinkId last_id_ = 0;
  std::map<LinkId, int> descriptors_;
  net::Strangers idle_;
  net::Strangers busy_;
};

}  // namespace convoy::studio
