#include "app/node/doorkeeper.h"

#include "adapters/auth/sign_in.h"
#include "app/node/numbers.h"
#include "app/site/token_refusal.h"

namespace convoy::node {
namespace {

constexpr std::string_view kExchangePath = "/v1/sign-in";
// No start needs it, so it can wait until the store has said whether its token is spent.
constexpr std::string_view kListPath = "/v1/lectures";
constexpr Duration kLookEvery = 1s;

net::HttpResponse cannot_exchange() {
  return net::text_response(503,
                            "The video service cannot check this link yet. Trying again soon…");
}

}  // namespace

Doorkeeper::Doorkeeper(const Context& context, PositionStore& store, Edge& edge)
    : tokens_(context.tokens),
      store_(store),
      edge_(edge),
      sign_outs_(context, store_, [this] { reviewed_.reset(); }),
      used_links_(context.addresses.data, store_) {}

void Doorkeeper::serve(const net::HttpRequest& request, const net::HttpReply& reply,
                       const net::HttpHandler& next) {
  if (request.path == kExchangePath) return exchange(request, reply);
  if (request.bearer_token().empty()) return next(request, reply);
  next(request, [this, reply, link = auth::name_of_link(request.bearer_token()),
                 waits = request.path == kListPath](net::HttpResponse response) {
    auto send = [this, reply, link, response = std::move(response)]() mutable {
      if (response.status != 401 && tokens_.knows_used(link)) {
        response = refuse_token(auth::fault::kUsedLink);
        response.allow_any_origin = true;
      }
      reply(std::move(response));
    };
    const auto lookup = looking_up_.find(link);
    waits&& lookup != looking_up_.end() ? lookup->second.push_back(std::move(send)) : send();
  });
}

TokenVerdict Doorkeeper::judge(std::string_view token) {
  recall(auth::name_of_link(token));
  TokenVerdict verdict = tokens_.judge_viewer(token);
  if (const auto* grant = std::get_if<Grant>(&verdict))
    look_up(net::EventLoop::now(), grant->proof);
  return verdict;
}

void Doorkeeper::exchange(const net::HttpRequest& request, const net::HttpReply& reply) {
  if (request.method != "POST") return reply(net::text_response(405, "use POST"));
  const TokenVerdict verdict = tokens_.judge_link(request.bearer_token());
  const auto* grant = std::get_if<Grant>(&verdict);
  if (grant == nullptr) return reply(refuse_token(std::get<TokenFault>(verdict)));
  const auto attempt = parse_number<std::uint64_t>(request.body);
  if (!attempt) {
    return reply(net::text_response(400, "the body must be a random number, the same in a retry"));
  }
  const std::uint64_t link = grant->proof.link;
  // Two that reach the store together would only hold each other up.
  if (!exchanging_.insert(link).second) return reply(cannot_exchange());
  const std::uint64_t expiry_s = grant->proof.expiry_s;
  const auto conclude = [this, reply, link, expiry_s,
                         token = std::string(request.bearer_token())](std::optional<bool> first) {
    exchanging_.erase(link);
    if (!first) return reply(cannot_exchange());
    tokens_.note_used_link(link);
    used_links_.add(link, expiry_s);
    if (*first) {
      return reply({.content_type = "text/plain",
                    .body = tokens_.seal(token),
                    .headers = {{"Cache-Control", "no-store"}}});
    }
    tokens_.note_refusal(auth::fault::kUsedLink, "a link", token);
    reply(refuse_token(auth::fault::kUsedLink));
  };
  used_links_.make_known(net::EventLoop::now(), link, [=, this](Time now, bool known) {
    known ? store::use_link(now, store_, link, expiry_s, *attempt, conclude) : conclude({});
  });
}

void Doorkeeper::recall(std::uint64_t link) {
  if (used_links_.contains(link)) tokens_.note_used_link(link);
}

// The question leaves before any that the request itself puts to the store.
void Doorkeeper::look_up(Time now, const Proof& proof) {
  if (proof.link == 0 || !looking_up_.try_emplace(proof.link).second) return;
  store::find_link(now, store_, proof.link,
                   [this, link = proof.link](Time then, std::optional<bool> used) {
                     if (!used) {
                       unknown_.insert(link);
                     } else if (*used) {
                       tokens_.note_used_link(link);
                       close_withdrawn(then);
                     }
                     const auto waiting = looking_up_.extract(link);
                     for (const auto& send : waiting.mapped()) send();
                   });
}

// Only for those that still have a connection.
void Doorkeeper::look_up_again(Time now) {
  // So it costs a store in trouble no more than those viewers' saves do.
  next_look_up_ = now + promise::kSaveInterval;
  const std::set<std::uint64_t> links = std::exchange(unknown_, {});
  edge_.close_withdrawn(now, [&](const Grant& grant) {
    if (links.contains(grant.proof.link)) look_up(now, grant.proof);
    return tokens_.withdrawal(grant.proof);
  });
}

void Doorkeeper::on_viewer(Time now, LinkId link, const Grant& grant) {
  recall(grant.proof.link);
  last_calls_.note(now, std::time(nullptr), grant.proof.expiry_s);
  // Another thread judged it, perhaps before the last review.
  if (tokens_.withdrawal(grant.proof)) reviewed_.reset();
  look_up(now, grant.proof);
  edge_.on_viewer(now, link, grant);
}

void Doorkeeper::close_withdrawn(Time now) {
  reviewed_ = tokens_.revision();
  edge_.close_withdrawn(now, [&](const Grant& grant) {
    return last_calls_.is_over(now, grant.proof.expiry_s) ? auth::fault::kExpired
                                                          : tokens_.withdrawal(grant.proof);
  });
}

Time Doorkeeper::poll(Time now) {
  if (now >= next_look_) {
    next_look_ = now + kLookEvery;
    tokens_.keys(now);
    if (reviewed_ != tokens_.revision()) reviewed_.reset();
    if (!unknown_.empty() && now >= next_look_up_) look_up_again(now);
    last_calls_.close_overdue(now, [&] { close_withdrawn(now); });
  }
  const Time next = std::min({next_look_, sign_outs_.poll(now), used_links_.poll(now)});
  if (!reviewed_) close_withdrawn(now);
  return next;
}

}  // namespace convoy::node
