#include "app/site/transfers.h"

#include <sys/resource.h>

#include <atomic>
#include <utility>

#include "adapters/media/threads.h"
#include "adapters/net/stopwatch.h"
#include "app/site/spare_lane.h"

namespace convoy {
namespace {

// Each may be waiting for a store.
constexpr std::size_t kReaders = 16;
constexpr int kNiceness = 10;

}  // namespace

struct Transfers::Shared {
  std::atomic<std::uint64_t> open = 0;
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<Duration::rep> reading = 0;
  SpareLane lane;
  media::Threads readers{kReaders};
};

// Only one thread at a time works on it: the socket's, a reader or the lane's.
class Transfers::Transfer final : public net::HttpStream,
                                  public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(std::shared_ptr<Shared> shared, std::uint64_t offset, std::uint64_t bytes, Read read)
      : shared_(std::move(shared)),
        bytes_(bytes),
        offset_(offset),
        end_(offset + bytes),
        read_(std::move(read)) {
    ++shared_->open;
  }
  ~Transfer() override { --shared_->open; }

  std::uint64_t size() const override { return bytes_; }

  void next(Deliver deliver) override {
    if (held_.size() > 0) return await_turn(std::move(deliver));
    shared_->readers.run({}, [weak = weak_from_this(), deliver = std::move(deliver)] {
      if (const auto self = weak.lock()) self->read() ? self->await_turn(deliver) : deliver({});
    });
  }

  bool read() {
    ::setpriority(PRIO_PROCESS, 0, kNiceness);  // On Linux, of this thread alone.
    Duration spent{};
    {
      const net::Stopwatch watch(&spent);
      const Slice piece = read_(offset_);
      held_ = piece.narrowed_to(piece.view().substr(0, end_ - offset_));
    }
    shared_->reading += spent.count();
    offset_ += held_.size();
    return held_.size() > 0;
  }

 private:
  void await_turn(Deliver deliver) {
    shared_->lane.queue([weak = weak_from_this(), deliver = std::move(deliver)](std::size_t most) {
      const auto self = weak.lock();
      return self ? self->send(most, deliver) : 0;
    });
  }

  std::size_t send(std::size_t most, const Deliver& deliver) {
    const Slice all = std::exchange(held_, {});
    const Slice part = all.narrowed_to(all.view().substr(0, most));
    if (most < all.size()) held_ = all.narrowed_to(all.view().substr(most));
    shared_->bytes_sent += part.size();
    deliver(part);
    return part.size();
  }

  const std::shared_ptr<Shared> shared_;
  const std::uint64_t bytes_;
  std::uint64_t offset_;  // Of what follows `held_`.
  const std::uint64_t end_;
  const Read read_;
  Slice held_;
};

Transfers::Transfers() : shared_(std::make_shared<Shared>()) {}

Transfers::~Transfers() {
  shared_->readers.stop();
  shared_->lane.stop();
}

void Transfers::begin(const StudentId& student, std::uint64_t offset, std::uint64_t bytes,
                      Read read, Ready ready) {
  auto transfer = std::make_shared<Transfer>(shared_, offset, bytes, std::move(read));
  if (begun_.size() > 2 * shared_->open)
    std::erase_if(begun_, [](const auto& each) { return each.second.expired(); });
  begun_.emplace(student, transfer);
  shared_->readers.run({}, [transfer = std::move(transfer), ready = std::move(ready)]() mutable {
    if (!transfer->read()) transfer.reset();
    ready(std::move(transfer));
  });
}

void Transfers::allow(double bytes_per_second) { shared_->lane.set_rate(bytes_per_second); }

std::size_t Transfers::open_for(const StudentId& student) const {
  const auto [first, end] = begun_.equal_range(student);
  return std::count_if(first, end, [](const auto& each) { return !each.second.expired(); });
}

Transfers::Counts Transfers::counts() const {
  return {shared_->open, shared_->bytes_sent, Duration(shared_->reading.load())};
}

}  // namespace convoy
