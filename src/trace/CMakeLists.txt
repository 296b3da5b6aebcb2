find_library(CSV_LIBRARY csv REQUIRED)
convoy_library(trace convoy_core ${CSV_LIBRARY})
