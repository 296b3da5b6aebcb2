#include "protocol/stream_link/runs.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <optional>

namespace convoy::stream_link {
namespace {

using Input = google::protobuf::io::CodedInputStream;
using Output = google::protobuf::io::CodedOutputStream;

constexpr std::uint8_t number_tag(int field) { return field << 3; }
constexpr std::uint8_t bytes_tag(int field) { return field << 3 | 2; }

constexpr std::uint8_t kRunTag = bytes_tag(Delivery::kRunsFieldNumber);
constexpr std::uint8_t kStreamTag = number_tag(Run::kStreamFieldNumber);
constexpr std::uint8_t kFirstTag = number_tag(Run::kFirstFieldNumber);
constexpr std::uint8_t kPayloadTag = bytes_tag(Run::kPayloadsFieldNumber);

// A field begins with its tag, and its value or its length.
std::size_t head_bytes(std::uint64_t number) { return 1 + Output::VarintSize64(number); }

void append_head(Parcel& out, std::uint8_t tag, std::uint64_t number) {
  constexpr std::size_t kMostVarintBytes = 10;
  std::array<std::uint8_t, 1 + kMostVarintBytes> head{tag};
  const std::uint8_t* const end = Output::WriteVarint64ToArray(number, &head[1]);
  // One by one, as a wider load of bytes that were just stored waits for all earlier stores.
  for (const std::uint8_t* byte = head.data(); byte != end; ++byte)
    out.append(std::string_view(reinterpret_cast<const char*>(byte), 1));
}

Input input_from(std::string_view bytes) {
  return Input(reinterpret_cast<const std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
}

// `input` reads `all`, and has just passed a tag.
std::optional<std::string_view> take_bytes(Input& input, std::string_view all) {
  int size = 0;
  if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return std::nullopt;
  return all.substr(input.CurrentPosition() - size, size);
}

}  // namespace

void append_run(Parcel& delivery, const RunOfSlices& run) {
  std::size_t bytes = head_bytes(run.stream) + head_bytes(run.first);
  for (const Slice& payload : run.payloads) bytes += head_bytes(payload.size()) + payload.size();
  append_head(delivery, kRunTag, bytes);
  append_head(delivery, kStreamTag, run.stream);
  append_head(delivery, kFirstTag, run.first);
  for (const Slice& payload : run.payloads) {
    append_head(delivery, kPayloadTag, payload.size());
    delivery.append(payload);
  }
}

bool DeliveryReader::read(const Slice& message) {
  runs_.clear();
  payloads_.clear();
  Input input = input_from(message);
  while (input.ExpectTag(kRunTag)) {
    const auto run = take_bytes(input, message);
    if (!run || !read_run(message, *run)) return false;
  }
  // The payloads may have moved as their number grew.
  std::span<Slice> left = payloads_;
  for (RunOfSlices& run : runs_) {
    run.payloads = left.first(run.payloads.size());
    left = left.subspan(run.payloads.size());
  }
  const std::string_view rest = message.view().substr(input.CurrentPosition());
  return rest_.ParseFromArray(rest.data(), static_cast<int>(rest.size())) && rest_.runs().empty();
}

bool DeliveryReader::read_run(const Slice& message, std::string_view encoded) {
  Input input = input_from(encoded);
  RunOfSlices& run = runs_.emplace_back();
  if (input.ExpectTag(kStreamTag) && !input.ReadVarint64(&run.stream)) return false;
  if (input.ExpectTag(kFirstTag) && !input.ReadVarint32(&run.first)) return false;
  const std::size_t before = payloads_.size();
  while (input.ExpectTag(kPayloadTag)) {
    const auto payload = take_bytes(input, encoded);
    if (!payload) return false;
    payloads_.push_back(message.narrowed_to(*payload));
  }
  run.payloads = std::span(payloads_).subspan(before);
  return true;  // What is left are fields of a later release.
}

}  // namespace convoy::stream_link
