convoy_library(sim convoy_planner convoy_timeshift convoy_trace convoy_stream
               nlohmann_json::nlohmann_json)
