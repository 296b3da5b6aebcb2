convoy_library(viewings convoy_core)
