#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/multicast.h"
#include "base/core/promises.h"
#include "base/core/types.h"

// The messages between a player and an edge. docs/protocol.md gives their meaning and order.

namespace convoy::wire {

using RequestId = std::uint32_t;

// JavaScript holds integers up to this exactly.
inline constexpr std::uint64_t kLargestInteger = (std::uint64_t{1} << 53) - 1;
inline constexpr std::size_t kMaxPlayerMessageBytes = 2048;
// A browser sees only whole messages, so a large one on a slow link looks like silence. A part of a
// lead-in is longer than this only if it is a single frame.
inline constexpr std::size_t kLeadInPartBytes = 16 << 10;
// A message of frames names its rendition in four bits.
inline constexpr Rendition kLastRendition = 15;

// What the screen has done since the viewing's last such report.
struct Seen {
  std::optional<Frame> after;     // Where the last run that was reported ended.
  std::vector<Frame> runs;        // For each in turn, its first frame and the one after its last.
  std::vector<Duration> starts;   // From an action to its first frame.
  std::vector<Duration> freezes;  // Between two frames.
};

// Where one of the student's viewings left off.
struct KeptPlace {
  Frame frame = 0;
  std::uint64_t viewing = 0;
  std::uint64_t time = 0;  // Of the save, in seconds since 1970, or 0.
  bool glance = false;
  bool operator==(const KeptPlace&) const = default;
};

struct Save {
  static constexpr std::size_t kMostRuns = 32;
  std::uint64_t sequence = 0;
  Frame position = 0;
  std::optional<Frame> interrupted;
  std::uint64_t epoch = 0;  // The latest erasure's generation that the player has kept, or 0.
  bool claim = false;
  std::optional<Frame> from;  // Of the stored place from which the viewing continued.
  std::uint32_t client = 0;
  std::optional<Duration> pressed_ago;
  bool awaited = false;  // The screen waits for the answer.
  std::optional<Seen> seen;
  std::optional<Duration> paused_ago;
  std::optional<std::uint64_t> stamp;  // Of the latest ticket or admission, or 0.
  std::optional<Duration> stamp_ago;   // Since that came.
  std::optional<Frame> played;         // How many frames the viewing has shown in all.
  std::vector<Frame> runs;  // Of those not yet acknowledged: each first frame, and each end.
  std::uint64_t rank = 0;   // Of the latest `saved`.
  std::optional<std::uint32_t> untrimmed_recording;  // The one whose frames `runs` names.
};

enum class PlayReason : std::uint8_t { kStart, kSeek, kRecover, kHandover };

// From a request's arrival to its first frame or refusal.
using promise::kLongestAnswer;
using promise::kShortestAnswer;

struct Play {
  RequestId request = 0;
  LectureId lecture = 0;
  std::optional<Frame> frame;
  SpeedPercent speed = kNormalSpeed;
  Rendition rendition = kStandardRendition;
  std::uint32_t recording = 0;  // As the player's description of the lecture names it. 0 for any.
  bool reports = false;         // The player wants stamps, and will send `late`.
  bool few_beats = false;       // It expects no beats within a long message or a long wait.
  bool switching = false;       // Begin where the present stream has got to, if there is one.
  bool lead_in = true;          // False if the player holds the frames from the key frame on.
  PlayReason reason = PlayReason::kStart;
  std::uint64_t viewing = 0;
  std::uint64_t device = 0;
  bool feed = true;
  bool after_failure = false;
  Duration within = kLongestAnswer;
  Duration patience{};
  bool book = false;  // With patience: an action waits to hear that there will be a slot.
  StreamId stream = 0;
  Duration due_in{};
  std::optional<Save> save;
  std::optional<Frame> acknowledged;
  std::string pass;
  Duration waited{};         // The screen has been owed a frame for this long.
  Address silent;            // In a recovery: the edge whose silence is the only sign of a failure.
  bool turned_away = false;  // In a start: an edge has refused the last request for want of room.
  bool skip_glances = false;  // With no frame: continue from the latest place that is no glance.
};

struct Halt {
  std::optional<Frame> before;
};

struct Beat {};

// An edge's clock, in whole milliseconds.
using Stamp = std::uint64_t;
constexpr Stamp stamp_of(Time time) { return time.time_since_epoch() / 1ms; }
constexpr Time time_of_stamp(Stamp stamp) {
  return Time(std::chrono::milliseconds(std::min<Stamp>(stamp, kLargestInteger / 1000)));
}

// Each of these frames arrived as if it had left at its stamp and taken the quickest path.
struct Late {
  static constexpr std::size_t kMostFrames = 80;  // That fit one message.
  RequestId request = 0;
  std::vector<Frame> frames;
  std::vector<Stamp> stamps;
  Duration worst{};  // The longest that the path has delayed one of them.
  // In a run's first report: how long ago the last two were sent whose `worst` was a loss's, to any
  // edge. The older comes first.
  std::vector<Duration> losses_ago;
  // Before a play that continues a run: no frame from each of these on may leave for that long.
  std::vector<Frame> hold;
  std::vector<Duration> hold_for;
};
// A lost packet costs at least this. A path that loses two in a spell is rough for another.
inline constexpr Duration kDelayOfALoss = 50ms;
inline constexpr Duration kRoughSpell = 40s;

// Asks for the stream to gain this much on the clock. 0 withdraws it.
struct Hurry {
  Duration gain{};
};

// The player can receive multicast. With a channel, that one's datagrams are arriving.
struct Listen {
  std::uint64_t channel = 0;
};

// Asks for a channel's messages that did not arrive, and again after kRepairRetry.
struct Repair {
  std::uint64_t channel = 0;
  Frame frame = 0;
  std::optional<Frame> before;
};
inline constexpr Duration kRepairRetry = 100ms;

// Keeps a connection open and silent, for a `play` of this lecture.
struct StandBy {
  LectureId lecture = 0;
};

using PlayerMessage = std::variant<Play, Halt, Save, Beat, Late, Hurry, Listen, Repair, StandBy>;

struct Admitted {
  RequestId request = 0;
  Frame frame = 0;
  Frame frames = 0;
  std::uint64_t viewing = 0;
  Duration due_in{};
  std::string pass;
  Stamp stamp = 0;          // For a play that reports.
  bool standby = false;     // The player should keep a connection to this edge's successor.
  bool seen = false;        // Saves should have `seen`.
  std::uint64_t clock = 0;  // A stamp for saves.
};

// Replaces the one in `admitted`. It proves to any edge that the viewer is owed these frames.
struct Pass {
  std::string pass;
  bool standby = false;  // As in Admitted, for those who came before the edge asked for that.
};

// At an action that the buffer absorbs, leave this stream if there is video for this wait, and
// otherwise stay. With no wait, it withdraws that advice.
struct Company {
  std::optional<Duration> wait;
};

// What ran out. kCeiling is the setting edge.capacity.
enum class Shortage : std::uint8_t { kNone, kSlots, kProcessor, kLink, kCeiling, kMedia };

enum class RefusalReason : std::uint8_t {
  kNoSlot,
  kEdgeFull,
  kNoQuorum,
  kTooManyRequests,
  kNotFound,
  kForbidden,
  kReplaced,
  kNoMedia
};

// A reason tells a player what to do, and `edge_full` and `no_slot` also serve where nothing is
// full. Then this tells what has happened.
enum class Cause : std::uint8_t {
  kNone,
  kNoStreamServer,    // None answers this edge.
  kSlowStreamServer,  // One seemed to have room, and its first frame did not come in time.
  kNoLibrary,
  kDraining,
  kNoMedia,
  kWithdrawn  // The recording was replaced or removed.
};

struct Refused {
  RequestId request = 0;
  RefusalReason reason = RefusalReason::kNoSlot;
  Duration retry{};
  Shortage short_of = Shortage::kNone;
  bool everywhere = false;  // The whole cluster is full, so no other edge is worth asking.
  Address also_try;         // For a victim: an edge that may have room if the route's have none.
  Cause cause = Cause::kNone;
};

// The wait that a refusal named is over early.
struct AskAgain {};

struct Ended {};

// Each answer to a save has the other viewings' places, the latest first.
struct Saved {
  std::uint64_t sequence = 0;
  Frame position = 0;
  std::uint64_t epoch = 0;
  std::vector<KeptPlace> places;
  std::uint64_t rank = 0;  // With it, the viewing is first again in a store that goes back in time.
};

enum class UnsavedReason : std::uint8_t { kNoQuorum, kSuperseded };

// What an edge has found out about the last few seconds of an edge, which may be itself.
enum class EdgeHealth : std::uint8_t { kUnknown, kSound, kFailed };

struct Unsaved {
  std::uint64_t sequence = 0;
  UnsavedReason reason = UnsavedReason::kNoQuorum;
  std::optional<Frame> position;  // The first place, which is another viewing's.
  bool kept = false;              // The save is stored all the same, behind that one.
  std::uint64_t epoch = 0;
  std::vector<KeptPlace> places;
  // With kNoQuorum: of this edge, and of the one that a recovery has named as silent.
  EdgeHealth edge = EdgeHealth::kUnknown;
  EdgeHealth silent = EdgeHealth::kUnknown;
};

// Asks for the save again.
struct Ticket {
  std::uint64_t sequence = 0;
  std::uint64_t epoch = 0;
  std::optional<Frame> position;  // The first place, which a claim with this stamp overtakes.
  std::vector<KeptPlace> places;
  std::uint64_t stamp = 0;  // The store's time. A save that names it was written later.
  bool unread = false;      // The store has not answered, so `places` may be outdated or missing.
};

// Names the stream server behind the frames, so that a client's record shows whom a failure hit.
struct Source {
  std::string server;
};

struct Interrupted {
  Frame frame = 0;
};

struct Rewound {
  Frame frame = 0;
};

enum class DetachReason : std::uint8_t { kSlowReader, kNoSlot, kEdgeStalled };

struct Detached {
  DetachReason reason = DetachReason::kSlowReader;
  Duration retry{};
  Shortage short_of = Shortage::kNone;
  Cause cause = Cause::kNone;
};

// The edge's processor or link has fallen behind. Its silences around now are no failure.
struct Overloaded {};

struct Handover {
  Address edge;
  StreamId stream = 0;
  std::optional<Frame> frame;
  Duration due_in{};
};

struct Route {
  struct Band {
    Frame start = 0;
    std::vector<Address> edges;  // The owner, then its successors.
    bool operator==(const Band&) const = default;
  };
  // The owners of many more stretches than bands could name in as many bytes.
  struct Owners {
    std::string prefix;  // Of every address,
    std::string suffix;
    std::string
        names;  // and what stands between the two for each stretch, with a space after each.
    std::vector<Frame> steps;  // To its start, from the one before or else from frame 0.

    Address at(Frame frame) const;
  };
  SpeedPercent speed = kNormalSpeed;
  Frame frames = 0;
  std::vector<Band> bands;         // At least one, sorted by start.
  std::vector<Address> fallbacks;  // For when all of a band's edges fail together.
  // Both are empty unless there are several zones. A viewer whose band does not begin with the
  // `sender` runs to the `shelter` first, as that band's edges may be lost with the sender's zone.
  Address sender;
  Address shelter;
  std::optional<Owners> owners;  // Where they differ from the bands, they stand.

  // The edges to ask, in order, for `frame`, when the route was received `age` ago.
  std::vector<Address> edges_for(Frame frame, Duration age) const;
  // The first `most` edges that it names, each once: the bands', and then the fallbacks.
  std::vector<Address> named_edges(std::size_t most) const;
};

// From `frame` on, the viewer's frames are on this channel too. With none, the last channel's part
// ends before `frame`.
struct Tune {
  Frame frame = 0;
  std::optional<Channel> channel;
};

struct Error {
  std::string code;
  std::string message;
};

using EdgeMessage =
    std::variant<Admitted, Refused, Ended, Saved, Unsaved, Ticket, Source, Interrupted, Rewound,
                 Detached, Handover, Route, Beat, Error, Pass, Tune, Company, AskAgain, Overloaded>;

// The one binary message.
template <typename Payloads>
struct BasicFrames {
  bool lead_in = false;
  bool shared = false;
  Rendition rendition = kStandardRendition;
  StreamId stream = 0;
  Frame first = 0;
  Duration period{};
  Payloads payloads;
  // Only for a viewer whose play reports.
  std::optional<Stamp> stamp;  // It left no sooner.
  bool apart = false;          // It is off its stream's schedule, so must be reported as late.

  std::size_t payload_bytes() const {
    std::size_t bytes = 0;
    for (const auto& payload : payloads) bytes += payload.size();
    return bytes;
  }
};

// The payloads point into the caller's memory.
using Frames = BasicFrames<std::vector<std::string_view>>;
// Its encoding refers to the payloads, and keeps them.
using OutgoingFrames = BasicFrames<std::span<const Slice>>;

// Either the message or what is wrong with it, in words for the client's author.
template <typename Message>
using Decoded = std::variant<Message, Error>;

// As the protocol spells them.
std::string_view name_of(PlayReason reason);
std::string_view name_of(RefusalReason reason);
std::string_view name_of(UnsavedReason reason);
std::string_view name_of(DetachReason reason);
std::string_view name_of(Shortage shortage);
std::string_view name_of(Cause cause);
std::string_view name_of(EdgeHealth health);

// What a report calls a refusal or a detachment.
template <typename Reason>
std::string_view name_of(Reason reason, Cause cause) {
  return cause == Cause::kNone ? name_of(reason) : name_of(cause);
}

std::string encode(const PlayerMessage& message);
std::string encode(const EdgeMessage& message);
std::string encode(const Frames& frames, bool with_stamp = true);
Bytes encode(const OutgoingFrames& frames, bool with_stamp = true);
// Marks encoded frames as the answer to a `repair`, which is out of their order.
std::string as_repair(std::string binary);
bool is_repair(std::string_view binary);
Decoded<PlayerMessage> decode_player_message(std::string_view text);
// Nothing if malformed or of an unknown type.
std::optional<EdgeMessage> decode_edge_message(std::string_view text);
// Reuses the memory of `frames`. False if malformed.
bool decode_frames(std::string_view binary, Frames& frames);

}  // namespace convoy::wire
