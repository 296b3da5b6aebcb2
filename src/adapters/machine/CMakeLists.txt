convoy_library(machine convoy_core)
