#pragma once

#include <deque>
#include <map>

#include "roles/store/first_issuer.h"

namespace convoy::store {

// The store as one issuer's students see it. An operation waits until it is known which issuer was
// the first, and fails if that takes too long.
class IssuerStore final : public PositionStore, public Actor {
 public:
  // `issuer` may be empty. `client` must outlive this, and be polled after it.
  IssuerStore(StoreClient& client, const std::string& issuer);

  void submit(Time now, Request request, Callback done) override;
  void hurry() override { client_.hurry(); }
  WallTime clock(Time now, const PositionKey& key) const override;
  WallTime least_clock(Time now, const PositionKey& key) const override;
  Time poll(Time now) override;
  // There is no issuer, and the store cannot tell such students from those of its first issuer.
  // Every operation then fails.
  bool awaits_operator() const { return awaits_operator_; }

 private:
  struct Waiting {
    Time deadline;
    Request request;
    Callback done;
  };

  bool knows_first() const { return known_in_ == client_.layout().store; }
  Task<> look(Time now);
  void note_copy(std::size_t shard, const Result& result);
  void acknowledge(Time now, Slot slot, Time deadline, const Result& result, const Callback& done);

  StoreClient& client_;
  IssuerId issuer_;
  bool named_;  // If only as kNoIssuer.
  bool awaits_operator_ = false;
  FirstIssuer first_;                      // It is also what this would have a new store choose.
  std::optional<std::uint64_t> known_in_;  // The store that chose it.
  Task<> looking_;
  Time next_look_{};
  Time next_copy_{};
  // By shard: it had its copy of the choice, and still has unless it is in doubt since later.
  std::map<std::size_t, Time> copied_;
  std::deque<Waiting> waiting_;
};

}  // namespace convoy::store
