#include <random>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/token_faults.h"
#include "adapters/crypto/crypto.h"
#include "adapters/media/disk_library.h"
#include "adapters/multicast/udp_sender.h"
#include "app/node/doorkeeper.h"
#include "app/node/home_zones.h"
#include "app/node/lti_tool.h"
#include "app/node/multicast_settings.h"
#include "app/node/node_identity.h"
#include "app/node/planner_settings.h"
#include "app/node/proxy_watch.h"
#include "app/node/room_readings.h"
#include "app/node/viewer_api.h"
#include "app/node/viewing_courier.h"
#include "app/site/copy_site.h"
#include "app/site/lecture_site.h"
#include "app/site/refusal_page.h"
#include "app/site/studio_pages.h"
#include "roles/edge/edge.h"
#include "roles/store/issuer_store.h"
#include "roles/store/relay.h"
#include "roles/store/store_client.h"

namespace convoy::node {
namespace {

// Every edge has the cluster's secret, so each can check what another has signed.
std::string key_for(std::string_view purpose, const Config& config) {
  const auth::KeyFolder keys{config.keys.folder};
  return crypto::hmac_sha256(auth::read_cluster_secret(keys.cluster_secret()), purpose);
}

Passes::Sign pass_signer(const Config& config) {
  constexpr std::size_t kSignatureBytes = 15;
  return [hmac = crypto::hmac_sha256_with(key_for("passes", config))](std::string_view text) {
    return crypto::base64(hmac(text).substr(0, kSignatureBytes));
  };
}

constexpr const char* kWhoseAreThePlainIds =
    "the config has no platform.issuer, and the store, which release 0.3.1 began, cannot tell such "
    "students from its first issuer's. If the saved places are this edge's students', set "
    "platform.former_issuer = \"none\". If they are not, set it to any new name";

constexpr std::array kShortages{Shortage::kSlots, Shortage::kProcessor, Shortage::kLink,
                                Shortage::kCeiling, Shortage::kMedia};
constexpr std::array kCauses{wire::Cause::kNoStreamServer, wire::Cause::kSlowStreamServer,
                             wire::Cause::kNoLibrary, wire::Cause::kDraining};

std::map<std::string_view, std::uint64_t> by_name(const auto& kinds, const auto& counts) {
  std::map<std::string_view, std::uint64_t> named;
  for (const auto kind : kinds) named[wire::name_of(kind)] = counts.of(kind);
  return named;
}

std::unique_ptr<multicast::UdpSender> make_multicast(const Config::Multicast& config,
                                                     const Network& network) {
  if (config.networks.empty()) return nullptr;
  return std::make_unique<multicast::UdpSender>(
      multicast_settings(config), [&network](LinkId viewer) { return network.peer_host(viewer); });
}

TokenVerdict judge_for_socket(const auth::TokenKeyFile& tokens, std::string_view token) {
  TokenVerdict verdict = tokens.judge_viewer(token);
  const auto* fault = std::get_if<TokenFault>(&verdict);
  if (fault != nullptr && *fault == auth::fault::kNoKeys) return net::kCannotJudge;
  return verdict;
}

void measure_copies(Readings& out, const CopySite::Counts& counts) {
  out.gauge("copy_transfers", counts.open, "Downloads and HLS segments being sent");
  out.counter("copy_bytes_sent", counts.bytes_sent, "Bytes of downloads and HLS");
  out.counter("copy_links", counts.links, "Links given out for downloads and HLS");
  out.counter("copy_refusals", counts.refused, "Requests for copies refused for want of room");
  out.counter("copy_failed_reads", counts.failed_reads, "Pieces of copies that could not be read");
}

void measure_crossings(Readings& out, const EdgeStats& stats) {
  out.gauge("streams_from_other_zones", stats.streams_from_other_zones,
            "Streams being received from servers in other zones");
  out.counter("stream_seconds_from_other_zones", stats.stream_seconds_from_other_zones,
              "Seconds received from other zones, over all streams");
  out.counter("bytes_from_other_zones", stats.bytes_from_other_zones,
              "Bytes of frames received from other zones");
}

void measure_memory(Readings& out, const EdgeStats& stats) {
  out.gauge("streams_from_memory", stats.streams_from_memory, "Streams being fed from memory");
  out.gauge("frame_memory_bytes", stats.memory_bytes, "What is in use of edge.memory_gib");
  out.counter("bytes_from_memory", stats.bytes_from_memory, "Bytes of frames taken from memory");
}

class EdgeService final : public Service {
 public:
  explicit EdgeService(const Context& context)
      : loop_(context.loop),
        library_(context.config.library),
        store_(loop_, context.store_seeds()),
        positions_(store_, context.config.platform.stored_issuer()),
        member_(loop_, context.membership(NodeRole::kEdge),
                {.load = [this](Time now) { return edge_.report(store_.shards_reached(now)); },
                 .streams = [this](Time now) { return edge_.sample_streams(now); },
                 .store_reached = [this] { return store_.last_reached(); },
                 .cut_off_at = [this] { return edge_.cut_off_at(); },
                 .shards_reached = [this](Time now) { return store_.shards_reached(now); },
                 .library = &library_}),
        copies_(library_,
                {.judge = [this](std::string_view token) { return door_.judge(token); },
                 .withdrawal = [tokens = context.tokens](
                                   const Grant& grant) { return tokens.withdrawal(grant.proof); },
                 .spare_bytes_per_second = [this] { return edge_.spare_bytes_per_second(); },
                 .post = [this](auto work) { loop_.post_errand(std::move(work)); },
                 .key = key_for("copies", context.config)}),
        gauges_(make_gauges(context, &copies_)),
        multicast_(make_multicast(context.config.multicast, loop_)),
        courier_(context),
        edge_(loop_, positions_, member_, library_,
              {.capacity = context.capacity(),
               .planner = planner_settings(context.config),
               .gauges = &gauges_,
               .sign = pass_signer(context.config),
               .multicast = multicast_.get(),
               // The other files are for handshakes under way, pages and other nodes.
               .most_connections = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX)) / 4 * 3,
               .observer = courier_.log(),
               .memory_bytes =
                   static_cast<std::uint64_t>(context.config.edge.memory_gib * (1 << 30))},
              std::random_device()()),
        door_(context, store_, edge_),
        api_(std::bind_front(&Doorkeeper::judge, &door_), member_, library_, positions_),
        site_(library_, std::bind_front(&Doorkeeper::judge, &door_),
              [this](auto work) { loop_.post_errand(std::move(work)); }),
        studio_pages_(context.config),
        platform_keys_(loop_, context.config.platform, context.tokens),
        lti_(context.config, context.tokens, platform_keys_),
        proxy_(loop_, context.config, context.name, context.addresses.zone),
        tls_(make_viewer_tls(context.config, context.addresses)) {
    library_.await_cluster();
    loop_.listen_viewers({.address = context.addresses.listen,
                          .check_token = std::bind_front(judge_for_socket, context.tokens),
                          .http =
                              [this](const net::HttpRequest& request, const net::HttpReply& reply) {
                                door_.serve(request, reply,
                                            std::bind_front(&EdgeService::serve_viewer, this));
                              },
                          .tls = tls_,
                          .find_zone = make_zone_finder(context.config)},
                         door_);
    store_.use_relays([this] { return member_.relays(); });
    loop_.add(relay_);
    loop_.add(member_);
    loop_.add(door_);
    loop_.add(edge_);
    if (multicast_) loop_.add(*multicast_);
    loop_.add(copies_);
    loop_.add(positions_);
    loop_.add(store_);
    loop_.add(courier_);
  }

  // It serves on with its last map while the directors are away, so they are no condition.
  std::optional<std::string> obstacle() override {
    if (member_.turned_away()) return kTurnedAwayObstacle;
    if (member_.stranded()) return "cut off from the position store";
    if (member_.router().edges().empty()) return "waiting for the map";
    if (auto trouble = library_.obstacle()) return trouble;
    if (edge_.stats().stream_servers == 0) return "waiting for a stream server";
    if (proxy_.unlisted()) return "the proxy does not list it: write the proxy's settings again";
    if (member_.withdrawn()) return kDrainingObstacle;
    return std::nullopt;
  }

  void describe(Condition& condition) override {
    if (positions_.awaits_operator()) throw std::runtime_error(kWhoseAreThePlainIds);
    if (edge_.viewers() > 0) proxy_.note_visitor();
    condition.trouble = lti_.clocks_differ()
                            ? "refuses launches, as its clock differs from the platform's"
                            : platform_keys_.trouble();
    condition.locks_out = !condition.trouble.empty();
    if (!condition.locks_out) condition.trouble = library_.trouble().value_or(proxy_.trouble());
    if (member_.severed()) condition.trouble = "hears neither the store nor most zones";
    condition.keyless = !platform_keys_.trouble().empty();
    condition.has_lectures = !library_.empty();
  }

  std::uint64_t load() override { return edge_.viewers(); }

  LinkHandler* admin_links() override { return &relay_; }

  bool begin_drain() override {
    member_.drain_self();
    return true;
  }

  double drain_share() const override { return member_.drain_share(); }

  void measure(Readings& out, std::optional<LectureId> /*lecture*/) override {
    const EdgeStats stats = edge_.stats();
    out.gauge("viewers", stats.viewers, "Viewers connected");
    out.gauge("fed_viewers", stats.fed_viewers, "Viewers on a stream");
    out.gauge("edge_streams", stats.streams, "Streams being received");
    out.gauge("stream_servers", stats.stream_servers, "Stream servers that answer");
    measure_crossings(out, stats);
    measure_memory(out, stats);
    measure_room(out, {stats.processor_load, stats.link_load}, static_cast<double>(stats.room));
    out.gauge("newcomer_level", stats.newcomer_level,
              "The share of the room that newcomers may fill");
    out.gauge("steering_share", stats.steering_share,
              "The share of lone viewers that the edge has the writes to steer in full");
    out.counters("refused_for", "short_of", by_name(kShortages, stats.refused_for),
                 "Requests refused for want of room");
    out.counters("let_go", "short_of", by_name(kShortages, stats.let_go_for),
                 "Viewers let go for want of room");
    out.counters("denied", "cause", by_name(kCauses, stats.denied_for),
                 "Requests refused and viewers let go, though nothing was full");
    out.histogram("first_frame_seconds", stats.first_frames,
                  "From a request's arrival to its first frame");
    out.counter("admitted", stats.admitted, "Requests admitted");
    out.counter("slow_admissions", stats.slow_admissions, "Admissions that took over 100 ms");
    out.counter("refused", stats.refused, "Requests refused, of those that the student may make");
    out.counter("merges", stats.merges, "Streams merged into another");
    out.counter("rate_changes", stats.rate_changes, "Changes of a stream's rate");
    out.counter("frames_sent", stats.frames_sent, "Frames sent, one for each viewer's copy");
    out.counter("late_frames", stats.late_frames, "Frames sent over 50 ms behind schedule");
    out.counter("starved_frames", stats.starved_frames,
                "Of those, the ones that had come late from a stream server");
    out.gauge("held_up_viewers", stats.held_up,
              "Viewers whose frames were over 265 ms late in the last 10 s");
    out.counter("messages_sent", stats.messages_sent, "Messages sent to viewers");
    out.counter("viewer_bytes_sent",
                loop_.counters().viewers.bytes_sent + (multicast_ ? multicast_->bytes_sent() : 0),
                "Bytes sent to viewers");
    out.counter("frame_bytes_sent", stats.frame_bytes_sent, "Of those, the frames' own bytes");
    if (multicast_) {
      out.gauge("multicast_channels", multicast_->channels(), "Streams sent by multicast");
      out.counter("multicast_repairs", stats.repairs, "Lost messages sent again");
      out.counter("multicast_fallbacks", stats.fallbacks, "Viewers moved back to their own link");
    }
    out.counter("viewer_writes", loop_.counters().viewers.writes, "Writes to viewers' sockets");
    out.counter("saved", stats.saved, "Positions acknowledged");
    out.counter("unsaved", stats.unsaved, "Positions not saved, for want of a quorum");
    out.counter("interrupted", stats.interrupted, "Viewers whose stream server failed");
    out.counter("recovered", stats.recovered, "Viewers who came here after a failure");
    out.counter("unfed", stats.unfed,
                "Times that a viewer was let go, or refused a request to go on");
    out.counter("rewound", stats.rewound, "Viewers sent back to an acknowledged position");
    out.counter("detached", stats.detached, "Viewers let go");
    out.counter("handovers_offered", stats.handovers_offered, "Offers to move to another edge");
    out.counter("protocol_errors", stats.protocol_errors, "Connections closed for a bad message");
    out.gauge("store_pending", store_.stats().pending, "Requests waiting for the position store");
    out.counter("launches", lti_.launches(), "Students signed in by an LTI launch");
    measure_copies(out, copies_.counts());
    platform_keys_.measure(out);
    proxy_.measure(out);
    courier_.measure(out);
    if (tls_) {
      out.gauge("certificate_expiry_timestamp_seconds",
                std::chrono::system_clock::to_time_t(net::certificate_expiry(tls_)),
                "When the certificate that new viewers get expires, in seconds since 1970");
    }
  }

 private:
  void serve_viewer(const net::HttpRequest& request, const net::HttpReply& reply) {
    proxy_.note_visitor();
    if (api_.handle(net::EventLoop::now(), request, reply)) return;
    if (studio_pages_.handle(request, reply) || copies_.handle(request, reply)) return;
    if (lti_.handle(request, with_refusals_as_pages(request, reply))) return;
    if (site_.handle(request, reply)) return;
    reply(net::text_response(404, "no such path"));
  }

  net::EventLoop& loop_;
  media::DiskLibrary library_;
  store::StoreClient store_;
  store::IssuerStore positions_;
  Member member_;
  store::Relay relay_{loop_, member_.witness()};
  CopySite copies_;
  machine::MachineGauges gauges_;
  std::unique_ptr<multicast::UdpSender> multicast_;
  ViewingCourier courier_;
  Edge edge_;
  Doorkeeper door_;
  ViewerApi api_;
  LectureSite site_;
  StudioPages studio_pages_;
  PlatformKeyFollower platform_keys_;
  LtiTool lti_;
  ProxyWatch proxy_;
  net::Tls tls_;
};

}  // namespace

std::unique_ptr<Service> make_edge_service(const Context& context) {
  return std::make_unique<EdgeService>(context);
}

}  // namespace convoy::node
