#include "adapters/net/listener.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "adapters/net/http_codec.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;

constexpr int kAcceptsPerTurn = 32;
// A loop that never catches up still takes a turn this often.
constexpr Duration kLongestGivingWay = 100ms;
constexpr Duration kPauseAfterFailure = 10ms;
constexpr int kQueuedConnections = 65535;  // The kernel lowers it to net.core.somaxconn.
constexpr rlim_t kMostFilesKept = 4096;

// The kernel hands out the lowest free number, so keeping the highest numbers keeps as many files.
bool can_spare_a_file(int open_descriptor) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const int next = ::fcntl(open_descriptor, F_DUPFD_CLOEXEC, 0);
  if (next < 0) return false;
  ::close(next);
  return static_cast<rlim_t>(next) < limit.rlim_cur - std::min(limit.rlim_cur / 32, kMostFilesKept);
}

}  // namespace

Listener::Listener(asio::io_context& io, const Address& address, OnAccept on_accept)
    : acceptor_(io.get_executor()), on_accept_(std::move(on_accept)) {
  const auto target = parse_address(address);
  if (!target) {
    throw std::runtime_error(fmt::format("cannot listen on '{}': expected host:port", address));
  }
  try {
    const asio::ip::tcp::endpoint endpoint =
        *asio::ip::tcp::resolver(io).resolve(target->host, std::to_string(target->port)).begin();
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(asio::socket_base::reuse_address(true));
    acceptor_.set_option(asio::ip::tcp::no_delay(true));  // Accepted sockets inherit it.
    retry_evenly(acceptor_.native_handle());              // And this.
    acceptor_.bind(endpoint);
    acceptor_.listen(kQueuedConnections);
    acceptor_.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen on {}: {}", address, error.code().message()));
  }
  address_ = fmt::format("{}:{}", address.substr(0, address.rfind(':')),
                         acceptor_.local_endpoint().port());
}

void Listener::limit_unsent_bytes(int bytes) {
  invariant(::setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes,
                         sizeof bytes) == 0,
            "the kernel has TCP_NOTSENT_LOWAT");
}

void Listener::use_congestion_control(std::string_view name, std::string_view otherwise) {
  if (::setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(),
                   name.size()) != 0) {
    log_.warn(EventLoop::now(),
              fmt::format("{} cannot use {}, so {}: see net.ipv4.tcp_allowed_congestion_control",
                          address_, name, otherwise));
  }
}

void Listener::resend_after(Duration least_wait) {
  const auto micros = static_cast<int>(least_wait / 1us);
  if (::setsockopt(acceptor_.native_handle(), IPPROTO_TCP, kLeastTimeoutOption, &micros,
                   sizeof micros) != 0) {
    spdlog::info(
        "this kernel lacks TCP_RTO_MIN_US, so lost packets delay messages from {} longer, unless "
        "the route to its peers has `rto_min {}ms`",
        address_, least_wait / 1ms);
  }
}

Time Listener::poll(Time now) {
  if (now >= resume_at_) {
    const bool behind = caught_up_ != nullptr && !*caught_up_;
    if (behind && now < resume_at_ + kLongestGivingWay) return resume_at_ + kLongestGivingWay;
    resume_at_ = kNever;
    acceptor_.async_wait(asio::socket_base::wait_read, [this](boost::system::error_code error) {
      if (error != asio::error::operation_aborted) accept_some();
    });
  }
  return resume_at_;
}

void Listener::accept_some() {
  resume_at_ = EventLoop::now();
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    if (!can_spare_a_file(acceptor_.native_handle())) {
      if (count > 0) return;  // There may be nobody else to make room for.
      make_room_();
      return pause("the process is near its limit on open files");
    }
    const int socket =
        ::accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket < 0) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      return pause(std::generic_category().message(errno));
    }
    on_accept_(socket);
  }
}

void Listener::pause(const std::string& reason) {
  log_.warn(resume_at_, fmt::format("cannot accept on {}: {}", address_, reason));
  resume_at_ += kPauseAfterFailure;
}

}  // namespace convoy::net
