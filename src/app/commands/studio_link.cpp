#include "app/commands/studio_link.h"

#include <fmt/format.h>

#include "adapters/auth/key_folder.h"
#include "adapters/net/event_loop.h"
#include "app/commands/admin_client.h"

namespace convoy {
namespace {

// Runs the loop until there is an answer, or can be none.
struct Exchange final : LinkHandler, Actor {
  Exchange(net::EventLoop& its_loop, Duration patience)
      : loop(its_loop), deadline(net::EventLoop::now() + patience) {
    answer.set_error("it does not answer");
  }

  void on_message(Time, LinkId, Encoding, std::string_view message) override {
    if (!answer.ParseFromArray(message.data(), static_cast<int>(message.size())))
      answer.set_error("its answer is malformed");
    loop.stop();
  }
  void on_close(Time, LinkId) override { loop.stop(); }
  Time poll(Time now) override {
    if (now >= deadline) loop.stop();
    return deadline;
  }

  net::EventLoop& loop;
  Time deadline;
  viewings::Answer answer;
};

}  // namespace

StudioLink::StudioLink(const Config& config)
    : studios_(admin_addresses(config, "studio", config.cluster.studios)),
      cluster_secret_(
          auth::read_cluster_secret(auth::KeyFolder{config.keys.folder}.cluster_secret())),
      encrypt_(config.cluster.encrypt) {}

viewings::Answer StudioLink::ask(const viewings::Question& question, Duration patience,
                                 const std::stop_token& stop) {
  std::vector<std::string> problems;
  while (problems.size() < studios_.size() && !stop.stop_requested()) {
    net::EventLoop loop({.cluster_secret = cluster_secret_,
                         .encrypt_node_links = encrypt_,
                         .handshake_threads = 0});
    const std::stop_callback on_stop(stop, [&] { loop.stop(); });
    Exchange exchange(loop, patience);
    loop.add(exchange);
    loop.send(loop.dial_node(studios_.front() + std::string(kNodeLinkPath), exchange),
              Encoding::kBinary, make_bytes(question.SerializeAsString()));
    loop.run();
    if (exchange.answer.error().empty()) return std::move(exchange.answer);
    problems.push_back(fmt::format("{}: {}", studios_.front(), exchange.answer.error()));
    std::ranges::rotate(studios_, studios_.begin() + 1);
  }
  throw std::runtime_error(fmt::format("no studio can answer ({})", fmt::join(problems, "; ")));
}

}  // namespace convoy
