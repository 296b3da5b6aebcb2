#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/core/random.h"
#include "roles/edge/saving/position_writer.h"
#include "support/world/world.h"

namespace convoy::testing {

// Students who save through the production PositionWriter, each in a few viewings. Every answer of
// the store must show each save that had been acknowledged when its call began, or a later one of
// that viewing. With more viewings than places, the offers may instead be full of later saves.
class Students {
 public:
  // `answer_early` plants a bug: a save is acknowledged though no quorum has answered.
  Students(Random& random, bool answer_early, std::size_t viewings)
      : random_(random), answer_early_(answer_early), viewings_(viewings) {}

  void add_edge(Host& host, PositionStore& store) { edges_.emplace_back(*this, host, store); }
  // Somebody saves, or a record is read.
  void act();
  void set_clock_of_some_edge(Duration ahead) { some_edge().clock_ahead = ahead; }
  // Returns how many there are.
  std::size_t read_all();

  const std::vector<std::string>& violations() const { return violations_; }
  std::size_t answered() const { return answered_; }
  std::size_t unfinished() const { return unfinished_; }
  // Saves that were acknowledged behind the first place.
  std::size_t kept() const { return kept_; }

 private:
  // The store as one edge sees it.
  class Edge : public PositionStore {
   public:
    Edge(Students& students, Host& host, PositionStore& store)
        : host(host), students_(students), store_(store) {}
    void submit(Time now, Request request, Callback done) override;
    void hurry() override { store_.hurry(); }
    WallTime clock(Time now, const PositionKey& key) const override;

    Host& host;
    Duration clock_ahead{};

   private:
    Students& students_;
    PositionStore& store_;
  };
  using Sequences = std::map<std::uint64_t, std::uint64_t>;  // By viewing.
  struct Viewing {
    std::map<std::uint64_t, Sequences> acknowledged_before;  // Each of its saves was sent.
    std::map<std::uint64_t, WallTime> first_dated;           // By the first answer that showed it.
    std::uint64_t sent = 0;
    std::uint64_t stamp = 0;
    Edge* edge = nullptr;
    std::shared_ptr<PositionWriter> writer;
  };

  bool chance(std::size_t one_in) { return random_below(random_, one_in) == 0; }
  Edge& some_edge() { return edges_[random_below(random_, edges_.size())]; }
  bool crowded() const { return viewings_ > kMostPlaces; }
  Frame frame_of(std::uint64_t viewing, std::uint64_t sequence) const;
  bool may_push_out(const PositionKey& key, const Places& places, const Sequences& earlier);
  void connect(const PositionKey& key, std::uint64_t id);
  void save(const PositionKey& key, std::uint64_t id, bool claim);
  void hear(const PositionKey& key, std::uint64_t id, const wire::EdgeMessage& answer);
  void read(const PositionKey& key);
  PositionStore::Callback judged(const PositionKey& key, PositionStore::Callback done);
  void judge(const PositionKey& key, const Sequences& floor, const PositionRecord& record);

  Random& random_;
  bool answer_early_;
  std::size_t viewings_;
  std::deque<Edge> edges_;
  std::map<PositionKey, std::map<std::uint64_t, Viewing>> students_;
  std::map<PositionKey, Sequences> acknowledged_;
  std::vector<std::string> violations_;
  std::size_t saves_ = 0;
  std::size_t answered_ = 0;
  std::size_t unfinished_ = 0;
  std::size_t kept_ = 0;
};

}  // namespace convoy::testing
