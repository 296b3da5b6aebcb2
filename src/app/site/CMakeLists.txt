convoy_library(site convoy_auth convoy_config convoy_core convoy_crypto convoy_edge convoy_media
               convoy_net convoy_positions convoy_search)

include(${PROJECT_SOURCE_DIR}/cmake/web.cmake)
convoy_embed_web(convoy_site student_web_files player/player.ts player/sound-worklet.ts
                 ${CONVOY_LIBRARY_ENTRIES}
                 catalogue/catalogue.ts catalogue/index.html catalogue/catalogue.css
                 catalogue/icon.svg launch/launch.ts launch/refusal.ts
                 studio/studio.ts studio/studio.html studio/studio.css)
convoy_embed_web(convoy_site dashboard_files dashboard/dashboard.ts dashboard/index.html
                 dashboard/dashboard.css)
