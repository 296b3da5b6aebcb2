convoy_library(load convoy_auth convoy_check convoy_cli convoy_config convoy_core convoy_media convoy_memory convoy_multicast convoy_net
               convoy_player convoy_routing convoy_trace nlohmann_json::nlohmann_json)
