#include "app/site/copy_site.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/crc.hpp>

#include "adapters/crypto/crypto.h"
#include "adapters/media/description.h"
#include "adapters/media/hollow_files.h"
#include "app/site/byte_range.h"
#include "app/site/lecture_lists.h"
#include "app/site/spare_lane.h"
#include "app/site/token_refusal.h"
#include "base/core/little_endian.h"

namespace convoy {
namespace {

using little_endian::put;
using little_endian::take;
using net::HttpResponse;
using net::text_response;

constexpr std::string_view kCopiesPath = "/v1/copies/";
constexpr Duration kAskForRoomEvery = 50ms;
// Each holds a piece, so these are 256 MiB.
constexpr std::size_t kMostTransfers = 512;
constexpr std::size_t kMostTransfersOfAStudent = 8;

// N of /v1/lectures/N/copies.
std::optional<LectureId> lecture_to_link(std::string_view path) {
  constexpr std::string_view kPrefix = "/v1/lectures/";
  if (!path.starts_with(kPrefix)) return std::nullopt;
  path.remove_prefix(kPrefix.size());
  const auto id = take_id(path);
  return path == "/copies" ? id : std::nullopt;
}

HttpResponse later(int status, std::string why) {
  HttpResponse refusal = text_response(status, std::move(why));
  refusal.headers = {{"Retry-After", "10"}};
  return refusal;
}

// Names the bytes of all its copies.
std::uint32_t version_of(const media::Copies& copies) {
  boost::crc_32_type crc;
  for (const auto& [name, file] : copies.parts) {
    const std::string entry =
        fmt::format("{} {} {} {}\n", copies.cut, name, file.bytes, file.checksum);
    crc.process_bytes(entry.data(), entry.size());
  }
  return crc.checksum();
}

bool asks_for_part_of_any_file(const net::HttpRequest& request) {
  const std::string_view range = request.header("range");
  const std::string_view wanted = request.header("if-match");
  return !range.empty() && range != "bytes=0-" && request.header("if-range").empty() &&
         (wanted.empty() || wanted == "*");
}

HttpResponse head_of(const media::Lecture& lecture, const std::string& name) {
  HttpResponse head{
      .content_type = name.ends_with(".mp4")   ? "video/mp4"
                      : name.ends_with(".ts")  ? "video/mp2t"
                      : name.ends_with(".vtt") ? "text/vtt; charset=utf-8"
                                               : "application/vnd.apple.mpegurl",
      .headers = {{"Accept-Ranges", "bytes"},
                  {"Cache-Control", "no-store"},
                  {"ETag", fmt::format("\"{:08x}\"", lecture.copies.parts.at(name).checksum)}}};
  if (name == media::kMp4Copy) {
    head.headers["Content-Disposition"] =
        fmt::format("attachment; filename*=UTF-8''{}.mp4", net::percent_encode(lecture.title));
  }
  return head;
}

}  // namespace

bool CopySite::handle(const net::HttpRequest& request, const net::HttpReply& reply) {
  const auto lecture = lecture_to_link(request.path);
  if (request.method != "GET" || (!lecture && !request.path.starts_with(kCopiesPath))) return false;
  const net::HttpReply send = [reply](HttpResponse response) {
    response.allow_any_origin = true;
    reply(std::move(response));
  };
  if (lecture) {
    send(give_links(request.bearer_token(), *lecture));
  } else if (const Verdict verdict = judge_link(request);
             const auto* order = std::get_if<Order>(&verdict)) {
    serve(*order, request, send);
  } else {
    send(std::get<HttpResponse>(verdict));
  }
  return true;
}

CopySite::Verdict CopySite::judge(std::string_view token, LectureId id) const {
  const TokenVerdict verdict = node_.judge(token);
  const auto* grant = std::get_if<Grant>(&verdict);
  if (grant == nullptr) return refuse_token(std::get<TokenFault>(verdict));
  if (auto refusal = refuse_lecture(library_, *grant, id)) return *std::move(refusal);
  const auto lecture = library_.catalogue()->find(id);
  if (!lecture || !lecture->downloads)
    return text_response(403, "This lecture does not allow downloads");
  if (!lecture->has_copies()) return later(409, "This lecture's copies are not made yet");
  return Order{*grant, lecture, media::kMp4Copy};
}

HttpResponse CopySite::give_links(std::string_view token, LectureId id) {
  const Verdict verdict = judge(token, id);
  const auto* order = std::get_if<Order>(&verdict);
  if (order == nullptr) return std::get<HttpResponse>(verdict);
  const std::int64_t expiry = std::min(std::time(nullptr) + node_.link_lifetime.count(),
                                       static_cast<std::int64_t>(order->grant.proof.expiry_s));
  std::string content;
  put(content, expiry);
  put(content, id);
  put(content, version_of(order->lecture->copies));
  const std::string folder =
      "copies/" + absl::WebSafeBase64Escape(crypto::encrypt(node_.key, content.append(token))) +
      "/";
  ++links_;
  const nlohmann::json links{{"mp4", folder + media::kMp4Copy},
                             {"hls", folder + media::kHlsCopy},
                             {"expires", media::time_text(expiry)}};
  return {.body = links.dump(), .headers = {{"Cache-Control", "no-store"}}};
}

CopySite::Verdict CopySite::judge_link(const net::HttpRequest& request) const {
  const std::string_view path = std::string_view(request.path).substr(kCopiesPath.size());
  const std::size_t slash = path.find('/');
  std::string sealed;
  absl::WebSafeBase64Unescape(std::string(path.substr(0, slash)), &sealed);
  const auto content = crypto::decrypt(node_.key, sealed);
  if (!content) return text_response(404, "This link is incomplete or damaged");
  std::string_view rest = *content;
  const auto expiry = take<std::int64_t>(rest);
  const auto id = take<LectureId>(rest);
  const auto version = take<std::uint32_t>(rest);
  if (std::time(nullptr) >= expiry)
    return text_response(410, "This link has expired. The lecture's page gives a new one");
  Verdict verdict = judge(rest, id);
  auto* order = std::get_if<Order>(&verdict);
  if (order == nullptr) return verdict;
  order->name = path.substr(slash + 1);
  // Neither a player nor a resumed download may join the pieces of two files.
  if (version == order->lecture->cut()) {
    // A link of 0.5.0 names only the frames, and an MP4 file also has captions and chapters.
    if (order->name == media::kMp4Copy && asks_for_part_of_any_file(request))
      return text_response(410, "This link cannot resume. The lecture's page gives a new one");
  } else if (version != version_of(order->lecture->copies)) {
    return text_response(410, "The lecture has changed. Its page gives a new link");
  }
  if (!order->lecture->copies.parts.contains(order->name))
    return text_response(404, "The lecture has no such file");
  return verdict;
}

std::optional<HttpResponse> CopySite::refuse_for_room(const StudentId& student) {
  if (transfers_.open_for(student) >= kMostTransfersOfAStudent)
    return later(429, "Too many downloads at once: try again shortly");
  const double rate = node_.spare_bytes_per_second();
  transfers_.allow(rate);
  const std::uint64_t sharers = transfers_.counts().open + 1;
  if (sharers <= kMostTransfers && rate / static_cast<double>(sharers) >= SpareLane::kLeastRate)
    return std::nullopt;
  ++refused_;
  return later(503, "Busy: try again shortly");
}

void CopySite::serve(const Order& order, const net::HttpRequest& request,
                     const net::HttpReply& reply) {
  const std::uint64_t size = order.file().bytes;
  HttpResponse head = head_of(*order.lecture, order.name);
  const std::string tag = head.headers.at("ETag");
  const std::string_view wanted = request.header("if-match");
  if (!wanted.empty() && wanted != "*" && wanted.find(tag) == std::string_view::npos)
    return reply(text_response(412, "The file has changed"));
  const std::string_view known = request.header("if-range");
  const bool unchanged = known.empty() || known == tag;
  const auto asked = unchanged ? parse_range(request.header("range"), size) : std::nullopt;
  const auto [offset, bytes] = asked.value_or(ByteRange{0, size});
  if (bytes == 0) {
    HttpResponse refusal = text_response(416, "The file has no such bytes");
    refusal.headers = {{"Content-Range", fmt::format("bytes */{}", size)}};
    return reply(std::move(refusal));
  }
  if (auto refusal = refuse_for_room(order.grant.student)) return reply(*std::move(refusal));
  if (asked) {
    head.status = 206;
    head.headers["Content-Range"] = fmt::format("bytes {}-{}/{}", offset, offset + bytes - 1, size);
  }
  auto ready = [this, reply, response = std::move(head)](auto stream) mutable {
    response.stream = std::move(stream);
    if (!response.stream) response = later(503, "The lecture's files cannot be read");
    node_.post([reply, response = std::move(response)]() mutable { reply(std::move(response)); });
  };
  transfers_.begin(order.grant.student, offset, bytes,
                   std::bind_front(&CopySite::read, this, order), std::move(ready));
}

Slice CopySite::read(const Order& order, std::uint64_t offset) try {
  const LectureId id = order.lecture->id;
  const auto latest = library_.catalogue()->find(id);
  if (!latest || !latest->has_copies() || node_.withdrawal(order.grant) ||
      refuse_lecture(library_, order.grant, id)) {
    return {};
  }
  const auto part = latest->copies.parts.find(order.name);
  if (part == latest->copies.parts.end() || part->second.checksum != order.file().checksum)
    return {};
  const auto read_range = [&](const std::string& file, std::uint64_t from, std::size_t size) {
    return library_.storage().read(id, file, from, size);
  };
  return media::read_piece(read_range, *latest, part->second, offset);
} catch (const std::exception& error) {
  ++failed_reads_;
  spdlog::error("cannot serve {} of lecture {}: {}", order.name, order.lecture->id, error.what());
  return {};
}

Time CopySite::poll(Time now) {
  if (transfers_.counts().open == 0) return kNever;
  if (now >= next_look_) {
    transfers_.allow(node_.spare_bytes_per_second());
    next_look_ = now + kAskForRoomEvery;
  }
  return next_look_;
}

}  // namespace convoy
