#include "roles/frame_memory/frame_memory.h"

#include <bit>
#include <cmath>

#include "base/core/invariant.h"

namespace convoy {
namespace {

constexpr Frame kBlock = FrameMemory::kBlockFrames;
// The rank of blocks that were in use when they were to be evicted. They wait for the next round.
constexpr std::uint8_t kInUse = 0;
constexpr float kRanksForADoubling = 11;
// Each block is ranked anew once in so many rounds, besides when it is passed or is next to go.
// A large memory takes more rounds, so that none holds the edge up for more than milliseconds.
constexpr std::size_t kLeastRoundsForASweep = 8;
constexpr std::size_t kMostBlocksInARound = 20'000;
constexpr Duration kDemandFades = 1h;
// 1.5 Mbit/s, so that a trace with small frames says what one with video would.
constexpr std::uint64_t kSyntheticFrameCharge = 7500;
// A block's tables take about this for each frame, and lie outside the arena.
constexpr std::uint64_t kTableBytes = 32;
constexpr std::uint64_t kOutsideArenaOneIn = 64;

std::uint64_t charge_for(bool synthetic, std::uint64_t frame_bytes) {
  return synthetic ? std::max(frame_bytes, kSyntheticFrameCharge) : frame_bytes + kTableBytes;
}

Frame block_of(Frame frame) { return frame - frame % kBlock; }

// Of frames that lie in one block. Requires that there is one.
std::uint64_t bits_of(Frame first, Frame end) {
  return ~std::uint64_t{0} >> (kBlock - (end - first)) << first % kBlock;
}

template <typename Video>
std::uint64_t present_in(const Video& video, Frame block) {
  const auto found = video.blocks.find(block);
  return found == video.blocks.end() ? 0 : found->second->present;
}

// Of the frames from `first` to `end` that lie in the block of `first`.
template <typename Video>
std::uint64_t lacking_in(const Video& video, Frame first, Frame end) {
  const Frame block = block_of(first);
  return bits_of(first, std::min(end, block + kBlock)) & ~present_in(video, block);
}

}  // namespace

bool FrameMemory::Cursor::claim(Frame next, double position) {
  const auto in = [&](Duration time) {
    return std::min<double>(position + frames_in(time, speed_), video_->frames);
  };
  const Frame from = std::max(next, claimed_until_);
  Frame end = from;
  for (const double wanted = in(kNotice); end < wanted;) {
    const int count = std::countr_one(present_in(*video_, block_of(end)) >> end % kBlock);
    if (count == 0) break;
    end += count;
  }
  if (end == from || end < in(kLeastNotice)) return false;
  if (next > claimed_until_) claimed_.clear();
  for (Frame first = block_of(from); first < end; first += kBlock) {
    if (claimed_.empty() || claimed_.back()->first != first)
      claimed_.push_back(video_->blocks.at(first));
  }
  claimed_until_ = end;
  return true;
}

void FrameMemory::Cursor::read(Frame first, Frame end, std::vector<Slice>& payloads) const {
  invariant(!claimed_.empty() && claimed_.front()->first <= first && end <= claimed_until_,
            "only claimed frames are read");
  for (Frame frame = first; frame < end; ++frame) {
    const std::shared_ptr<Block>& block = claimed_[(frame - claimed_.front()->first) / kBlock];
    payloads.emplace_back(block, block->frames[frame % kBlock]);
  }
}

void FrameMemory::Cursor::pass(Time now, Frame next) {
  while (!claimed_.empty() && std::min(claimed_.front()->first + kBlock, claimed_until_) <= next) {
    Block& block = *claimed_.front();
    memory_->file(block, memory_->rank_of(now, *video_, block.first));
    claimed_.erase(claimed_.begin());
  }
}

void FrameMemory::Cursor::offer(Time now, Frame first, std::span<const Slice> payloads) {
  const Frame end = first + payloads.size();
  for (Frame from = first; from < end; from = block_of(from) + kBlock) {
    const Frame base = block_of(from);
    const std::uint64_t lacking = lacking_in(*video_, from, end);
    const auto for_each_lacking = [&](const auto& visit) {
      for (std::uint64_t bits = lacking; bits != 0; bits &= bits - 1) {
        const Frame place = std::countr_zero(bits);
        visit(place, payloads[base + place - first].view());
      }
    };
    std::size_t bytes = 0;
    std::uint64_t charge = 0;
    for_each_lacking([&](Frame /*place*/, std::string_view payload) {
      bytes += payload.size();
      charge += charge_for(video_->synthetic, payload.size());
    });
    Block* block =
        lacking != 0 ? memory_->enlarge(now, *video_, base, charge, std::max<std::size_t>(bytes, 1))
                     : nullptr;
    if (block == nullptr) continue;
    // A slice would keep its whole delivery, with the frames of other streams.
    char* copy = block->pieces.back().data();
    block->frames.resize(kBlock);
    for_each_lacking([&](Frame place, std::string_view payload) {
      block->frames[place] = {copy, payload.size()};
      copy += payload.copy(copy, payload.size());
    });
    block->present |= lacking;
  }
}

void FrameMemory::Cursor::offer(Time now, Frame first, Frame end, std::size_t frame_bytes) {
  for (Frame from = first; from < end; from = block_of(from) + kBlock) {
    const Frame base = block_of(from);
    const std::uint64_t lacking = lacking_in(*video_, from, end);
    const std::uint64_t charge =
        std::popcount(lacking) * charge_for(video_->synthetic, frame_bytes);
    Block* block = lacking != 0 ? memory_->enlarge(now, *video_, base, charge, 0) : nullptr;
    if (block != nullptr) block->present |= lacking;
  }
}

FrameMemory::FrameMemory(std::uint64_t room_bytes)
    : arena_(std::make_shared<Arena>(room_bytes - room_bytes / kOutsideArenaOneIn)),
      room_bytes_(room_bytes) {}

FrameMemory::Cursor FrameMemory::open(GroupKey group, const LectureInfo& lecture) {
  return {*this, video_of(group, lecture), group.speed};
}

const std::shared_ptr<FrameMemory::Video>& FrameMemory::video_of(GroupKey group,
                                                                 const LectureInfo& lecture) {
  std::shared_ptr<Video>& video = videos_[{group.lecture, group.rendition, lecture.recording}];
  if (!video) {
    video = std::make_shared<Video>(Video{.frames = lecture.frames,
                                          .forecast = Forecast(lecture.frames),
                                          .synthetic = lecture.frame_bytes > 0,
                                          .number = videos_made_++});
  }
  return video;
}

void FrameMemory::begin_round() {
  for (auto& [key, video] : videos_) video->forecast.begin_round();
}

void FrameMemory::add(GroupKey group, const LectureInfo& lecture, const Want& want) {
  video_of(group, lecture)->forecast.add(want);
}

void FrameMemory::end_round(Time now) {
  const double seconds = to_seconds(rounds_++ == 0 ? kRound : std::max(now - last_round_, 1us));
  last_round_ = now;
  seconds_known_ = seconds_known_ * std::exp(-seconds / to_seconds(kDemandFades)) + seconds;
  std::size_t blocks = 0;
  for (const auto& ranked : ranks_) blocks += ranked.size();
  const std::size_t sweep = std::max(kLeastRoundsForASweep, blocks / kMostBlocksInARound);
  for (auto& [key, video] : videos_) {
    video->forecast.end_round(seconds / seconds_known_);
    if ((video->number + rounds_) % sweep != 0) continue;
    for (auto& [first, block] : video->blocks) file(*block, rank_of(now, *video, first));
  }
  for (const auto& [video, first] : fresh_) {
    const auto found = video->blocks.find(first);
    if (found != video->blocks.end()) file(*found->second, rank_of(now, *video, first));
  }
  fresh_.clear();
  while (!ranks_[kInUse].empty()) {
    Block& block = ranks_[kInUse].front();
    file(block, rank_of(now, *block.video, block.first));
  }
  erase_if(videos_, [](const auto& entry) {
    const std::shared_ptr<Video>& video = entry.second;
    return video->blocks.empty() && video.use_count() == 1 && video->forecast.forgotten();
  });
}

FrameMemory::Rank FrameMemory::rank_of(Time now, const Video& video, Frame first) const {
  const auto seconds =
      static_cast<float>(video.forecast.next_use(first, first + kBlock, now - last_round_));
  return static_cast<Rank>(std::min(1 + kRanksForADoubling * std::log2(1 + seconds), 255.0F));
}

void FrameMemory::file(Block& block, Rank rank) {
  if (block.is_linked()) {
    if (rank == block.rank) return;
    ranks_[block.rank].erase(ranks_[block.rank].iterator_to(block));
  }
  block.rank = rank;
  ranks_[rank].push_back(block);
  highest_ = std::max(highest_, rank);
}

FrameMemory::Block* FrameMemory::enlarge(Time now, Video& video, Frame first, std::uint64_t charge,
                                         std::size_t bytes) {
  const Rank rank = rank_of(now, video, first);
  if (const auto found = video.blocks.find(first); found != video.blocks.end())
    file(*found->second, rank);
  while (used_bytes_ + charge > room_bytes_) {
    if (!evict_one(now, rank)) return nullptr;
  }
  std::span<char> piece;
  while (bytes > 0 && (piece = arena_->take(bytes)).empty()) {
    if (!evict_one(now, rank)) return nullptr;
  }
  std::shared_ptr<Block>& block = video.blocks[first];
  if (!block) {
    block = std::make_shared<Block>();
    block->video = &video;
    block->first = first;
    block->arena = arena_;
    file(*block, rank);
    fresh_.emplace_back(&video, first);
  }
  if (bytes > 0) block->pieces.push_back(piece);
  block->bytes += charge;
  used_bytes_ += charge;
  return block.get();
}

bool FrameMemory::evict_one(Time now, Rank rank) {
  while (true) {
    while (highest_ > kInUse && ranks_[highest_].empty()) --highest_;
    if (highest_ <= rank) return false;
    Block& block = ranks_[highest_].back();
    if (block.weak_from_this().use_count() > 1) {
      file(block, kInUse);
    } else if (const Rank fresh = rank_of(now, *block.video, block.first); fresh < highest_) {
      file(block, fresh);
    } else {
      ranks_[highest_].pop_back();
      used_bytes_ -= block.bytes;
      // Dropping the last share first puts other threads' reads before the pieces' next use.
      const std::vector<std::span<char>> pieces = std::move(block.pieces);
      block.video->blocks.erase(Frame{block.first});
      for (const std::span<char> piece : pieces) arena_->give_back(piece);
      return true;
    }
  }
}

}  // namespace convoy
