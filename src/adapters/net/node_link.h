#pragma once

#include "adapters/net/connection.h"
#include "adapters/net/throttled_log.h"

// A link between nodes. Each end first proves that it knows the cluster secret:
//
//   acceptor: "convoy/1", A                      A and D are 32 random bytes
//   dialler:  D, HMAC(secret, "dial" A D)
//   acceptor: HMAC(secret, "accept" A D)
//
// The dialler goes first, so a stranger who connects learns nothing that depends on the secret.
// An end that encrypts begins its random bytes with "tls 1.3 ". If both do, TLS follows, and if
// only one does, the link closes. The proofs cover these marks, so nobody between two nodes can
// alter them.
//
// Then each message is its length in four big-endian bytes, and its content.
//
// On an HTTP port all this follows a request for kNodeLinkPath, which gets no other answer.

namespace convoy::net {

// Shared by the links of one loop.
struct NodeLinkContext {
  const std::string& secret;
  Tls tls;  // From make_shared_key_tls. Null if this node does not encrypt.
  LoopCounters& counters;
  ThrottledLog log;
};

enum class NodeRole : std::uint8_t { kDialler, kAcceptor };

// A dialler sends `request` before anything else.
std::unique_ptr<Protocol> make_node_link(NodeRole role, NodeLinkContext& context,
                                         LinkHandler& handler, std::string request = {});
// A dialler that hands each message over where it arrived.
std::unique_ptr<Protocol> make_video_link(NodeLinkContext& context, VideoLinkHandler& handler);

}  // namespace convoy::net
