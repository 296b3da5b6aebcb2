#include "app/studio/piece_hatch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <array>
#include <thread>

#include "app/studio/workshop.h"

namespace convoy::studio {
namespace {

namespace fs = std::filesystem;
using Answer = media::PieceStore::Answer;

constexpr const char* kFolder = "hatch";
constexpr std::string_view kWanted = "wanted ";
constexpr std::string_view kMade = "made ";
// The endings of the answers' files, in the order of Answer.
constexpr std::array kAnswers{".made", ".begun", ".yours"};
constexpr auto kLookForAnswerEvery = 2ms;
// A studio holds one in memory. Larger ones come of recordings with minutes between key frames.
constexpr std::uintmax_t kLargestPiece = 64 << 20;
static_assert(kLargestPiece < s3::kLargestObject);
constexpr std::size_t kLongestName = 64;
// A piece is asked for twice at most, and made once.
constexpr std::size_t kMostRequests = 3 * media::kMostPieces;

}  // namespace

PieceHatch::PieceHatch(const fs::path& workshop, std::function<void(std::string)> say)
    : folder_(workshop / kFolder), say_(std::move(say)) {}

// It dies with its studio, so it does not wait for ever.
Answer PieceHatch::ask(const std::string& name, const fs::path& file) {
  say_(std::string(kWanted) + name);
  for (;; std::this_thread::sleep_for(kLookForAnswerEvery)) {
    for (std::size_t answer = 0; answer < kAnswers.size(); ++answer) {
      const fs::path path = folder_ / (name + kAnswers.at(answer));
      if (!fs::exists(path)) continue;
      fs::rename(path, file);
      return static_cast<Answer>(answer);
    }
  }
}

void PieceHatch::keep(const std::string& name, const fs::path& file) {
  if (fs::file_size(file) > kLargestPiece) return;
  write_file(folder_ / name, read_file(file));
  say_(std::string(kMade) + name);
}

PieceClerk::PieceClerk(const fs::path& workshop, uploads::StoredPieces pieces, Role role,
                       std::atomic<std::uint64_t>& made)
    : folder_(workshop / kFolder), pieces_(std::move(pieces)), role_(role), made_(made) {
  fs::create_directory(folder_);
}

void PieceClerk::hear(std::string_view line) {
  if (!line.starts_with(kWanted) && !line.starts_with(kMade)) return;
  const std::string name(line.substr(line.find(' ') + 1));
  if (++requests_ > kMostRequests || name.empty() || name.size() > kLongestName ||
      name.find_first_not_of("0123456789abcdef-") != std::string::npos)
    throw Unconvertible("its conversion asked for what is no piece of it");
  if (line.starts_with(kWanted)) {
    answer(name);
  } else {
    store(name);
  }
}

void PieceClerk::answer(const std::string& name) {
  Answer answer = Answer::kYours;
  std::optional<std::string> bytes;
  with_library([&] {
    if (pieces_.begin(name)) return;
    if (role_ == Role::kOwner) bytes = pieces_.get(name);
    answer = bytes ? Answer::kMade : Answer::kBegun;
  });
  write_file(folder_ / "unfinished", bytes ? *bytes : std::string_view());
  fs::rename(folder_ / "unfinished",
             folder_ / (name + kAnswers.at(static_cast<std::size_t>(answer))));
}

void PieceClerk::store(const std::string& name) {
  const fs::path path = folder_ / name;
  const std::uintmax_t size = fs::file_size(path);
  if (size > kLargestPiece) throw Unconvertible("what it becomes is too large");
  with_library([&] { pieces_.put(name, File(path, O_RDONLY).read(0, size)); });
  fs::remove(path);
  ++made_;
}

// Pieces only save work, so no conversion fails for them, or waits for them twice.
void PieceClerk::with_library(const std::function<void()>& work) {
  if (role_ == Role::kAlone) return;
  try {
    work();
  } catch (const std::exception& error) {
    if (role_ == Role::kHelper) throw;
    spdlog::warn("a conversion goes on without the library's pieces: {}", error.what());
    role_ = Role::kAlone;
  }
}

}  // namespace convoy::studio
