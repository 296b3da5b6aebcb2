find_package(absl REQUIRED)
convoy_library(director convoy_core convoy_room convoy_routing convoy_wire
               nlohmann_json::nlohmann_json absl::strings)
