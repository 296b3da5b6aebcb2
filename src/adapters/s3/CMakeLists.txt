find_package(CURL REQUIRED)
convoy_library(s3 convoy_core convoy_crypto CURL::libcurl)
