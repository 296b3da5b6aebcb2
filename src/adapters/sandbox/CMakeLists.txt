find_library(SECCOMP seccomp REQUIRED)
convoy_library(sandbox convoy_core ${SECCOMP})
