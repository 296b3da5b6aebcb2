find_package(absl REQUIRED)
convoy_library(etcd convoy_core convoy_crypto convoy_net nlohmann_json::nlohmann_json absl::strings)
