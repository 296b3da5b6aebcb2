// Times the steps that a viewer's bytes cannot avoid, each by itself, for the rooflines of
// docs/viewer-cost.md. Prints microseconds of processor time for a second of video at 1.5 Mbit/s,
// as one line of JSON.

#include <arpa/inet.h>
#include <isa-l/crc.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cmath>
#include <cstdio>
#include <cstring>
#include <iostream>
#include <nlohmann/json.hpp>
#include <span>
#include <thread>

#include "adapters/crypto/aes_gcm.h"
#include "base/core/invariant.h"

namespace convoy {
namespace {

constexpr std::size_t kSecondBytes = 187'500;
constexpr std::size_t kRunsInSecond = 3;
constexpr std::size_t kRunBytes = kSecondBytes / kRunsInSecond;
constexpr std::size_t kMessagesInSecond = 5;
constexpr std::size_t kBytesBeyondCache = 512 << 20;
constexpr std::size_t kViewers = 2000;
constexpr int kRounds = 10'000;

double thread_micros() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

double micros_for(std::size_t times, auto step) {
  const double start = thread_micros();
  for (std::size_t count = 0; count < kRounds * times; ++count) step(count);
  return (thread_micros() - start) / kRounds;
}

std::array<int, 2> connected_sockets() {
  sockaddr_in address{AF_INET, 0, in_addr{htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const int dialler = ::socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  ::setsockopt(dialler, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(dialler, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  invariant(::bind(listener, name, size) == 0 && ::listen(listener, 1) == 0 &&
                ::getsockname(listener, name, &size) == 0 && ::connect(dialler, name, size) == 0,
            "loopback works");
  const int accepted = ::accept(listener, nullptr, nullptr);
  ::close(listener);
  return {dialler, accepted};
}

// Where the processor's cache has nothing.
std::size_t cold_offset(std::size_t count) {
  return count * 7919 % (kBytesBeyondCache / kSecondBytes) * kSecondBytes;
}

// The sender's time and the receiver's.
std::pair<double, double> cross_node_link(auto send_run) {
  const auto [from, to] = connected_sockets();
  double receiving = 0;
  std::jthread receiver([&, socket = to] {
    std::string space(kRunBytes, '\0');
    receiving = micros_for(kRunsInSecond,
                           [&](auto) { ::recv(socket, space.data(), space.size(), MSG_WAITALL); });
  });
  const double sending =
      micros_for(kRunsInSecond, [&, socket = from](auto count) { send_run(socket, count); });
  receiver.join();
  return {sending, receiving};
}

// Viewers read in between, untimed, so nobody has to be woken.
double write_to_viewers(std::span<const std::array<int, 2>> viewers, std::size_t message_bytes) {
  constexpr std::size_t kInTurn = 50;
  std::string message(message_bytes, 'x');
  double micros = 0;
  for (std::size_t sent = 0; sent < kRounds * kMessagesInSecond; sent += kInTurn) {
    const auto turn = viewers.subspan(sent % viewers.size(), kInTurn);
    micros -= thread_micros();
    for (const auto& [edge, viewer] : turn) ::send(edge, message.data(), message.size(), 0);
    micros += thread_micros();
    for (const auto& [edge, viewer] : turn)
      ::recv(viewer, message.data(), message.size(), MSG_WAITALL);
  }
  return micros / kRounds;
}

void measure() {
  std::string run(kRunBytes + crypto::AesGcm::kTagBytes, 'x');
  std::string memory(kBytesBeyondCache, 'y');
  const crypto::AesGcm cipher(std::string(16, 'k'));
  const auto seal_to = [&](char* place) { cipher.seal({}, {}, {run.data(), kRunBytes}, place); };
  const int file = ::fileno(std::tmpfile());
  invariant(::write(file, memory.data(), memory.size()) == std::ssize(memory),
            "there is disk space");

  nlohmann::ordered_json result;
  result["read_and_checksum"] = micros_for(1, [&](auto count) {
    char* block = &memory[cold_offset(count)];
    invariant(::pread(file, block, kSecondBytes, cold_offset(count)) > 0, "the file can be read");
    crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(block), kSecondBytes);
  });
  result["checksum"] = micros_for(kRunsInSecond, [&](auto) {
    crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(run.data()), kRunBytes);
  });
  result["cipher"] = micros_for(kRunsInSecond, [&](auto) { seal_to(run.data()); });
  result["cipher_to_memory"] =
      micros_for(kRunsInSecond, [&](auto count) { seal_to(&memory[cold_offset(count)]); });
  result["from_memory"] = micros_for(
      kRunsInSecond, [&](auto count) { memory.copy(run.data(), kRunBytes, cold_offset(count)); });
  const auto [sending, receiving] =
      cross_node_link([&](int socket, auto) { ::send(socket, run.data(), kRunBytes, 0); });
  result["node_link_sender"] = sending;
  result["node_link_receiver"] = receiving;
  result["node_link_sendfile"] = cross_node_link([&](int socket, auto count) {
                                   auto offset = static_cast<off_t>(cold_offset(count));
                                   ::sendfile(socket, file, &offset, kRunBytes);
                                 }).first;

  const rlimit files{3 * kViewers, 3 * kViewers};
  invariant(::setrlimit(RLIMIT_NOFILE, &files) == 0, "enough files may be open");
  std::vector<std::array<int, 2>> viewers(kViewers);
  std::ranges::generate(viewers, connected_sockets);
  result["viewer_writes"] = write_to_viewers(viewers, kSecondBytes / kMessagesInSecond);
  result["one_small_write"] = write_to_viewers(viewers, 1000) / kMessagesInSecond;
  result["one_wake_up"] = micros_for(1, [](auto) { ::usleep(200); });
  for (auto& micros : result) micros = std::round(micros.get<double>() * 10) / 10;
  std::cout << result << '\n';
}

}  // namespace
}  // namespace convoy

int main() {
  try {
    convoy::measure();
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "roofline: " << error.what() << '\n';
    return 2;
  }
}
