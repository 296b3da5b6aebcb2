#include "adapters/media/read_ahead.h"

#include <atomic>
#include <deque>
#include <mutex>

namespace convoy::media {
namespace {

// Beyond the one that is being sent. They are a second at the highest speed.
constexpr std::size_t kReadAheadBlocks = 2;
constexpr Duration kRetryAfter = 1s;

// The blocks between the disk and one reader. At most one read is queued or running for it, and
// the lock is never held across one.
class ReadAhead : public std::enable_shared_from_this<ReadAhead> {
 public:
  ReadAhead(BlockSource& source, BlockSource::Place first)
      : source_(source), unread_(std::move(first)) {}

  void start() {
    const std::scoped_lock lock(mutex_);
    top_up();
  }

  // Empty if none is ready.
  std::vector<Slice> take() {
    const std::scoped_lock lock(mutex_);
    if (ready_.empty()) return {};
    std::vector<Slice> block = std::move(ready_.front());
    ready_.pop_front();
    top_up();
    return block;
  }

  bool failing() const { return failing_; }

 private:
  void top_up() {
    if (reading_ || unread_.frame >= unread_.lecture->recording.frames ||
        ready_.size() >= kReadAheadBlocks) {
      return;
    }
    reading_ = true;
    source_.read(unread_, delay(), weak_from_this(),
                 [weak = weak_from_this()](std::vector<Slice> payloads) {
                   if (const auto self = weak.lock()) self->receive(std::move(payloads));
                 });
  }

  std::optional<Duration> delay() const {
    if (failing_) return kRetryAfter;
    if (!has_filled_ || ready_.empty()) return Duration{};
    return std::nullopt;
  }

  void receive(std::vector<Slice> payloads) {
    const std::scoped_lock lock(mutex_);
    unread_.frame += payloads.size();
    failing_ = payloads.empty();
    if (!payloads.empty()) ready_.push_back(std::move(payloads));
    has_filled_ = has_filled_ || ready_.size() == kReadAheadBlocks;
    reading_ = false;
    top_up();
  }

  BlockSource& source_;
  std::mutex mutex_;
  std::deque<std::vector<Slice>> ready_;
  BlockSource::Place unread_;
  bool reading_ = false;
  bool has_filled_ = false;
  std::atomic<bool> failing_ = false;
};

class Reader : public FrameReader {
 public:
  explicit Reader(std::shared_ptr<ReadAhead> ahead) : ahead_(std::move(ahead)) { ahead_->start(); }

  std::optional<Slice> next() override {
    if (taken_ == block_.size()) {
      block_ = ahead_->take();
      taken_ = 0;
    }
    if (block_.empty()) return std::nullopt;
    return std::move(block_[taken_++]);
  }

  bool failing() const override { return ahead_->failing(); }

 private:
  std::shared_ptr<ReadAhead> ahead_;
  std::vector<Slice> block_;
  std::size_t taken_ = 0;
};

}  // namespace

std::unique_ptr<FrameReader> read_ahead(BlockSource& source, BlockSource::Place first) {
  return std::make_unique<Reader>(std::make_shared<ReadAhead>(source, std::move(first)));
}

}  // namespace convoy::media
