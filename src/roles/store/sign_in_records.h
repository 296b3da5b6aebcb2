#pragma once

#include "roles/store/session.h"

namespace convoy::store {

// What the store keeps about sign-ins: each link that was used, the cut-off for links, and one
// table of sign-outs. All are facts under no student, so they only grow, and no erasure or restore
// takes from them.

// For each student's name, the time up to which their tokens are void, in microseconds since
// 1970.
using SignOuts = std::map<std::uint64_t, std::uint64_t>;
PositionKey key_of_sign_outs();
PositionKey key_of_link(std::uint64_t link);
// Nothing unless that is the student in such a key.
std::optional<std::uint64_t> link_of(std::string_view student);
PositionKey key_of_cut_offs();

// True if `attempt`, a random number, wins that link, as exactly one does. It may be repeated.
// Nothing if that is not yet decided, as without a quorum. The record is kept until the link
// expires.
void use_link(Time now, PositionStore& store, std::uint64_t link, std::uint64_t expiry_s,
              std::uint64_t attempt, std::function<void(std::optional<bool>)> done);
// For a link that is known to be used. It writes the record again if the store has lost it, with
// `attempt` as the winner, and tells whether it did. Nothing without a quorum.
void keep_link_used(Time now, PositionStore& store, std::uint64_t link, std::uint64_t expiry_s,
                    std::uint64_t attempt, std::function<void(Time, std::optional<bool>)> done);
// Links that were issued up to this time, in microseconds since 1970, are refused. 0 if none are,
// and nothing without a quorum.
void find_link_cut_off(Time now, PositionStore& store,
                       std::function<void(Time, std::optional<WallTime>)> done);

// Gives the store those of `known` that it lacks, and returns all. Nothing without a quorum.
void share_sign_outs(Time now, PositionStore& store, SignOuts known,
                     std::function<void(Time, std::optional<SignOuts>)> done);

// For commands.
Task<SignOuts> share_sign_outs(Session& session, SignOuts known = {});
Task<WallTime> find_link_cut_off(Session& session);
// Without a time it takes the present. Returns the cut-off that then holds.
Task<WallTime> set_link_cut_off(Session& session, std::optional<WallTime> time);
// A backup's orders count only if they open no link that the store refuses, whatever the clocks
// were.
Task<> restore_link_cut_off(Session& session, Fact orders);
// It displaces no sign-out that is younger than the longest life of a token.
Session::Command sign_out(Session& session, std::uint64_t student, Duration longest_life);

}  // namespace convoy::store
