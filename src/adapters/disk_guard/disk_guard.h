#pragma once

#include <cerrno>
#include <string_view>

// FFmpeg takes a read that fails for damage or for the file's end, often in silence, and exits
// with 0. The guard is a library for LD_PRELOAD that ends a program at such a failure instead.

namespace convoy::disk_guard {

// The program then has this exit code. If its standard error is a file, that begins with the
// number of the error, as an int.
inline constexpr int kExitCode = 74;

// Whether no recording could have caused it, whichever call gave it.
constexpr bool is_disks_error(int error) {
  return error == EIO || error == ESTALE || error == ENOSPC || error == EDQUOT || error == EROFS ||
         error == ENFILE || error == ETIMEDOUT || error == ENOTCONN || error == EUCLEAN;
}

// The library's file, so that the program needs no other beside it.
std::string_view image();

}  // namespace convoy::disk_guard
