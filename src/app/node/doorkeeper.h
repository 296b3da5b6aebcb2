#pragma once

#include <map>
#include <set>

#include "app/node/last_calls.h"
#include "app/node/sign_out_follower.h"
#include "app/node/used_links.h"
#include "roles/edge/edge.h"
#include "roles/store/sign_in_records.h"

namespace convoy::node {

// Stands between viewers and an edge (docs/security.md). It exchanges a link for a sign-in, once,
// and closes the connections whose key, link or sign-in has been withdrawn, or has long expired.
//
// Every token is judged at once, by what the edge knows. The edge holds all sign-outs. Used links
// are too many for that, so it holds those that were opened here. About any other bare token it
// asks the store while it already serves it, and asks again until it knows.
class Doorkeeper final : public ViewerLinkHandler, public Actor {
 public:
  // Add it as an actor before the store's client.
  Doorkeeper(const Context& context, PositionStore& store, Edge& edge);

  // Answers an exchange itself. Other requests go to `next`, which must judge with `judge`.
  void serve(const net::HttpRequest& request, const net::HttpReply& reply,
             const net::HttpHandler& next);
  TokenVerdict judge(std::string_view token);

  void on_viewer(Time now, LinkId link, const Grant& grant) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    edge_.on_message(now, link, encoding, message);
  }
  void on_close(Time now, LinkId link) override { edge_.on_close(now, link); }
  Time poll(Time now) override;

 private:
  void exchange(const net::HttpRequest& request, const net::HttpReply& reply);
  void recall(std::uint64_t link);
  void look_up(Time now, const Proof& proof);
  void look_up_again(Time now);
  void close_withdrawn(Time now);

  auth::TokenKeyFile tokens_;
  PositionStore& store_;
  Edge& edge_;
  SignOutFollower sign_outs_;
  UsedLinks used_links_;
  LastCalls last_calls_;
  // By link: what waits for the store's answer.
  std::map<std::uint64_t, std::vector<std::function<void()>>> looking_up_;
  std::set<std::uint64_t> unknown_;  // The links of which the store could not say.
  std::set<std::uint64_t> exchanging_;
  std::optional<std::uint64_t> reviewed_;  // The tokens' revision that all connections satisfy.
  Time next_look_{};
  Time next_look_up_{};
};

}  // namespace convoy::node
