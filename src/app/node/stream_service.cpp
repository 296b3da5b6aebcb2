#include "adapters/media/disk_library.h"
#include "app/node/room_readings.h"
#include "roles/store/relay.h"
#include "roles/stream/stream_server.h"

namespace convoy::node {
namespace {

constexpr double kMillislotsPerSlot = 1000;

class StreamService final : public Service {
 public:
  explicit StreamService(const Context& context)
      : library_(context.config.library, context.name),
        gauges_(make_gauges(context)),
        server_(context.loop, library_, context.capacity(), &gauges_),
        relay_(context.loop, server_, [this](LinkId link) { server_.disown(link); }),
        member_(context.loop, context.membership(NodeRole::kStream),
                {.load = [this](Time) { return server_.report(); }, .library = &library_}) {
    context.loop.listen_for_edges(context.addresses.listen, relay_);
    server_.pack_with([&loop = context.loop](const std::shared_ptr<Shipment>& shipment) {
      loop.compose(shipment->link, std::bind_front(&Shipment::pack, shipment));
    });
    server_.warm_links();
    context.loop.add(relay_);
    server_.pass_on([this](Time now) { return member_.known_clock(now); });
    server_.keep_zone_reserve(member_);
    context.loop.add(server_);
    context.loop.add(member_);
  }

  std::optional<std::string> obstacle() override {
    if (member_.turned_away()) return kTurnedAwayObstacle;
    // Edges that know it go on using it while the directors are away.
    if (!member_.joined() && server_.stats().edges == 0) return "waiting for a director";
    if (auto trouble = library_.obstacle()) return trouble;
    if (member_.withdrawn()) return kDrainingObstacle;
    return std::nullopt;
  }

  void describe(Condition& condition) override {
    condition.trouble = library_.trouble().value_or("");
    condition.has_lectures = !library_.empty();
  }

  std::uint64_t load() override { return server_.stats().streams; }

  LinkHandler* admin_links() override { return &member_.witness(); }

  bool begin_drain() override {
    member_.drain_self();
    return true;
  }

  void measure(Readings& out, std::optional<LectureId> lecture) override {
    const StreamServerStats& stats = server_.stats();
    out.gauge("streams", stats.streams, "Streams being sent");
    out.gauge("peak_streams", stats.peak_streams, "The most streams at once so far");
    out.gauge("used_slots", used_slots(), "Slots in use");
    out.gauge("promised_slots", server_.promised_millislots() / kMillislotsPerSlot,
              "Slots kept for viewers who play from their buffers, or whose edge has failed");
    out.gauge("slots", stats.total_millislots / kMillislotsPerSlot, "The cap on slots");
    measure_room(out, server_.load(), server_.room_millislots() / kMillislotsPerSlot);
    out.gauge("edges", stats.edges, "Edges connected");
    out.counter("opened", stats.opened, "Streams opened");
    out.counter("refused", stats.refused, "Requests refused");
    out.counter("stream_seconds", stats.stream_seconds, "Seconds of video, over all streams");
    out.counter("memory_seconds", stats.memory_seconds,
                "Of those, the seconds that edges took from their memory instead");
    out.counter("frames", stats.frames, "Frames sent");
    out.counter("payload_bytes", stats.payload_bytes, "Bytes of frames sent");
    out.counter("message_bytes", stats.message_bytes, "Bytes of frames and their headers sent");
    out.counter("failed_reads", library_.failed_reads(), "Lecture reads that met damage");
    const media::DiskLibrary::Counts counts = library_.counts();
    out.gauge("library_readable", counts.reachable ? 1 : 0,
              "1 if the media folder or the bucket can be read");
    out.gauge("cache_bytes", counts.cached_bytes, "Bytes of the bucket's lectures on this disk");
    out.counter("fetched_bytes", counts.fetched_bytes, "Bytes of frames fetched from the bucket");
    if (lecture) {
      out.counter("lecture_stream_seconds", server_.stream_seconds_of(*lecture),
                  "Seconds sent of the lecture that was asked for");
    }
  }

 private:
  double used_slots() const { return server_.stats().used_millislots / kMillislotsPerSlot; }

  media::DiskLibrary library_;
  machine::MachineGauges gauges_;
  StreamServer server_;
  store::Relay relay_;
  Member member_;
};

}  // namespace

std::unique_ptr<Service> make_stream_service(const Context& context) {
  return std::make_unique<StreamService>(context);
}

}  // namespace convoy::node
