convoy_library(local convoy_auth convoy_check convoy_cli convoy_commands convoy_config convoy_core convoy_emulator
               convoy_load convoy_machine convoy_net convoy_node convoy_planner convoy_routing convoy_store
               convoy_trace)
