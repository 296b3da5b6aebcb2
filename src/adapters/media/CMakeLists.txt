find_package(absl REQUIRED)
find_package(ICU REQUIRED COMPONENTS i18n uc)
find_library(ISAL isal REQUIRED)
find_library(ZSTD zstd REQUIRED)
convoy_library(media convoy_config convoy_core convoy_s3 absl::time ICU::i18n ICU::uc ${ISAL}
               ${ZSTD} nlohmann_json::nlohmann_json)
