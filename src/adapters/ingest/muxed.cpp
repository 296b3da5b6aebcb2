#include "adapters/ingest/muxed.h"

#include <fcntl.h>

#include <cstring>

namespace convoy::media {
namespace {

constexpr std::size_t kPacketBytes = 188;
constexpr std::size_t kReadBytes = 5000 * kPacketBytes;

// All of it, unless it belongs to the first stream.
std::size_t framing_bytes(std::string_view packet) {
  constexpr int kFirstStream = 0x100;
  const auto byte = [&](std::size_t at) { return static_cast<std::uint8_t>(packet.at(at)); };
  if (((byte(1) & 0x1F) << 8 | byte(2)) != kFirstStream) return packet.size();
  const bool has_adaptation_field = (byte(3) & 0x20) != 0;
  return std::min<std::size_t>(has_adaptation_field ? 5 + byte(4) : 4, packet.size());
}

}  // namespace

Muxed::Muxed(const std::filesystem::path& path, bool in_packets, HollowWriter& writer)
    : file_(path, O_RDONLY), size_(file_size(path)), in_packets_(in_packets), writer_(writer) {}

void Muxed::pass_through(std::string_view unit, std::uint64_t offset) {
  const void* found = nullptr;
  while ((found = ::memmem(rest_.data(), rest_.size(), unit.data(), unit.size())) == nullptr) {
    pass(rest_.size() - std::min(rest_.size(), unit.size()));
    if (!read_more()) throw std::runtime_error("the file that FFmpeg wrote lacks a picture");
  }
  pass(static_cast<const char*>(found) - rest_.data());
  pass(unit.size(), offset);
}

void Muxed::pass_rest() {
  do {
    pass(rest_.size());
  } while (read_more());
}

void Muxed::pass(std::size_t bytes, std::optional<std::uint64_t> offset) {
  for (const std::uint64_t begin = passed_;;) {
    for (; !framing_.empty() && framing_.front().at == passed_; framing_.pop_front())
      writer_.keep(framing_.front().bytes);
    const std::uint64_t end =
        std::min(begin + bytes, framing_.empty() ? UINT64_MAX : framing_.front().at);
    const std::string_view run = rest_.substr(0, end - passed_);
    if (run.empty()) return;
    offset ? writer_.refer(run, *offset + passed_ - begin) : writer_.keep(run);
    rest_.remove_prefix(run.size());
    passed_ += run.size();
  }
}

bool Muxed::read_more() {
  const std::string more = file_.read(read_, std::min<std::uint64_t>(kReadBytes, size_ - read_));
  read_ += more.size();
  held_ = std::string(rest_);
  for (std::size_t at = 0; at < more.size(); at += kPacketBytes) {
    const std::string_view packet = std::string_view(more).substr(at, kPacketBytes);
    const std::string_view framing = packet.substr(0, in_packets_ ? framing_bytes(packet) : 0);
    if (!framing.empty()) framing_.push_back({passed_ + held_.size(), std::string(framing)});
    held_ += packet.substr(framing.size());
  }
  rest_ = held_;
  return !more.empty();
}

}  // namespace convoy::media
