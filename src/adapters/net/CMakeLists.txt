find_package(CURL REQUIRED)
find_package(OpenSSL 3 REQUIRED)
convoy_library(net convoy_core convoy_crypto CURL::libcurl OpenSSL::SSL)
