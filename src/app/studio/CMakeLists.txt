convoy_library(studio convoy_cli convoy_commands convoy_config convoy_core convoy_ingest
               convoy_media convoy_net convoy_routing convoy_sandbox convoy_site convoy_uploads
               convoy_viewings)
