#pragma once

#include <chrono>
#include <string>

#include "base/core/network.h"
#include "protocol/positions/position_store.h"

namespace convoy::store {

// Keeps each course platform's students apart, since two platforms give the same id to different
// people (docs/positions.md, "A student's data"). The first issuer that a store meets keeps its ids
// as they are, which is how 0.3.0 stored them. Any other's ids get a prefix.

// The record that names that first issuer. No student's id has a control character.
inline const PositionKey kFirstIssuer{
    "\x1f"
    "first issuer",
    0};

// What the issuer's ids begin with, in a store that has `first` under that key.
std::string student_prefix(const std::string& issuer, const std::optional<PositionRecord>& first);
// A stored id, as its platform knows it.
StudentId without_prefix(const StudentId& stored);

// The store as one issuer's students see it. Until it has learnt which issuer was first, an
// operation asks that too, and fails if there is no quorum for it.
class IssuerStore final : public PositionStore, public Actor {
 public:
  // With no issuer, ids stay as they are and nothing is recorded. `store` must outlive this.
  IssuerStore(PositionStore& store, std::string issuer,
              std::chrono::system_clock::time_point started);

  void read(Time now, const PositionKey& key, Time deadline, Callback done) override;
  void write(Time now, const PositionKey& key, const PositionRecord& record,
             Callback done) override;
  void write_in_haste(Time now, const PositionKey& key, const PositionRecord& record,
                      Callback done) override;
  Time poll(Time now) override;

 private:
  void learn(Time now, Time deadline, std::function<void(Time)> then);
  template <typename Operation>
  void scoped(Time now, const PositionKey& key, Time deadline, Callback done, Operation operation);

  PositionStore& store_;
  std::string issuer_;
  PositionRecord first_;  // Its own claim, until the store has answered.
  std::optional<std::string> prefix_;
  Time next_look_{};
};

}  // namespace convoy::store
