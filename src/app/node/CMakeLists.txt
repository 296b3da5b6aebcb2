# The package's CMake config would bring in curl and a web server, for parts that are not used.
find_library(PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)
find_library(SYSTEMD_LIBRARY systemd REQUIRED)
convoy_library(node convoy_auth convoy_cli convoy_commands convoy_config convoy_core convoy_crypto
               convoy_director convoy_edge convoy_etcd convoy_machine convoy_media convoy_multicast convoy_net
               convoy_planner convoy_positions convoy_rocksdb convoy_room convoy_routing convoy_site
               convoy_store convoy_stream convoy_studio convoy_uploads convoy_viewings convoy_wire
               ${PROMETHEUS_LIBRARY} ${SYSTEMD_LIBRARY})
