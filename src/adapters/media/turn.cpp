#include "adapters/media/turn.h"

#include <fcntl.h>

#include <thread>

#include "adapters/media/shut_folder.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr auto kLongestTurn = 2s;
constexpr auto kTryEvery = 1ms;
constexpr auto kGone = std::errc::no_such_file_or_directory;

bool rename_unless(std::errc refusal, const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error == std::errc::file_exists) return false;  // XFS says this of a folder with entries.
  if (error && error != refusal) throw fs::filesystem_error("cannot rename", from, to, error);
  return !error;
}

void outwait(const fs::path& other) {
  const auto end = std::chrono::steady_clock::now() + kLongestTurn;
  while (fs::exists(other) && std::chrono::steady_clock::now() < end)
    std::this_thread::sleep_for(kTryEvery);
  std::error_code error;
  fs::remove_all(other, error);
  if (error && error != kGone && error != std::errc::directory_not_empty)
    throw fs::filesystem_error("cannot remove", other, error);
}

}  // namespace

Turn::Turn(const Storage& storage, std::string_view bytes)
    : draft_(storage), own_(storage.local_folder() / "writers.turn" / draft_.path().filename()) {
  const fs::path staged = draft_.path() / "turn" / own_.filename();
  fs::create_directory(staged.parent_path());
  make_shut_folder(staged);  // The bytes may be an original's, or about people.
  File file(staged / "object", O_WRONLY | O_CREAT);
  file.append(bytes);
  file.sync();
  while (!rename_unless(std::errc::directory_not_empty, staged.parent_path(), own_.parent_path())) {
    for (const auto& other : fs::directory_iterator(own_.parent_path())) outwait(other);
  }
}

Turn::~Turn() {
  std::error_code left_for_the_next_writer;
  fs::remove_all(own_, left_for_the_next_writer);
}

bool Turn::write(const fs::path& file) const { return rename_unless(kGone, own_ / "object", file); }

bool Turn::remove(const fs::path& file) const {
  return rename_unless(kGone, file, own_ / "removed");
}

bool write_if(const Storage& storage, const fs::path& file, std::string_view bytes,
              const std::function<bool()>& expected) {
  for (;;) {
    const Turn turn(storage, bytes);
    if (!expected()) return false;
    if (turn.write(file)) return true;
  }
}

}  // namespace convoy::media
