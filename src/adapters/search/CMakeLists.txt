find_package(ICU REQUIRED COMPONENTS uc)
find_package(SQLite3 REQUIRED)
convoy_library(search convoy_core convoy_ingest convoy_media ICU::uc SQLite::SQLite3)
