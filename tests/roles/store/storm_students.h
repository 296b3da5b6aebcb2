#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/core/random.h"
#include "roles/edge/saving/position_writer.h"
#include "support/places/place_judge.h"

namespace convoy::testing {

// Students who save through the production PositionWriter, each in a few viewings, and each with a
// judge of their own.
class Students {
 public:
  // `answer_early` plants a bug: a save is acknowledged though no quorum has answered.
  Students(World& world, bool answer_early, std::size_t viewings, bool right_clocks)
      : world_(world),
        answer_early_(answer_early),
        viewings_(viewings),
        right_clocks_(right_clocks) {}

  void add_edge(Host& host, PositionStore& store) { edges_.emplace_back(*this, host, store); }
  // Somebody saves, or a record is read.
  void act();
  void set_clock_of_some_edge(Duration ahead) { some_edge().clock_ahead = ahead; }
  // Returns how many there are.
  std::size_t read_all();

  std::vector<std::string> violations() const;
  std::size_t answered() const { return answered_; }
  std::size_t unfinished() const { return unfinished_; }
  // Saves that were acknowledged behind the first place.
  std::size_t kept() const;

 private:
  // The store as one edge sees it.
  class Edge : public PositionStore {
   public:
    Edge(Students& students, Host& host, PositionStore& store)
        : host(host), students_(students), store_(store) {}
    void submit(Time now, Request request, Callback done) override;
    void hurry() override { store_.hurry(); }
    WallTime clock(Time now, const PositionKey& key) const override;
    WallTime least_clock(Time now, const PositionKey& key) const override {
      return clock(now, key) - clock_ahead / 1us;
    }

    Host& host;
    Duration clock_ahead{};

   private:
    Students& students_;
    PositionStore& store_;
  };
  struct Viewing {
    std::uint64_t sent = 0;
    std::uint64_t stamp = 0;
    Time connected;
    Edge* edge = nullptr;
    std::shared_ptr<PositionWriter> writer;
  };
  struct Student {
    explicit Student(const World& world) : judge(world) {}
    PlaceJudge judge;
    std::map<std::uint64_t, Viewing> viewings;
  };

  std::size_t below(std::size_t bound) { return random_below(world_.random(), bound); }
  bool chance(std::size_t one_in) { return below(one_in) == 0; }
  Edge& some_edge() { return edges_[below(edges_.size())]; }
  Student& student(const PositionKey& key);
  void connect(const PositionKey& key, std::uint64_t id);
  void save(const PositionKey& key, std::uint64_t id, bool claim);
  void hear(const PositionKey& key, std::uint64_t id, const wire::EdgeMessage& answer);
  void read(const PositionKey& key);

  World& world_;
  bool answer_early_;
  std::size_t viewings_;
  bool right_clocks_;
  std::deque<Edge> edges_;
  std::map<PositionKey, Student> students_;
  std::size_t saves_ = 0;
  std::size_t answered_ = 0;
  std::size_t unfinished_ = 0;
};

}  // namespace convoy::testing
