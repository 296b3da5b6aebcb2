find_package(absl REQUIRED)
convoy_library(director convoy_routing convoy_net convoy_auth convoy_config absl::strings)
