#include "tools/load/stream_census.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace convoy::load {
namespace {

std::optional<ServerSample> parse_sample(NodeRole role, Duration time,
                                         const net::HttpResult& result) try {
  if (!result.response || result.response->status != 200) return std::nullopt;
  const auto stats = nlohmann::json::parse(result.response->body);
  if (role == NodeRole::kEdge) {
    return ServerSample{
        .time = time,
        .payload_bytes = stats.at("frame_bytes_sent"),
        .message_bytes = stats.at("viewer_bytes_sent"),
        .crossing_stream_seconds = stats.value("stream_seconds_from_other_zones", 0.0),
        .crossing_bytes = stats.value("bytes_from_other_zones", 0.0)};
  }
  return ServerSample{.time = time,
                      .streams = stats.at("streams"),
                      .stream_seconds = stats.at("stream_seconds"),
                      .lecture_stream_seconds = stats.at("lecture_stream_seconds"),
                      .payload_bytes = stats.at("payload_bytes"),
                      .message_bytes = stats.at("message_bytes"),
                      .memory_seconds = stats.value("memory_seconds", 0.0)};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace

void add_between(const ServerSample& before, const ServerSample& after, ServerCounts& counts) {
  const ServerSample base = after.message_bytes < before.message_bytes ? ServerSample{} : before;
  const auto spread = [&](check::Series& series, double ServerSample::*counter, double scale) {
    series.spread(before.time, after.time, (after.*counter - base.*counter) * scale);
  };
  spread(counts.streams, &ServerSample::stream_seconds, 1e6);
  spread(counts.top_lecture_streams, &ServerSample::lecture_stream_seconds, 1e6);
  spread(counts.memory_streams, &ServerSample::memory_seconds, 1e6);
  spread(counts.payload_bytes, &ServerSample::payload_bytes, 1);
  spread(counts.message_bytes, &ServerSample::message_bytes, 1);
  spread(counts.crossing_streams, &ServerSample::crossing_stream_seconds, 1e6);
  spread(counts.crossing_bytes, &ServerSample::crossing_bytes, 1);
}

StreamCensus::StreamCensus(net::EventLoop& loop, NodeRole role,
                           const std::vector<Address>& admin_addresses, std::string token,
                           net::Tls tls, LectureId top_lecture, Time start)
    : loop_(loop),
      role_(role),
      token_(std::move(token)),
      tls_(std::move(tls)),
      start_(start),
      next_round_(start) {
  for (const Address& address : admin_addresses) {
    servers_.push_back({fmt::format("https://{}/v1/stats?lecture={}", address, top_lecture)});
  }
  counts_.servers = servers_.size();
}

Time StreamCensus::poll(Time now) {
  if (now < next_round_) return next_round_;
  double open = 0;
  for (Server& server : servers_) {
    if (std::exchange(server.asking, true)) continue;
    if (server.answering && server.last) open += server.last->streams;
    loop_.fetch(
        {.url = server.url,
         .headers = {{"Authorization", "Bearer " + token_}},
         .timeout = 2s,
         .tls = tls_},
        [this, &server](const net::HttpResult& result) { on_answer(server, result); },
        &server.link);
  }
  counts_.peak_streams = std::max(counts_.peak_streams, open);
  return next_round_ = start_ + std::chrono::floor<std::chrono::seconds>(now - start_) + 1s;
}

void StreamCensus::on_answer(Server& server, const net::HttpResult& result) {
  const auto sample = parse_sample(role_, net::EventLoop::now() - start_, result);
  server.asking = false;
  server.answering = sample.has_value();
  if (!sample) return;
  if (server.last) {
    add_between(*server.last, *sample, counts_);
  } else {
    ++counts_.servers_heard;
  }
  server.last = sample;
}

double StreamCensus::streams_now() const {
  double streams = 0;
  for (const Server& server : servers_) {
    if (server.answering && server.last) streams += server.last->streams;
  }
  return streams;
}

}  // namespace convoy::load
