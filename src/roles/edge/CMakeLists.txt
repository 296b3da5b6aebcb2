convoy_library(edge convoy_core convoy_frame_memory convoy_planner convoy_positions convoy_room convoy_routing
               convoy_stream_link convoy_timeshift convoy_viewings convoy_wire)
