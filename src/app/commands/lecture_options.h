#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "adapters/ingest/ingest.h"
#include "adapters/ingest/release_time.h"
#include "base/config/config.h"

// What the commands that add and change lectures share. Call each returned function from the
// command's action.

namespace convoy::media {

// kWrite needs the cluster's own, current library. kReplace is for what makes it so.
enum class Access : std::uint8_t { kRead, kWrite, kReplace };

struct OpenStorage {
  std::shared_ptr<const Storage> operator()(Access access) const;
  // The settings of the cluster that serves that library. Nothing for a folder that they do not
  // name. Throws if there are settings that cannot be read.
  std::optional<Config> cluster() const;

  std::shared_ptr<std::string> folder;
  std::shared_ptr<bool> not_restored;
  std::function<Config()> config;
};

// --media, --not-restored and --config.
OpenStorage add_storage_options(CLI::App& app);

// --title, --course, --release, --captions and --language. Returns how times are to be read.
std::shared_ptr<const TimeForm> add_description_options(
    CLI::App& app, const std::shared_ptr<IngestRequest>& request);
// The recording's file, and how to convert it. Returns the file's option.
CLI::Option* add_recording_options(CLI::App& app, const std::shared_ptr<IngestRequest>& request);

std::string table_header();
std::string table_row(const Lecture& lecture);

nlohmann::json to_json(const Ingested& result);
// On one line of standard output.
void print_json(const nlohmann::json& value);

// Runs `work` with a progress line, and reports its result: the warnings and a table on standard
// error, and the id or JSON on standard output. `failure` opens the message of any exception.
void run_and_report(const std::function<Ingested(const Progress&)>& work,
                    const std::string& failure, bool json);

}  // namespace convoy::media
