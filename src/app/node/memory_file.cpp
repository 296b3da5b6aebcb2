#include "app/node/memory_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "app/commands/taken_ids.h"
#include "base/core/file.h"

namespace convoy::node {
namespace {

std::filesystem::path draft_of(std::filesystem::path path) { return path += ".new"; }

}  // namespace

MemberMemory MemoryFile::read() const {
  try {
    if (const auto bytes = file_.read()) {
      MemberMemory memory = MemberMemory::decode(*bytes);
      memory.editions.merge({.highest_lecture = taken_id_in(folder_)});
      return memory;
    }
  } catch (const std::exception& error) {
    spdlog::warn("this node cannot serve before it hears a director: {}", error.what());
  }
  return {};
}

KeptFile::KeptFile(const std::filesystem::path& folder, const char* name, const char* what)
    : path_(folder.empty() ? folder : folder / name), what_(what) {
  namespace fs = std::filesystem;
  if (path_.empty()) return;
  // Up to 0.6.0 they were open to others. A draft that a crash left would pass that on.
  for (const fs::path& path : {path_, draft_of(path_)}) {
    std::error_code error;
    fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, error);
    if (error && error != std::errc::no_such_file_or_directory)
      spdlog::warn("other users may be able to read {}: {}", path.string(), error.message());
  }
}

std::optional<std::string> KeptFile::read() const {
  return std::filesystem::exists(path_) ? std::optional(read_file(path_)) : std::nullopt;
}

void KeptFile::write(std::string bytes) {
  post([this, bytes = std::move(bytes)] {
    const std::filesystem::path draft = draft_of(path_);
    File file(draft, O_WRONLY | O_CREAT | O_TRUNC);
    file.append(bytes);
    file.sync();
    std::filesystem::rename(draft, path_);
  });
}

void KeptFile::append(std::string bytes) {
  post([this, bytes = std::move(bytes)] {
    File file(path_, O_WRONLY | O_CREAT | O_APPEND);
    file.append(bytes);
    file.sync();
  });
}

void KeptFile::post(std::function<void()> change) {
  if (path_.empty()) return;
  boost::asio::post(writer_, [this, change = std::move(change)] {
    try {
      std::filesystem::create_directories(path_.parent_path());
      change();
      File(path_.parent_path(), O_RDONLY).sync();
    } catch (const std::exception& error) {
      spdlog::warn("a restart will not remember {}: {}", what_, error.what());
    }
  });
}

}  // namespace convoy::node
