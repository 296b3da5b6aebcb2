#include "app/node/doorkeeper.h"

#include <chrono>

#include "app/node/numbers.h"
#include "app/site/token_refusal.h"

namespace convoy::node {
namespace {

constexpr std::string_view kExchangePath = "/v1/sign-in";
constexpr Duration kLookEvery = 1s;

// The store's fault, and not the link's.
constexpr TokenFault kUnchecked{"unchecked",
                                "The video service cannot check this link yet. Trying again soon…"};

net::HttpResponse cannot_exchange() {
  return net::text_response(503, std::string(kUnchecked.message));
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
  request.path == kExchangePath ? exchange(request, reply) : next(request, reply);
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
  open(net::EventLoop::now(), grant->proof, *attempt,
       [this, reply, link, token = std::string(request.bearer_token())](const auto& refusal) {
         exchanging_.erase(link);
         if (refusal == kUnchecked) return reply(cannot_exchange());
         if (refusal) {
           tokens_.note_refusal(*refusal, "a link", token);
           return reply(refuse_token(*refusal));
         }
         reply({.content_type = "text/plain",
                .body = tokens_.seal(token),
                .headers = {{"Cache-Control", "no-store"}}});
       });
}

void Doorkeeper::open(Time now, const Proof& link, std::uint64_t attempt, const Opened& done) {
  const auto conclude = [this, link, done](std::optional<bool> first) {
    if (!first) return done(kUnchecked);
    used_links_.add(link.link, link.expiry_s);
    done(*first ? std::nullopt : std::optional(auth::fault::kUsedLink));
  };
  const auto use = [this, link, attempt, conclude](Time then, bool known) {
    if (!known) return conclude({});
    store::use_link(then, store_, link.link, link.expiry_s, attempt, conclude);
  };
  store::find_link_cut_off(now, store_,
                           [this, link, use, done](Time then, std::optional<WallTime> cut_off) {
                             if (!cut_off) return done(kUnchecked);
                             if (link.issued_us <= *cut_off) return done(auth::fault::kOldLink);
                             used_links_.make_known(then, link.link, use);
                           });
}

void Doorkeeper::on_viewer(Time now, LinkId link, const Grant& grant) {
  // Another thread judged it, perhaps before the last review.
  if (tokens_.withdrawal(grant.proof)) reviewed_.reset();
  // From here on, no step of the wall clock ends it or prolongs it.
  Grant timed = grant;
  timed.expires =
      now + (static_cast<std::int64_t>(grant.proof.expiry_s) * 1s -
             std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()));
  edge_.on_viewer(now, link, timed);
}

void Doorkeeper::close_withdrawn(Time now) {
  reviewed_ = tokens_.revision();
  edge_.close_withdrawn(now, [&](const Grant& grant) { return tokens_.withdrawal(grant.proof); });
}

Time Doorkeeper::poll(Time now) {
  if (now >= next_look_) {
    next_look_ = now + kLookEvery;
    tokens_.keys(now);
    if (reviewed_ != tokens_.revision()) reviewed_.reset();
  }
  const Time next = std::min({next_look_, sign_outs_.poll(now), used_links_.poll(now)});
  if (!reviewed_) close_withdrawn(now);
  return next;
}

}  // namespace convoy::node
