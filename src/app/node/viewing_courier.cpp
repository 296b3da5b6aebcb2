#include "app/node/viewing_courier.h"

#include <spdlog/spdlog.h>

#include <random>

#include "roles/store/first_issuer.h"

namespace convoy::node {
namespace {

constexpr Duration kBatchEvery = 10s;
constexpr Duration kLastAttempt = 1s;

std::uint64_t random_sender() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

}  // namespace

ViewingCourier::ViewingCourier(const Context& context)
    : edge_(context.name),
      issuer_(store::id_of_issuer(context.config.platform.stored_issuer())),
      keeps_rows_(context.config.studio.summary_days > 0),
      sender_(random_sender()),
      studios_(context.config) {}

ViewingCourier::~ViewingCourier() {
  stop_.request_stop();
  if (delivery_.valid()) delivery_.wait();
  log_.close_all();
  for (failing_ = false; !failing_ && prepare(net::EventLoop::now());) deliver(kLastAttempt, {});
}

void ViewingCourier::measure(Readings& out) const {
  out.gauge("studio_unreached", failing_ ? 1 : 0, "1 while no studio takes its notes on viewings");
  out.counter("dropped_summaries", log_.dropped_rows(),
              "Notes on viewings that it had no room to keep meanwhile");
}

Time ViewingCourier::poll(Time now) {
  if (now < next_batch_) return next_batch_;
  const bool idle = !delivery_.valid() || delivery_.wait_for(0s) != std::future_status::timeout;
  if (idle && prepare(now)) {
    // With no thread to be had it is deferred, and so left for the next time.
    delivery_ = std::async(&ViewingCourier::deliver, this, kBatchEvery, stop_.get_token());
  }
  return next_batch_ = now + kBatchEvery;
}

bool ViewingCourier::prepare(Time now) {
  const Duration waited = now - std::exchange(prepared_, now);
  if (question_.has_batch()) {
    question_.mutable_batch()->set_sent_ms(question_.batch().sent_ms() + waited / 1ms);
    return true;
  }
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  viewings::Batch batch = log_.take(now, std::chrono::duration_cast<Duration>(wall));
  if (!keeps_rows_) batch.clear_rows();
  if (batch.rows().empty() && batch.figures().empty()) return false;
  batch.set_sender(sender_);
  batch.set_sequence(++sequence_);
  for (viewings::Row& row : *batch.mutable_rows()) {
    row.set_id(row.id() + sender_);
    row.set_student(row.student() + issuer_);
    row.set_edge(edge_);
  }
  *question_.mutable_batch() = std::move(batch);
  return true;
}

void ViewingCourier::deliver(Duration patience, const std::stop_token& stop) try {
  studios_.ask(question_, patience, stop);
  question_.clear_batch();
  if (failing_.exchange(false)) spdlog::info("a studio takes the notes on viewings again");
} catch (const std::exception& error) {
  if (!stop.stop_requested() && !failing_.exchange(true))
    spdlog::warn("the notes on viewings must wait, as {}", error.what());
}

}  // namespace convoy::node
