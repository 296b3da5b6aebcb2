#include "adapters/media/read_ahead.h"

#include <atomic>
#include <deque>
#include <mutex>

#include "adapters/media/page_cache_cursor.h"

namespace convoy::media {
namespace {

using Block = BlockSource::Block;

// Beyond the one that is being sent. They are a second at the highest speed.
constexpr std::size_t kReadAheadBlocks = 2;
constexpr Duration kRetryAfter = 1s;

// The blocks between the disk and one reader. At most one read is queued or running for it, and
// the lock is never held across one.
class ReadAhead : public std::enable_shared_from_this<ReadAhead> {
 public:
  ReadAhead(BlockSource& source, BlockSource::Place first, std::function<bool()> current)
      : source_(source), current_(std::move(current)), unread_(std::move(first)) {}

  // At first, and where a cursor has stopped.
  void start(Frame frame) {
    const std::scoped_lock lock(mutex_);
    unread_.frame = frame;
    reading_ = has_filled_ = false;
    top_up();
  }

  // Empty if none is ready.
  Block take() {
    const std::scoped_lock lock(mutex_);
    if (ready_.empty()) return {};
    Block block = std::move(ready_.front());
    ready_.pop_front();
    top_up();
    return block;
  }

  bool failing() const { return failing_; }
  bool current() const { return current_(); }

 private:
  void top_up() {
    if (reading_ || unread_.frame >= unread_.lecture->recording.frames ||
        ready_.size() >= kReadAheadBlocks) {
      return;
    }
    reading_ = true;
    source_.read(unread_, delay(), weak_from_this(), [weak = weak_from_this()](Block block) {
      if (const auto self = weak.lock()) self->receive(std::move(block));
    });
  }

  std::optional<Duration> delay() const {
    if (failing_) return kRetryAfter;
    if (!has_filled_ || ready_.empty()) return Duration{};
    return std::nullopt;
  }

  void receive(Block block) {
    if (!current()) block = {};
    const std::scoped_lock lock(mutex_);
    unread_.frame += block.payloads.size();
    failing_ = block.payloads.empty();
    reading_ = block.rest != nullptr;
    if (!failing_) ready_.push_back(std::move(block));
    has_filled_ = has_filled_ || ready_.size() == kReadAheadBlocks;
    top_up();
  }

  BlockSource& source_;
  const std::function<bool()> current_;
  std::mutex mutex_;
  std::deque<Block> ready_;
  BlockSource::Place unread_;
  bool reading_ = false;  // The source is, or a cursor.
  bool has_filled_ = false;
  std::atomic<bool> failing_ = false;
};

class Reader : public FrameReader {
 public:
  explicit Reader(std::shared_ptr<ReadAhead> ahead) : ahead_(std::move(ahead)) {}

  void expect(Frame count) override { expected_ = std::max<Frame>(count, 1); }

  std::optional<Slice> next() override {
    if (taken_ == block_.payloads.size()) refill();
    if (block_.payloads.empty()) return std::nullopt;
    expect(expected_ - 1);
    return std::move(block_.payloads[taken_++]);
  }

  bool failing() const override { return ahead_->failing(); }

 private:
  void refill() {
    taken_ = 0;
    if (!block_.rest) {
      block_ = ahead_->take();
      return;
    }
    block_.payloads.clear();
    const Frame first = block_.rest->frame();
    const bool new_block = (first - 1) / kBlockFrames != (first + expected_ - 1) / kBlockFrames;
    if ((!new_block || ahead_->current()) && block_.rest->read(expected_, block_.payloads)) return;
    block_.rest = nullptr;
    ahead_->start(first);
  }

  std::shared_ptr<ReadAhead> ahead_;
  Block block_;
  Frame expected_ = 1;
  std::size_t taken_ = 0;
};

}  // namespace

std::unique_ptr<FrameReader> read_ahead(BlockSource& source, BlockSource::Place first,
                                        std::function<bool()> current) {
  const Frame frame = first.frame;
  auto ahead = std::make_shared<ReadAhead>(source, std::move(first), std::move(current));
  ahead->start(frame);
  return std::make_unique<Reader>(std::move(ahead));
}

}  // namespace convoy::media
