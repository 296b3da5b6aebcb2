convoy_library(sim convoy_planner convoy_timeshift convoy_trace convoy_stream convoy_director convoy_load convoy_local
               nlohmann_json::nlohmann_json)
