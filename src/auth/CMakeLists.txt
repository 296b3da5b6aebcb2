convoy_library(auth convoy_config convoy_net nlohmann_json::nlohmann_json)
