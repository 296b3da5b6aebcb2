convoy_library(site convoy_auth convoy_core convoy_crypto convoy_media convoy_net convoy_positions
               convoy_search)

include(${PROJECT_SOURCE_DIR}/cmake/web.cmake)
convoy_embed_web(convoy_site student_web_files player/player.ts player/sound-worklet.ts
                 ${CONVOY_OPUS_ENTRY}
                 catalogue/catalogue.ts catalogue/index.html catalogue/catalogue.css
                 catalogue/icon.svg launch/launch.ts)
convoy_embed_web(convoy_site dashboard_files dashboard/dashboard.ts dashboard/index.html
                 dashboard/dashboard.css)
