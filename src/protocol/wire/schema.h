#pragma once

#include <array>
#include <string_view>

#include "protocol/wire/viewer_messages.h"

// The name and fields of each control message, stated once for the encoder and the decoder.
// `fields(io, message)` calls io.required, io.optional and io.check.

namespace convoy::wire::schema {

template <typename Enum>
inline constexpr std::array<std::string_view, 0> kNames{};
template <>
inline constexpr auto kNames<PlayReason> = std::to_array<std::string_view>({"start", "seek",
                                                                            "recover", "handover"});
template <>
inline constexpr auto kNames<RefusalReason> =
    std::to_array<std::string_view>({"no_slot", "edge_full", "no_quorum", "too_many_requests",
                                     "not_found", "forbidden", "replaced", "no_media"});
template <>
inline constexpr auto kNames<UnsavedReason> = std::to_array<std::string_view>({"no_quorum",
                                                                               "superseded"});
template <>
inline constexpr auto kNames<EdgeHealth> = std::to_array<std::string_view>({"unknown", "sound",
                                                                            "failed"});
template <>
inline constexpr auto kNames<DetachReason> =
    std::to_array<std::string_view>({"slow_reader", "no_slot", "edge_stalled"});
template <>
inline constexpr auto kNames<Shortage> =
    std::to_array<std::string_view>({"nothing", "slots", "processor", "link", "ceiling", "media"});
template <>
inline constexpr auto kNames<Cause> = std::to_array<std::string_view>({"none", "no_stream_server",
                                                                       "slow_stream_server",
                                                                       "no_library", "draining",
                                                                       "no_media", "withdrawn"});

// In the order of the variant's alternatives.
template <>
inline constexpr auto kNames<PlayerMessage> = std::to_array<std::string_view>(
    {"play", "halt", "save", "beat", "late", "hurry", "listen", "repair", "stand_by"});
template <>
inline constexpr auto kNames<EdgeMessage> = std::to_array<std::string_view>(
    {"admitted", "refused", "ended", "saved", "unsaved", "ticket", "source", "interrupted",
     "rewound", "detached", "handover", "route", "beat", "error", "pass", "tune", "company",
     "ask_again", "overloaded"});
static_assert(kNames<PlayerMessage>.size() == std::variant_size_v<PlayerMessage>);
static_assert(kNames<EdgeMessage>.size() == std::variant_size_v<EdgeMessage>);

// Matches `Message` for the decoder and `const Message` for the encoder.
template <typename Actual, typename Message>
concept Is = std::same_as<std::remove_const_t<Actual>, Message>;

void fields(auto& io, Is<Seen> auto& seen) {
  io.optional("after", seen.after);
  io.optional("runs", seen.runs);
  io.optional("starts_ms", seen.starts);
  io.optional("freezes_ms", seen.freezes);
  io.check(seen.runs.size() % 2 == 0, "\"runs\" must hold pairs of frames");
}

void fields(auto& io, Is<Save> auto& save) {
  io.required("sequence", save.sequence);
  io.required("position", save.position);
  io.optional("interrupted", save.interrupted);
  io.required("epoch", save.epoch);
  io.optional("claim", save.claim);
  io.optional("from", save.from);
  io.optional("client", save.client);
  io.optional("pressed_ms", save.pressed_ago);
  io.optional("awaited", save.awaited);
  io.optional("seen", save.seen);
  io.optional("paused_ms", save.paused_ago);
  io.optional("stamp", save.stamp);
  io.optional("stamp_ms", save.stamp_ago);
  io.optional("played", save.played);
  io.optional("runs", save.runs);
  io.optional("rank", save.rank);
  io.optional("untrimmed_recording", save.untrimmed_recording);
  io.check(save.runs.size() % 2 == 0 && save.runs.size() <= 2 * Save::kMostRuns,
           "\"runs\" must hold at most 32 pairs of frames");
  io.check(save.sequence > 0, "\"sequence\" starts at 1");
}

void fields(auto& io, Is<Play> auto& play) {
  io.required("request", play.request);
  io.required("lecture", play.lecture);
  io.optional("frame", play.frame);
  io.optional("speed", play.speed, kNormalSpeed);
  io.optional("rendition", play.rendition);
  io.optional("recording", play.recording);
  io.optional("switching", play.switching);
  io.optional("lead_in", play.lead_in, true);
  io.optional("reports", play.reports);
  io.optional("few_beats", play.few_beats);
  io.optional("reason", play.reason);
  io.optional("viewing", play.viewing);
  io.optional("device", play.device);
  io.optional("feed", play.feed, true);
  io.optional("after_failure", play.after_failure);
  io.optional("within_ms", play.within, kLongestAnswer);
  io.optional("patience_ms", play.patience);
  io.optional("book", play.book);
  io.optional("stream", play.stream);
  io.optional("due_in_ms", play.due_in);
  io.optional("save", play.save);
  io.optional("acknowledged", play.acknowledged);
  io.optional("pass", play.pass);
  io.optional("waited_ms", play.waited);
  io.optional("silent", play.silent);
  io.optional("turned_away", play.turned_away);
  io.optional("skip_glances", play.skip_glances);
  io.check(is_offered_speed(play.speed), "\"speed\" must be 75, 100, 125, 150, 175 or 200");
  io.check(play.rendition <= kLastRendition, "\"rendition\" must be from 0 to 15");
  io.check(play.reason == PlayReason::kStart || play.viewing != 0,
           R"("viewing" is required unless "reason" is "start")");
  const bool continues =
      play.reason == PlayReason::kRecover || play.reason == PlayReason::kHandover;
  io.check(!continues || !play.feed || play.frame, "\"frame\" is required to continue a stream");
}

void fields(auto& io, Is<Late> auto& late) {
  io.required("request", late.request);
  io.required("frames", late.frames);
  io.required("stamps", late.stamps);
  io.optional("worst_ms", late.worst);
  io.optional("losses_ms", late.losses_ago);
  io.optional("hold", late.hold);
  io.optional("hold_ms", late.hold_for);
  io.check(late.hold.size() == late.hold_for.size(), R"("hold" and "hold_ms" must be as long)");
  io.check(late.frames.size() == late.stamps.size(), R"("frames" and "stamps" must be as long)");
}

void fields(auto& io, Is<Repair> auto& repair) {
  io.required("channel", repair.channel);
  io.required("frame", repair.frame);
  io.optional("before", repair.before);
}

void fields(auto& io, Is<Listen> auto& listen) { io.optional("channel", listen.channel); }
void fields(auto& io, Is<Hurry> auto& hurry) { io.required("ms", hurry.gain); }
void fields(auto& io, Is<StandBy> auto& standby) { io.required("lecture", standby.lecture); }
void fields(auto& io, Is<Halt> auto& halt) { io.optional("before", halt.before); }
void fields(auto& /*io*/, Is<Beat> auto& /*beat*/) {}
void fields(auto& /*io*/, Is<AskAgain> auto& /*call*/) {}
void fields(auto& /*io*/, Is<Overloaded> auto& /*overloaded*/) {}
void fields(auto& /*io*/, Is<Ended> auto& /*ended*/) {}

void fields(auto& io, Is<Admitted> auto& admitted) {
  io.required("request", admitted.request);
  io.required("frame", admitted.frame);
  io.required("frames", admitted.frames);
  io.required("viewing", admitted.viewing);
  io.optional("due_in_ms", admitted.due_in);
  io.optional("stamp", admitted.stamp);
  io.optional("pass", admitted.pass);
  io.optional("standby", admitted.standby);
  io.optional("seen", admitted.seen);
  io.optional("clock", admitted.clock);
}

void fields(auto& io, Is<Pass> auto& pass) {
  io.required("pass", pass.pass);
  io.optional("standby", pass.standby);
}

void fields(auto& io, Is<Company> auto& company) { io.optional("wait_ms", company.wait); }

void fields(auto& io, Is<Refused> auto& refused) {
  io.required("request", refused.request);
  io.required("reason", refused.reason);
  io.required("retry_ms", refused.retry);
  io.optional("short_of", refused.short_of);
  io.optional("everywhere", refused.everywhere);
  io.optional("also_try", refused.also_try);
  io.optional("cause", refused.cause);
}

void fields(auto& io, Is<KeptPlace> auto& place) {
  io.required("frame", place.frame);
  io.required("viewing", place.viewing);
  io.required("time", place.time);
  io.optional("glance", place.glance);
}

void fields(auto& io, Is<Saved> auto& saved) {
  io.required("sequence", saved.sequence);
  io.required("position", saved.position);
  io.required("epoch", saved.epoch);
  io.optional("places", saved.places);
  io.optional("rank", saved.rank);
}

void fields(auto& io, Is<Unsaved> auto& unsaved) {
  io.required("sequence", unsaved.sequence);
  io.required("reason", unsaved.reason);
  io.optional("position", unsaved.position);
  io.optional("kept", unsaved.kept);
  if (unsaved.kept) io.required("epoch", unsaved.epoch);
  io.optional("places", unsaved.places);
  io.optional("edge", unsaved.edge);
  io.optional("silent", unsaved.silent);
}

void fields(auto& io, Is<Ticket> auto& ticket) {
  io.required("sequence", ticket.sequence);
  io.required("epoch", ticket.epoch);
  io.optional("position", ticket.position);
  io.optional("places", ticket.places);
  io.optional("stamp", ticket.stamp);
  io.optional("unread", ticket.unread);
}

void fields(auto& io, Is<Source> auto& source) { io.required("server", source.server); }
void fields(auto& io, Is<Interrupted> auto& stop) { io.required("frame", stop.frame); }
void fields(auto& io, Is<Rewound> auto& rewound) { io.required("frame", rewound.frame); }

void fields(auto& io, Is<Detached> auto& detached) {
  io.required("reason", detached.reason);
  io.required("retry_ms", detached.retry);
  io.optional("short_of", detached.short_of);
  io.optional("cause", detached.cause);
}

void fields(auto& io, Is<Handover> auto& handover) {
  io.required("edge", handover.edge);
  io.optional("stream", handover.stream);
  io.optional("frame", handover.frame);
  io.optional("due_in_ms", handover.due_in);
}

void fields(auto& io, Is<Route::Band> auto& band) {
  io.required("start", band.start);
  io.required("edges", band.edges);
  io.check(!band.edges.empty(), "a band needs an edge");
}

void fields(auto& io, Is<Route::Owners> auto& owners) {
  io.required("prefix", owners.prefix);
  io.required("suffix", owners.suffix);
  io.required("names", owners.names);
  io.required("steps", owners.steps);
  io.check(
      !owners.steps.empty() && std::ranges::count(owners.names, ' ') == std::ssize(owners.steps),
      "owners need a name for each step");
}

void fields(auto& io, Is<Route> auto& route) {
  io.required("speed", route.speed);
  io.required("frames", route.frames);
  io.required("bands", route.bands);
  io.optional("fallbacks", route.fallbacks);
  io.optional("sender", route.sender);
  io.optional("shelter", route.shelter);
  io.optional("owners", route.owners);
  io.check(!route.bands.empty(), "a route needs a band");
  io.check(std::ranges::is_sorted(route.bands, {}, &Route::Band::start), "bands must be sorted");
}

void fields(auto& io, Is<Channel> auto& channel) {
  io.required("id", channel.id);
  io.required("source", channel.source);
  io.required("group", channel.group);
  io.required("key", channel.key);
  io.required("signer", channel.signer);
}

void fields(auto& io, Is<Tune> auto& tune) {
  io.required("frame", tune.frame);
  io.optional("channel", tune.channel);
}

void fields(auto& io, Is<Error> auto& error) {
  io.required("code", error.code);
  io.required("message", error.message);
}

}  // namespace convoy::wire::schema
