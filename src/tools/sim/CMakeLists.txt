convoy_library(sim convoy_cli convoy_core convoy_director convoy_edge convoy_frame_memory convoy_load
               convoy_planner convoy_player convoy_room convoy_routing convoy_stream_link convoy_timeshift
               convoy_trace nlohmann_json::nlohmann_json)
