// Tells a stall of the machines or the network from one of Convoy's, with none of Convoy's code.
//
//   bare_probe HOST INTERFACE PORT [PEER PERIOD_MS]...
//
// Each line that it prints is KIND UNIX_TIME MILLISECONDS DETAIL. scripts/hosts/stalls.py reads
// them.
//
//   stopped  CORE                       A timer on that core rang this late.
//   held     PEER                       A datagram took this much longer than the quickest.
//   lost     PEER                       From the first to the last of a row of lost datagrams.
//   silent   PEER                       Nothing has come since the datagram that was sent then.
//   used     BUSY IDLE STOLEN PACKETS   The cores' ticks, and packets sent or received, meanwhile.

#include <iostream>
#include <thread>

#include "machine.h"
#include "paths.h"

namespace probe {
namespace {

constexpr Duration kTurn = 20ms;
constexpr int kTurnsPerReading = 5;

[[noreturn]] void run(const std::vector<std::string>& arguments) {
  if (arguments.size() < 3 || arguments.size() % 2 == 0) {
    throw std::invalid_argument("usage: bare_probe HOST INTERFACE PORT [PEER PERIOD_MS]...");
  }
  Paths paths(arguments[0], arguments[1], arguments[2]);
  for (std::size_t i = 3; i < arguments.size(); i += 2) {
    paths.add(arguments[i], std::max<Duration>(std::stoi(arguments[i + 1]) * 1ms, kTurn));
  }
  Meter meter;
  for (const int core : usable_cores()) std::thread(watch_core, core).detach();
  Time due = Clock::now();
  for (std::int64_t turn = 1;; ++turn) {
    const Time now = Clock::now();
    paths.receive();
    paths.send(now);
    if (turn % kTurnsPerReading == 0) {
      meter.read(now);
      std::fflush(stdout);
    }
    due = std::max(due + kTurn, now);
    std::this_thread::sleep_until(due);
  }
}

}  // namespace
}  // namespace probe

int main(int argc, char** argv) try {
  probe::run({argv + 1, argv + argc});
} catch (const std::exception& error) {
  std::cerr << "bare_probe: " << error.what() << '\n';
  return 2;
}
