#include "adapters/auth/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <regex>
#include <sstream>

#include "adapters/auth/key_folder.h"

namespace convoy::auth {
namespace {

constexpr std::string_view kFirstLine = "# convoy token keys, version 1";
constexpr std::string_view kAdminPrefix = "admin-";
constexpr std::size_t kIdDigits = 8;
// With an id, on the line above a key of the operator's own that looks like a stump.
constexpr std::string_view kVouchesFor = "# whole: ";

[[noreturn]] void throw_errno(const char* verb, const std::filesystem::path& file) {
  throw std::system_error(errno, std::generic_category(),
                          fmt::format("cannot {} {}", verb, file.string()));
}

// A key of `random_token_key`'s shape, but for its length.
bool is_stump(const TokenKey& key) {
  static const std::regex id(fmt::format("({})?[0-9a-f]{{{}}}", kAdminPrefix, kIdDigits));
  return key.secret.size() < 2 * kMinSecretBytes && std::regex_match(key.id, id) &&
         key.secret.find_first_not_of("0123456789abcdef") == std::string::npos;
}

bool sync_folder_of(const std::filesystem::path& file) {
  const int folder = ::open(absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const bool synced = ::fsync(folder) == 0;
  ::close(folder);
  return synced;
}

}  // namespace

Audience audience_of(std::string_view key_id) {
  return key_id.starts_with(kAdminPrefix) ? Audience::kAdmin : Audience::kViewer;
}

const TokenKey* signing_key(const std::vector<TokenKey>& keys, Audience audience) {
  const TokenKey* last = nullptr;
  for (const TokenKey& key : keys) {
    if (audience_of(key.id) == audience) last = &key;
  }
  return last;
}

std::vector<TokenKey> read_token_keys(const std::filesystem::path& file) {
  std::vector<TokenKey> keys;
  std::istringstream lines(read_file(file));
  int number = 0;
  for (std::string above, line; std::getline(lines, line); above = boost::trim_copy(line)) {
    ++number;
    TokenKey key;
    std::string extra;
    std::istringstream(line) >> key.id >> key.secret >> extra;
    if (key.id.empty() || key.id.starts_with('#')) continue;
    if (key.secret.size() < kMinSecretBytes || !extra.empty() ||
        std::ranges::count(keys, key.id, &TokenKey::id) != 0) {
      throw std::runtime_error(
          fmt::format("{}, line {}: expected a new id and a secret of at least {} characters",
                      file.string(), number, kMinSecretBytes));
    }
    if (const std::string vouch = std::string(kVouchesFor) + key.id;
        is_stump(key) && above != vouch) {
      throw std::runtime_error(fmt::format(
          "{}, line {}: the secret has lost its end. If not, put the line `{}` above it",
          file.string(), number, vouch));
    }
    keys.push_back(std::move(key));
  }
  if (keys.empty()) throw std::runtime_error(file.string() + " holds no key");
  return keys;
}

std::string format_token_keys(const std::vector<TokenKey>& keys) {
  std::string text = fmt::format(
      "{}\n# Each line is ID SECRET. An id that starts with admin- is for operators' tokens.\n"
      "# All keys verify, and the last of each kind signs.\n",
      kFirstLine);
  for (const TokenKey& key : keys) {
    if (is_stump(key)) text += fmt::format("{}{}\n", kVouchesFor, key.id);
    text += fmt::format("{} {}\n", key.id, key.secret);
  }
  return text;
}

TokenKey random_token_key(Audience audience) {
  const std::string prefix(audience == Audience::kAdmin ? kAdminPrefix : "");
  return {prefix + random_secret().substr(0, kIdDigits), random_secret()};
}

std::string read_file(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) throw_errno("read", file);
  return {std::istreambuf_iterator<char>(stream), {}};
}

void write_private_file(const std::filesystem::path& file, const std::string& content) {
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);
  if (descriptor < 0) throw_errno("write", file);
  struct stat old {};
  const bool keeps_access =
      ::stat(file.c_str(), &old) != 0 ||
      (::fchown(descriptor, old.st_uid, old.st_gid) == 0 && ::fchmod(descriptor, old.st_mode) == 0);
  const bool written = keeps_access &&
                       ::write(descriptor, content.data(), content.size()) == std::ssize(content) &&
                       ::fsync(descriptor) == 0 && ::rename(draft.c_str(), file.c_str()) == 0 &&
                       sync_folder_of(file);
  const int error = errno;
  ::close(descriptor);
  if (written) return;
  ::unlink(draft.c_str());
  errno = error;
  throw_errno("write", file);
}

}  // namespace convoy::auth
