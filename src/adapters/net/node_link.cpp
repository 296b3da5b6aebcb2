#include "adapters/net/node_link.h"

#include "adapters/crypto/crypto.h"
#include "adapters/net/link.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

constexpr std::string_view kGreeting = "convoy/1";
constexpr std::string_view kEncrypts = "tls 1.3 ";
constexpr std::size_t kNonceBytes = 32;
constexpr std::size_t kProofBytes = 32;
constexpr std::size_t kLengthBytes = 4;

class NodeLink : public Link {
 public:
  NodeLink(NodeRole role, NodeLinkContext& context, LinkHandler& handler, std::string request)
      : Link(handler, kMaxNodeBacklogBytes),
        role_(role),
        context_(context),
        owner_(handler),
        request_(std::move(request)) {
    invariant(!context.secret.empty(), "links between nodes have a cluster secret");
    if (role == NodeRole::kAcceptor) set_handler(nullptr);
  }

  void on_start(Time /*now*/) override {
    if (!request_.empty()) connection().write(std::move(request_));
    if (role_ == NodeRole::kDialler) return connection().retry_evenly();
    nonces_ = make_nonce();
    connection().write(std::string(kGreeting) + nonces_);
  }

  void on_encrypted(Time now) override { announce(now); }

  std::size_t on_bytes(Time now, std::span<char> bytes) override {
    const std::string_view input(bytes.data(), bytes.size());
    if (is_open()) return read_message(now, input);
    if (role_ == NodeRole::kAcceptor) return read_dialler_proof(now, input);
    return nonces_.empty() ? read_greeting(now, input) : read_acceptor_proof(now, input);
  }

  void on_end(Time now, std::string_view failure) override {
    if (handler() != nullptr && !is_open() && !nonces_.empty() && failure.empty()) {
      context_.log.warn(now, connection().peer() +
                                 " hung up on this node's proof: do both have the same secret and "
                                 "cluster.encrypt?");
    }
    Link::on_end(now, failure);
  }

 private:
  virtual void hand_over(Time now, std::string_view message) {
    handler()->on_message(now, connection().id(), Encoding::kBinary, message);
  }

  std::string make_nonce() const {
    const std::string mark(context_.tls ? kEncrypts : "");
    return mark + crypto::random_bytes(kNonceBytes - mark.size());
  }

  std::string proof(const char* role) const {
    return crypto::hmac_sha256(context_.secret, role + nonces_);
  }

  std::size_t read_greeting(Time now, std::string_view input) {
    if (input.size() < kGreeting.size() + kNonceBytes) return 0;
    if (!input.starts_with(kGreeting)) return reject(now, "is not a node of this Convoy version");
    const std::string own_nonce = make_nonce();
    nonces_ = std::string(input.substr(kGreeting.size(), kNonceBytes)) + own_nonce;
    connection().write(own_nonce + proof("dial"));
    return kGreeting.size() + kNonceBytes;
  }

  std::size_t read_dialler_proof(Time now, std::string_view input) {
    if (input.size() < kNonceBytes + kProofBytes) return 0;
    nonces_ += input.substr(0, kNonceBytes);
    if (!crypto::equal_secrets(input.substr(kNonceBytes, kProofBytes), proof("dial"))) {
      return reject(now, "does not know the cluster secret");
    }
    connection().write(proof("accept"));
    return conclude_proofs(now, kNonceBytes + kProofBytes);
  }

  std::size_t read_acceptor_proof(Time now, std::string_view input) {
    if (input.size() < kProofBytes) return 0;
    if (!crypto::equal_secrets(input.substr(0, kProofBytes), proof("accept"))) {
      return reject(now, "does not know the cluster secret");
    }
    return conclude_proofs(now, kProofBytes);
  }

  std::size_t conclude_proofs(Time now, std::size_t used) {
    if (nonces_.starts_with(kEncrypts) != nonces_.substr(kNonceBytes).starts_with(kEncrypts)) {
      return reject(now, "differs from this node in cluster.encrypt");
    }
    connection().trust();
    context_.tls ? connection().start_tls(context_.tls) : announce(now);
    return used;
  }

  void announce(Time now) {
    if (role_ == NodeRole::kAcceptor) set_handler(&owner_);
    open();
    if (handler() != nullptr) handler()->on_open(now, connection().id());
  }

  std::size_t read_message(Time now, std::string_view input) {
    if (input.size() < kLengthBytes) return 0;
    const std::size_t length = read_big_endian(input.substr(0, kLengthBytes));
    if (length > kMaxNodeMessageBytes) return drop(now, "sent a message over the size limit");
    if (input.size() < kLengthBytes + length) return 0;
    hand_over(now, input.substr(kLengthBytes, length));
    return kLengthBytes + length;
  }

  std::size_t reject(Time now, const char* offence) {
    ++context_.counters.rejected_peers;
    return drop(now, offence);
  }

  std::size_t drop(Time now, const char* offence) {
    context_.log.warn(now, "closed a link: " + connection().peer() + " " + offence);
    connection().abort(offence);
    return 0;
  }

  void write_message(Encoding /*encoding*/, Bytes message) override {
    if (const Time now = EventLoop::now(); now >= put_off_pause_at_)
      put_off_pause_at_ = connection().put_off_pause(now);
    Prefix length;
    length.push_big_endian(message->size(), kLengthBytes);
    connection().write(length, std::move(message));
  }

  void finish() override { connection().finish(kCloseGrace, FirstToClose::kThisEnd); }

  NodeRole role_;
  NodeLinkContext& context_;
  LinkHandler& owner_;
  std::string request_;
  std::string nonces_;  // The acceptor's, then the dialler's.
  Time put_off_pause_at_ = Time::min();
};

class VideoLink final : public NodeLink {
 public:
  VideoLink(NodeLinkContext& context, VideoLinkHandler& handler)
      : NodeLink(NodeRole::kDialler, context, handler, {}), receiver_(handler) {}

  void on_start(Time now) override {
    connection().keep_input();
    NodeLink::on_start(now);
  }

 private:
  void hand_over(Time now, std::string_view message) override {
    receiver_.on_video(now, connection().id(), connection().keep(message));
  }

  VideoLinkHandler& receiver_;
};

}  // namespace

std::unique_ptr<Protocol> make_node_link(NodeRole role, NodeLinkContext& context,
                                         LinkHandler& handler, std::string request) {
  return std::make_unique<NodeLink>(role, context, handler, std::move(request));
}

std::unique_ptr<Protocol> make_video_link(NodeLinkContext& context, VideoLinkHandler& handler) {
  return std::make_unique<VideoLink>(context, handler);
}

}  // namespace convoy::net
