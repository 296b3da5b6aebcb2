find_package(absl REQUIRED)
convoy_library(director convoy_routing convoy_net convoy_auth convoy_config absl::strings)

include(${PROJECT_SOURCE_DIR}/cmake/web.cmake)
convoy_embed_web(convoy_director dashboard_files dashboard/dashboard.ts dashboard/index.html
                 dashboard/dashboard.css)
