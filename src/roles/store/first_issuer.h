#pragma once

#include <optional>
#include <string>

#include "protocol/positions/own_facts.h"
#include "roles/store/session.h"

// Keeps each course platform's students apart, since two platforms give the same id to different
// people (docs/backups.md, "Course platforms"). The first issuer that a store meets keeps its ids
// as they are, which is how 0.3.0 stored them. Any other's ids get a prefix.

namespace convoy::store {

using IssuerId = std::uint64_t;

// A platform with no issuer counts as one that is called this.
inline const std::string kNoIssuer = "none";
IssuerId id_of_issuer(const std::string& issuer);

// A store's choice of its first issuer, which never changes.
struct FirstIssuer {
  IssuerId id = 0;
  // In a store that chose before a platform with no issuer was told apart.
  bool shares_with_no_issuer = false;
  auto operator<=>(const FirstIssuer&) const = default;

  bool gives_plain_ids_to(IssuerId issuer) const;
  StudentId stored_id(IssuerId issuer, const StudentId& student) const;
  // What this store calls the student who is `stored` in `other`'s.
  StudentId translated(const StudentId& stored, const FirstIssuer& other) const;
};

// A stored id, as its platform knows it.
StudentId without_prefix(const StudentId& stored);

bool is_about_first_issuer(std::string_view student);
// Takes the entry's choice, if it holds one.
void note_first_issuer(std::optional<FirstIssuer>& first, const Entry& entry);

struct IssuerAnswer {
  bool known = false;
  std::optional<FirstIssuer> first;  // Nothing if the store has not chosen.
};

// One shard can tell the choice, but only all together that there is none. The store then chooses
// `candidate`, if there is one, or a rival's. The answer is of the store whose layout `client` must
// know.
Task<IssuerAnswer> find_first_issuer(Time& now, StoreClient& client,
                                     std::optional<FirstIssuer> candidate);
// For commands. It tries until the answer is known.
Task<std::optional<FirstIssuer>> await_first_issuer(Session& session,
                                                    std::optional<FirstIssuer> candidate);
// The same, and it ends only when every shard holds the choice.
Task<std::optional<FirstIssuer>> spread_first_issuer(Session& session,
                                                     std::optional<FirstIssuer> candidate);
// Gives a copy to each shard that is new or has lost its disks.
using Copied = std::function<void(std::size_t shard, const PositionStore::Result&)>;
void copy_first_issuer(Time now, StoreClient& client, const FirstIssuer& first,
                       const Copied& copied);
// The write that gives one shard its copy.
PositionStore::Request copy_of_first_issuer(const Layout& layout, std::size_t shard,
                                            const FirstIssuer& first);

}  // namespace convoy::store
