#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>

namespace convoy {

// What is wrong with a block of IPv4 or IPv6 addresses as text, or an empty string.
std::string check_network_block(const std::string& block);

// Blocks of addresses, each with a name. Any number of threads may read it.
class NetworkBlocks {
 public:
  // False if the block has another name already. Throws std::invalid_argument if it is malformed.
  bool add(const std::string& block, const std::string& name);
  // The name of the smallest block with this address. Empty if there is none, or it is no address.
  std::string name_of(const std::string& host) const;
  bool empty() const { return by_prefix_.empty(); }

 private:
  std::map<int, std::map<std::array<unsigned char, 16>, std::string>, std::greater<>> by_prefix_;
};

}  // namespace convoy
