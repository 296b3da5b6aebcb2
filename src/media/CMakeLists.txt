convoy_library(media convoy_core convoy_config nlohmann_json::nlohmann_json)
