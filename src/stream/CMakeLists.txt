convoy_library(stream convoy_core)
