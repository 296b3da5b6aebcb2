#include "adapters/net/listener.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "adapters/net/http_codec.h"
#include "adapters/net/stall.h"
#include "adapters/net/stopwatch.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;

constexpr int kAcceptsPerTurn = 256;
constexpr std::size_t kMostWaiting = 10'000;
constexpr std::size_t kLeastQueuedInKernel = 2 * Listener::kGreetingsPerTurn;
constexpr Duration kLookForRoom = 1ms;
constexpr Duration kPauseAfterFailure = 10ms;
constexpr rlim_t kMostFilesKept = 4096;

// The kernel hands out the lowest free number, so keeping the highest numbers keeps as many files.
rlim_t first_file_kept() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min(limit.rlim_cur / 32, kMostFilesKept);
}

bool can_spare_a_file(int open_descriptor, rlim_t first_kept) {
  const int next = ::fcntl(open_descriptor, F_DUPFD_CLOEXEC, 0);
  if (next < 0) return false;
  ::close(next);
  return static_cast<rlim_t>(next) < first_kept;
}

}  // namespace

Listener::Listener(asio::io_context& io, const Address& address, LinkId& last_id,
                   OnAccept on_accept)
    : acceptor_(io.get_executor()), last_id_(last_id), on_accept_(std::move(on_accept)) {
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
    fit_kernels_queue();
    acceptor_.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen on {}: {}", address, error.code().message()));
  }
  address_ = fmt::format("{}:{}", address.substr(0, address.rfind(':')),
                         acceptor_.local_endpoint().port());
}

Listener::~Listener() {
  for (const Waiting& waiting : waiting_) ::close(waiting.socket);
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
  const Time next_greeting = greet_some(now);
  if (waiting_.size() == kMostWaiting) return next_greeting;
  if (now >= resume_at_) {
    resume_at_ = kNever;
    acceptor_.async_wait(asio::socket_base::wait_read, [this](boost::system::error_code error) {
      if (error == asio::error::operation_aborted) return;
      accept_some();
      // With no crowd, their handshakes begin in this turn.
      if (waiting_.size() <= kGreetingsPerTurn) greet_some(EventLoop::now());
    });
  }
  return std::min(resume_at_, next_greeting);
}

Time Listener::greet_some(Time now) {
  if (waiting_.empty()) return kNever;
  giving_way_since_ = std::min(giving_way_since_, now);
  if (caught_up_ == nullptr || *caught_up_ || now >= giving_way_since_ + kStall) {
    giving_way_since_ = kNever;
    const std::size_t staying = waiting_.size() - std::min(room_(), waiting_.size());
    for (const auto [link, socket] : std::span(waiting_).subspan(staying)) on_accept_(link, socket);
    waiting_.resize(staying);
  }
  fit_kernels_queue();
  return waiting_.empty() ? kNever : now + kLookForRoom;
}

// It holds little more than there is room for here. In a lasting overload it is therefore short and
// fresh, and the kernel ignores the excess, whose TCP tries again. Accepting and closing them would
// take a fifth of the time. net.core.somaxconn bounds the queue too.
void Listener::fit_kernels_queue() {
  acceptor_.listen(static_cast<int>(kLeastQueuedInKernel + kMostWaiting - waiting_.size()));
}

void Listener::accept_some() {
  const Stopwatch watch(&spent_);
  resume_at_ = EventLoop::now();
  const rlim_t first_kept = first_file_kept();
  for (int count = 0; count < kAcceptsPerTurn && waiting_.size() < kMostWaiting; ++count) {
    if (!can_spare_a_file(acceptor_.native_handle(), first_kept)) {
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
    waiting_.push_back({++last_id_, socket});
  }
}

void Listener::pause(const std::string& reason) {
  log_.warn(resume_at_, fmt::format("cannot accept on {}: {}", address_, reason));
  resume_at_ += kPauseAfterFailure;
}

}  // namespace convoy::net
