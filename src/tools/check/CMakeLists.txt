convoy_library(check convoy_core xxhash)
