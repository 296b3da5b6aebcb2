#pragma once

#include <set>

#include "app/node/sign_out_follower.h"
#include "app/node/used_links.h"
#include "roles/edge/edge.h"
#include "roles/store/sign_in_records.h"

namespace convoy::node {

// Stands between viewers and an edge (docs/security.md). It exchanges a link for a sign-in, once,
// and closes the connections whose key or sign-in has been withdrawn.
//
// Every token is judged at once, by what the edge knows, which includes all sign-outs. Only a link
// waits for the store.
class Doorkeeper final : public ViewerLinkHandler, public Actor {
 public:
  // Add it as an actor before the store's client.
  Doorkeeper(const Context& context, PositionStore& store, Edge& edge);

  // Answers an exchange itself. Other requests go to `next`.
  void serve(const net::HttpRequest& request, const net::HttpReply& reply,
             const net::HttpHandler& next);
  TokenVerdict judge(std::string_view token) const { return tokens_.judge_viewer(token); }

  void on_viewer(Time now, LinkId link, const Grant& grant) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    edge_.on_message(now, link, encoding, message);
  }
  void on_close(Time now, LinkId link) override { edge_.on_close(now, link); }
  Time poll(Time now) override;

 private:
  // With the refusal, if there is one.
  using Opened = std::function<void(const std::optional<TokenFault>&)>;

  void exchange(const net::HttpRequest& request, const net::HttpReply& reply);
  void open(Time now, const Proof& link, std::uint64_t attempt, const Opened& done);
  void close_withdrawn(Time now);

  auth::TokenKeyFile tokens_;
  PositionStore& store_;
  Edge& edge_;
  SignOutFollower sign_outs_;
  UsedLinks used_links_;
  std::set<std::uint64_t> exchanging_;
  std::optional<std::uint64_t> reviewed_;  // The tokens' revision that all connections satisfy.
  Time next_look_{};
};

}  // namespace convoy::node
