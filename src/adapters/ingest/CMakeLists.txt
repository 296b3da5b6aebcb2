find_package(absl REQUIRED)
find_package(ICU REQUIRED COMPONENTS uc)
find_package(EXPAT REQUIRED)
find_library(GUMBO gumbo REQUIRED)
convoy_library(ingest convoy_core convoy_csv convoy_disk_guard convoy_media absl::time ICU::uc
               EXPAT::EXPAT ${GUMBO} nlohmann_json::nlohmann_json)
target_compile_definitions(convoy_ingest PRIVATE XXH_INLINE_ALL)
