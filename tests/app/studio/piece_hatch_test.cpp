#include "app/studio/piece_hatch.h"

#include <gmock/gmock.h>

#include "app/studio/uploads_fixture.h"
#include "app/studio/workshop.h"

namespace convoy::studio {
namespace {

using Answer = media::PieceStore::Answer;
using Role = PieceClerk::Role;

class PieceHatchTest : public UploadsTest {
 protected:
  // Each is a conversion of its own.
  Answer ask(Role role) {
    PieceClerk clerk(scratch, uploads.pieces_of(id), role, made);
    return PieceHatch(scratch, [&](const std::string& line) { clerk.hear(line); }).ask("0-a", file);
  }

  void keep(const std::string& bytes) {
    write_file(file, bytes);
    PieceClerk clerk(scratch, uploads.pieces_of(id), Role::kHelper, made);
    PieceHatch(scratch, [&](const std::string& line) { clerk.hear(line); }).keep("0-a", file);
    std::filesystem::remove(file);
  }

  const std::string id = std::string(32, 'a');
  const std::filesystem::path file = scratch / "piece";
  const std::filesystem::path pieces = folder.local_folder() / "pieces";
  std::atomic<std::uint64_t> made = 0;
};

TEST_F(PieceHatchTest, OneBeginsAPieceAndOnlyTheOwnerIsGivenIt) {
  EXPECT_EQ(ask(Role::kHelper), Answer::kYours);
  EXPECT_EQ(ask(Role::kOwner), Answer::kBegun);
  keep("pictures");
  EXPECT_EQ(ask(Role::kHelper), Answer::kBegun);
  EXPECT_EQ(ask(Role::kOwner), Answer::kMade);
  EXPECT_EQ(read_file(file), "pictures");
  EXPECT_EQ(made, 1);
}

TEST_F(PieceHatchTest, ADamagedPieceIsNotGiven) {
  ask(Role::kOwner);
  keep("pictures");
  write_file(pieces / id / "0-a", read_file(pieces / id / "0-a") + "?");
  EXPECT_EQ(ask(Role::kOwner), Answer::kBegun);
}

TEST_F(PieceHatchTest, ALibraryThatTakesNoPiecesStopsOnlyAHelper) {
  ask(Role::kOwner);
  std::filesystem::remove_all(pieces);
  write_file(pieces, "in the way");
  EXPECT_EQ(ask(Role::kOwner), Answer::kYours);
  EXPECT_THROW(ask(Role::kHelper), std::exception);
}

TEST_F(PieceHatchTest, AConversionNamesNothingElseAndAsksOnlySoOften) {
  PieceClerk clerk(scratch, uploads.pieces_of(id), Role::kAlone, made);
  for (const char* line : {"made ../piece", "wanted ../../uploads/a", "wanted ", "made a.begun"})
    EXPECT_THROW(clerk.hear(line), Unconvertible) << line;
  const auto flood = [&] {
    for (std::size_t asked = 0; asked < 4 * media::kMostPieces; ++asked) clerk.hear("wanted a");
  };
  EXPECT_THROW(flood(), Unconvertible);
}

}  // namespace
}  // namespace convoy::studio
