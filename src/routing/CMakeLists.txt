convoy_library(routing convoy_core nlohmann_json::nlohmann_json)
