convoy_library(routing convoy_core convoy_wire nlohmann_json::nlohmann_json)
