#include "adapters/sandbox/confine.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <memory>
#include <sstream>
#include <system_error>

namespace convoy::sandbox {
namespace {

// Above the largest rendition of a day-long recording.
constexpr rlim_t kLargestFileBytes = rlim_t{64} << 30;
constexpr int kLowestPriority = 19;

constexpr std::uint64_t kEveryAccess = (LANDLOCK_ACCESS_FS_REFER << 1) - 1;
constexpr std::uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE;
constexpr std::uint64_t kWrite = kRead | LANDLOCK_ACCESS_FS_WRITE_FILE;
constexpr std::uint64_t kRun = kRead | LANDLOCK_ACCESS_FS_EXECUTE;
// No links or pipes, so whoever reads the results finds only what was written there.
constexpr std::uint64_t kWork = kWrite | LANDLOCK_ACCESS_FS_READ_DIR | LANDLOCK_ACCESS_FS_MAKE_REG |
                                LANDLOCK_ACCESS_FS_MAKE_DIR | LANDLOCK_ACCESS_FS_REMOVE_FILE |
                                LANDLOCK_ACCESS_FS_REMOVE_DIR | LANDLOCK_ACCESS_FS_REFER;

constexpr const char* kHarmlessCalls =
    "read readv pread64 write writev pwrite64 lseek open openat close dup dup2 dup3 pipe2 poll "
    "ppoll "
    "stat lstat fstat newfstatat statx access faccessat faccessat2 readlink readlinkat getdents64 "
    "getcwd mkdir mkdirat rmdir unlink unlinkat rename renameat renameat2 ftruncate fsync flock "
    "fadvise64 memfd_create brk mmap munmap mremap mprotect madvise futex set_robust_list rseq "
    "set_tid_address arch_prctl execve wait4 exit exit_group rt_sigaction rt_sigprocmask "
    "rt_sigreturn sigaltstack restart_syscall getpid getppid gettid getuid geteuid getgid getegid "
    "getrusage "
    "getrandom sysinfo uname sched_getaffinity sched_yield clock_gettime gettimeofday nanosleep "
    "clock_nanosleep";

int checked(long result, const char* step) {
  if (result >= 0) return static_cast<int>(result);
  throw std::system_error(errno, std::generic_category(),
                          std::string("cannot confine the conversion: ") + step);
}

void limit(int resource, rlim_t most) {
  const rlimit both{most, most};
  checked(::setrlimit(resource, &both), "setrlimit");
}

void restrict_files(const std::filesystem::path& folder) {
  const landlock_ruleset_attr handled{.handled_access_fs = kEveryAccess};
  const int rules =
      checked(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0), "Landlock");
  const auto allow = [&](const char* path, std::uint64_t access) {
    const landlock_path_beneath_attr rule{access, ::open(path, O_PATH | O_CLOEXEC)};
    if (rule.parent_fd < 0) return;
    checked(::syscall(SYS_landlock_add_rule, rules, LANDLOCK_RULE_PATH_BENEATH, &rule, 0), path);
    ::close(rule.parent_fd);
  };
  for (const char* programs :
       {"/usr/bin", "/usr/lib", "/usr/lib64", "/usr/local/bin", "/usr/local/lib"}) {
    allow(programs, kRun);
  }
  allow("/etc/ld.so.cache", kRead);
  allow("/dev/null", kWrite);
  allow(folder.c_str(), kWork);
  checked(::syscall(SYS_landlock_restrict_self, rules, 0), "Landlock");
  ::close(rules);
}

void restrict_calls() {
  // The C library takes ENOSYS as a sign to use an older call, such as clone for clone3.
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(ENOSYS)),
                                                      seccomp_release);
  const auto require = [](int result) {
    errno = -result;
    checked(result, "seccomp");
  };
  const auto allow = [&](const char* call, std::initializer_list<scmp_arg_cmp> only = {}) {
    require(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(call),
                                   only.size(), only.begin()));
  };
  std::istringstream harmless(kHarmlessCalls);
  for (std::string call; harmless >> call;) allow(call.c_str());
  constexpr scmp_datum_t kNamespaces = CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC |
                                       CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET;
  allow("clone", {{0, SCMP_CMP_MASKED_EQ, kNamespaces, 0}});
  allow("prctl", {{0, SCMP_CMP_EQ, PR_SET_PDEATHSIG}});
  allow("prlimit64", {{2, SCMP_CMP_EQ, 0}});    // Only to read, as root could raise a limit.
  allow("fcntl", {{1, SCMP_CMP_LE, F_SETFL}});  // F_SETOWN could signal another process.
  allow("fcntl", {{1, SCMP_CMP_EQ, F_OFD_GETLK}});
  allow("fcntl", {{1, SCMP_CMP_EQ, F_OFD_SETLK}});
  require(seccomp_load(filter.get()));
}

}  // namespace

void confine_to(const std::filesystem::path& folder, std::uint64_t memory_bytes) {
  limit(RLIMIT_DATA, memory_bytes);
  limit(RLIMIT_FSIZE, kLargestFileBytes);
  limit(RLIMIT_CORE, 0);
  checked(::setpriority(PRIO_PROCESS, 0, kLowestPriority), "setpriority");
  checked(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  restrict_files(folder);
  restrict_calls();
}

}  // namespace convoy::sandbox
