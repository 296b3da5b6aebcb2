#include "base/core/video_memory.h"

#include <sys/mman.h>

#include <array>
#include <mutex>
#include <utility>
#include <vector>

namespace convoy {
namespace {

constexpr std::size_t kPageBytes = 2 << 20;
// What 7,000 streams of 1.5 Mbit/s pass on in 100 ms.
constexpr std::size_t kMostSparePages = 64;

struct alignas(kPageBytes) Page {
  std::array<char, kPageBytes> bytes;
};

class SparePages {
 public:
  std::unique_ptr<Page> take() {
    const std::scoped_lock lock(mutex_);
    if (pages_.empty()) {
      pages_.push_back(std::make_unique_for_overwrite<Page>());
      ::madvise(pages_.back().get(), kPageBytes, MADV_HUGEPAGE);
    }
    std::unique_ptr<Page> page = std::move(pages_.back());
    pages_.pop_back();
    return page;
  }

  void give_back(std::unique_ptr<Page> page) {
    const std::scoped_lock lock(mutex_);
    if (pages_.size() < kMostSparePages) pages_.push_back(std::move(page));
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Page>> pages_;
};

class Cutter {
 public:
  std::shared_ptr<char[]> cut(std::size_t bytes) {
    const std::scoped_lock lock(mutex_);
    if (!page_ || used_ + bytes > kPageBytes) {
      page_ = {spare_->take().release(),
               [spare = spare_](Page* page) { spare->give_back(std::unique_ptr<Page>(page)); }};
      used_ = 0;
    }
    return {page_, page_->bytes.data() + std::exchange(used_, used_ + bytes)};
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<SparePages> spare_ = std::make_shared<SparePages>();
  std::shared_ptr<Page> page_;
  std::size_t used_ = 0;
};

}  // namespace

std::shared_ptr<char[]> take_video_memory(std::size_t bytes) {
  static Cutter cutter;
  return bytes > kPageBytes ? std::make_shared_for_overwrite<char[]>(bytes) : cutter.cut(bytes);
}

}  // namespace convoy
