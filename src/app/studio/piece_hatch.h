#pragma once

#include <atomic>
#include <functional>

#include "adapters/ingest/crew.h"
#include "adapters/uploads/stored_pieces.h"

// How a confined conversion reaches the library's pieces. It asks by a line of its output, and the
// studio answers by a file in the workshop.

namespace convoy::studio {

// The confined side.
class PieceHatch : public media::PieceStore {
 public:
  PieceHatch(const std::filesystem::path& workshop, std::function<void(std::string)> say);

  Answer ask(const std::string& name, const std::filesystem::path& file) override;
  void keep(const std::string& name, const std::filesystem::path& file) override;

 private:
  std::filesystem::path folder_;
  std::function<void(std::string)> say_;
};

// The studio's side, which trusts nothing that it is told.
class PieceClerk {
 public:
  enum class Role : std::uint8_t {
    kOwner,
    kHelper,  // It is given no pieces, and stops if the library fails.
    kAlone,   // It leaves the library out.
  };

  // It counts in `made` each piece that the conversion makes.
  PieceClerk(const std::filesystem::path& workshop, uploads::StoredPieces pieces, Role role,
             std::atomic<std::uint64_t>& made);

  // It ignores a line that is about something else.
  void hear(std::string_view line);

 private:
  void answer(const std::string& name);
  void store(const std::string& name);
  void with_library(const std::function<void()>& work);

  std::filesystem::path folder_;
  uploads::StoredPieces pieces_;
  Role role_;
  std::atomic<std::uint64_t>& made_;
  std::size_t requests_ = 0;
};

}  // namespace convoy::studio
