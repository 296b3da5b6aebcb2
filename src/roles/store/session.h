#pragma once

#include <string>

#include "roles/store/caller.h"
#include "roles/store/store.pb.h"
#include "roles/store/store_client.h"

namespace convoy::store {

// One operator command's connection to the store, and its outcome. The command keeps no state of
// its own that matters: if it is interrupted, running it again finishes the job.
class Session final : public PositionStore, public Actor {
 public:
  // It gives up after this long without progress.
  static constexpr Duration kStallLimit = 20s;

  struct Outcome {
    bool success = false;
    std::string message;
  };
  // It returns its report, or throws why it failed.
  using Command = Task<std::string>;

  Session(Network& network, std::vector<Address> seeds, Time start);

  // Makes the command's end the outcome.
  Task<> run(Command command);

  const std::vector<Address>& seeds() const { return seeds_; }
  const Layout& layout() const { return layout_; }
  // For a layout that is agreed. Each replica is sent it when it is next called.
  void adopt(const Layout& layout);
  Caller& caller() { return caller_; }
  StoreClient& client() { return client_; }

  // Asks the seeds, the members and `others` for their status, and again if that brings a newer
  // layout. It throws if it finds only a store of another release.
  Task<Caller::Replies> survey(std::vector<Address> others = {});
  // Begins at the next poll, and ends once a node has told it the layout.
  Task<> find_layout();
  Task<std::monostate> pause(Duration length) { return caller_.pause(now, length); }

  // It tries until a quorum answers, so only a stall of the whole session ends it without one.
  void submit(Time at, Request request, Callback done) override;
  Task<Result> ask(const PositionKey& key, const std::optional<Written>& written = std::nullopt);

  // Tells it what this machine's clock says.
  void set_clock(Time at, WallTime time) { clock_offset_ = time * 1us - at.time_since_epoch(); }
  // The time, by that and the clocks of the key's replicas.
  WallTime clock(Time at, const PositionKey& key) const override {
    return client_.agreed_epoch(at, key, (at.time_since_epoch() + clock_offset_) / 1us);
  }

  void note_progress(Time at) { stall_deadline_ = at + kStallLimit; }
  // What it does or waits for, which is also the reason given if it stalls.
  void set_activity(std::string activity) { activity_ = std::move(activity); }
  const std::string& activity() const { return activity_; }
  // The first outcome stands.
  void end(bool success, std::string message);
  const std::optional<Outcome>& outcome() const { return outcome_; }

  Time poll(Time at) override;

  Time now;                    // Of the latest poll, or answer to a task.
  bool ignores_zones = false;  // The operator's word that a shard may depend on one zone.
  std::map<Address, std::string> named_zones;  // By the config, for replicas that are silent.

 private:
  std::vector<Address> seeds_;
  Layout layout_;
  Caller caller_;
  StoreChoice choice_{caller_};
  StoreClient client_;
  Time stall_deadline_;
  Duration clock_offset_{};
  std::string activity_ = "waiting for a store node that knows the layout";
  std::optional<Outcome> outcome_;
};

}  // namespace convoy::store
