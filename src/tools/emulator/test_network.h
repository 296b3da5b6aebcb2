#pragma once

#include <cstdint>
#include <string>
#include <vector>

// The emulator's network namespace. It has the loopback interface and TUN devices, and no way
// out. Routing rules send the TCP packets of chosen ports through a device, so programs inside use
// 127.0.0.1 as always. Failures throw std::runtime_error.

namespace convoy::emulator {

enum class Side : std::uint8_t { kViewers, kNodes, kZones };

// Moves this process, which must have no other thread, into a new namespace.
void enter_test_network();
// Makes the side's device, and returns a descriptor for each queue. Both directions of a connection
// use one queue.
std::vector<int> open_device(Side side, std::size_t queues);
// The routing table that leads to that device.
int table_of(Side side);
// Both act on the calling thread's namespace. One runs iproute2, and one writes a file in /proc.
void ip(const std::string& line);
void set(const std::string& path, const std::string& value);

// For any process inside the namespace.
bool emulates(Side side);
// From now on, connections to this port cross the side's links.
void emulate_port(Side side, int port);

}  // namespace convoy::emulator
