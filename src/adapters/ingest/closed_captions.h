#pragma once

#include "adapters/ingest/captions.h"

// The captions that television carries within its pictures: CEA-608 and CEA-708.

namespace convoy::media {

struct CaptionService {
  std::string name;
  std::function<Cues()> read;  // Throws with a reason for the operator.
};

// Those that have words, in the folder of pictures that transcode() made. It works there.
std::vector<CaptionService> find_closed_captions(const std::filesystem::path& folder, Frame frames);

// SCC is a file of CEA-608's codes. Only its first channel is read. Throws, naming the line.
bool is_scc(const std::string& text);
Cues read_scc(const std::string& text, const std::filesystem::path& scratch, Warnings& warnings);

}  // namespace convoy::media
