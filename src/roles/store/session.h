#pragma once

#include <map>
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
  using Task = std::function<void(Time)>;
  using Surveyed = std::function<void(Time, const Caller::Replies&)>;

  Session(Network& network, std::vector<Address> seeds, Time now);

  const Layout& layout() const { return layout_; }
  // For a layout that is agreed. Each replica is sent it when it is next called.
  void adopt(const Layout& layout);
  Caller& caller() { return caller_; }
  StoreClient& client() { return client_; }

  // Asks the seeds, the members and `others` for their status, and again if that brings a newer
  // layout.
  void survey(Time now, const std::vector<Address>& others, Surveyed done);
  // Runs `task` once a node has told it the layout.
  void await_layout(Task task);
  void at(Time when, Task task) { timers_.emplace(when, std::move(task)); }

  // It tries until a quorum answers, so only a stall of the whole session ends it without one.
  void submit(Time now, Request request, Callback done) override;

  // Tells it what this machine's clock says now.
  void set_clock(Time now, WallTime time) { clock_offset_ = time * 1us - now.time_since_epoch(); }
  // The time, by that and the clocks of the key's replicas.
  WallTime clock(Time now, const PositionKey& key) const override {
    return client_.agreed_epoch(now, key, (now.time_since_epoch() + clock_offset_) / 1us);
  }

  void note_progress(Time now) { stall_deadline_ = now + kStallLimit; }
  // What it does or waits for, which is also the reason given if it stalls.
  void set_activity(std::string activity) { activity_ = std::move(activity); }
  const std::string& activity() const { return activity_; }
  // The first outcome stands.
  void end(bool success, std::string message);
  const std::optional<Outcome>& outcome() const { return outcome_; }

  Time poll(Time now) override;

 private:
  void hear(Time now, const Layout& layout);

  std::vector<Address> seeds_;
  Layout layout_;
  Caller caller_;
  StoreChoice choice_{caller_};
  StoreClient client_;
  std::multimap<Time, Task> timers_;
  Time stall_deadline_;
  Duration clock_offset_{};
  std::string activity_ = "waiting for a store node that knows the layout";
  std::optional<Outcome> outcome_;
};

}  // namespace convoy::store
