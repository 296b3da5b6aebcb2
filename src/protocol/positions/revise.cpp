#include "protocol/positions/revise.h"

#include <memory>

namespace convoy {
namespace {

using Result = PositionStore::Result;
using enum PositionStore::Urgency;

// Only a rival's reservation makes an attempt fail.
constexpr int kMostAttempts = 12;

class Reviser : public std::enable_shared_from_this<Reviser> {
 public:
  Reviser(Time now, PositionStore& store, Revising task)
      : store_(store), task_(std::move(task)), began_(now) {}

  void reserve(Time now) {
    if (++attempts_ > kMostAttempts)
      return task_.done(now, {.failure = PositionStore::Failure::kRivals});
    const WallTime clock =
        task_.clock == 0 ? store_.clock(now, task_.key) : task_.clock + (now - began_) / 1us;
    own_ = {record().reserved.generation, record().reserved.counter + 1, task_.author};
    if (!task_.known.record || own_.generation < least_generation(now, clock, task_.known)) {
      own_.generation = std::max(own_.generation, clock);
    }
    write(now, reservation(own_), &Reviser::write_list);
  }

 private:
  PositionRecord record() const { return task_.known.record.value_or(PositionRecord()); }

  void write_list(Time now) {
    PositionRecord next = record();
    if (next.reserved != own_) return give_way(now);
    const auto resume = [self = shared_from_this()](Time then, const Result& result) {
      result.quorum ? self->write_list(then) : self->task_.done(then, result);
    };
    if (task_.prepare && task_.prepare(now, next, resume)) return;
    next.places = task_.edit(now, next).value_or(next.shown());
    next.revision = own_;
    write(now, next, &Reviser::conclude);
  }

  void conclude(Time now) {
    record().reserved == own_ ? task_.done(now, task_.known) : give_way(now);
  }

  // Two that each reserved at once would go on voiding each other's lists. A rival needs one more
  // round, but it may be slower or dead, so each attempt waits for more rounds than the last.
  void give_way(Time now) {
    least_urgency_ = kPrompt;
    rounds_to_wait_ = attempts_ * attempts_;
    wait(now);
  }

  void wait(Time now) {
    if (record().settled() || rounds_to_wait_-- == 0) return reserve(now);
    write(now, reservation(record().reserved), &Reviser::wait);
  }

  void write(Time now, PositionRecord record, void (Reviser::*next)(Time)) {
    record.day = task_.day;
    store_.submit(now, {task_.key, record, std::max(task_.urgency(), least_urgency_)},
                  [self = shared_from_this(), next](Time then, const Result& result) {
                    if (!result.quorum) return self->task_.done(then, result);
                    self->task_.known = result;
                    std::invoke(next, *self, then);
                  });
  }

  PositionStore& store_;
  Revising task_;
  Time began_;
  Revision own_;
  PositionStore::Urgency least_urgency_ = kRoutine;  // Until it meets a rival.
  int attempts_ = 0;
  int rounds_to_wait_ = 0;
};

}  // namespace

void revise(Time now, PositionStore& store, Revising revising) {
  std::make_shared<Reviser>(now, store, std::move(revising))->reserve(now);
}

WallTime least_generation(Time now, WallTime clock, const PositionStore::Result& answer) {
  if (answer.intact_since == Time::min()) return 0;
  return clock - std::min<WallTime>(clock, (now - std::min(answer.intact_since, now)) / 1us);
}

}  // namespace convoy
