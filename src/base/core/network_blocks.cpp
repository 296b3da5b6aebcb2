#include "base/core/network_blocks.h"

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <optional>
#include <stdexcept>
#include <string_view>

namespace convoy {
namespace {

namespace ip = boost::asio::ip;

// IPv4 addresses are kept as IPv6 has them, behind this many bits.
constexpr int kMappedPrefix = 96;

std::optional<ip::network_v6> parse_block(const std::string& text) {
  // The library lets a longer prefix length overflow.
  if (text.size() - text.find('/') > std::string_view("/128").size()) return std::nullopt;
  boost::system::error_code error;
  if (text.find(':') != std::string::npos) {
    const ip::network_v6 block = ip::make_network_v6(text, error);
    return error ? std::nullopt : std::optional(block);
  }
  const ip::network_v4 block = ip::make_network_v4(text, error);
  if (error) return std::nullopt;
  return ip::network_v6(ip::make_address_v6(ip::v4_mapped, block.address()),
                        kMappedPrefix + block.prefix_length());
}

}  // namespace

std::string check_network_block(const std::string& block) {
  return parse_block(block)
             ? ""
             : "must have blocks of addresses, such as 10.20.0.0/16 or 2001:db8::/32";
}

bool NetworkBlocks::add(const std::string& block, const std::string& name) {
  const auto parsed = parse_block(block);
  if (!parsed) throw std::invalid_argument(block + " is no block of addresses");
  auto& blocks = by_prefix_[parsed->prefix_length()];
  return blocks.try_emplace(parsed->network().to_bytes(), name).first->second == name;
}

std::string NetworkBlocks::name_of(const std::string& host) const {
  boost::system::error_code error;
  const ip::address parsed = ip::make_address(host, error);
  if (error) return {};
  const ip::address_v6 address =
      parsed.is_v6() ? parsed.to_v6() : ip::make_address_v6(ip::v4_mapped, parsed.to_v4());
  for (const auto& [prefix, blocks] : by_prefix_) {
    const auto found = blocks.find(ip::network_v6(address, prefix).network().to_bytes());
    if (found != blocks.end()) return found->second;
  }
  return {};
}

}  // namespace convoy
