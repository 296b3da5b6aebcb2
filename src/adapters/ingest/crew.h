#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace convoy::media {

// Of one recording. Each reads the file's tables, which grow with its length.
inline constexpr std::size_t kMostPieces = 500;

// Keeps a conversion's finished pieces for those who convert the same file, now or later. It only
// saves work, so it may lose anything. Any thread may call it.
class PieceStore {
 public:
  enum class Answer : std::uint8_t {
    kMade,   // The file is there now.
    kBegun,  // By somebody else, who may have died.
    kYours,
  };

  virtual ~PieceStore() = default;
  // A name stands for all that decides a piece's content, but for the recording itself.
  virtual Answer ask(const std::string& name, const std::filesystem::path& file) = 0;
  virtual void keep(const std::string& name, const std::filesystem::path& file) = 0;
};

// What one conversion may use.
struct Crew {
  std::size_t cores = 1;
  std::uint64_t memory_bytes = 0;  // It makes one piece at a time even with none.
  PieceStore* store = nullptr;
};

// For each of so many conversions at once.
Crew share_of_machine(std::size_t conversions);

}  // namespace convoy::media
