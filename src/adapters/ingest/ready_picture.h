#pragma once

#include "adapters/ingest/ladder.h"

namespace convoy::media {

// A picture track that is already what ingest would make of it for one rung, as an export's is.
struct ReadyPicture {
  std::size_t rung = 0;
  std::filesystem::path file;  // H.264, Annex B.
};

// It decodes nothing, so the result may be damaged. It works in `folder`.
std::optional<ReadyPicture> find_ready_picture(const Source& source,
                                               const std::vector<Rung>& ladder, Frame key_interval,
                                               const std::filesystem::path& folder);

}  // namespace convoy::media
