#pragma once

#include "adapters/ingest/picture_pass.h"

// Converts the picture in pieces, side by side. journal/publishing-in-pieces.md has the reasons.

namespace convoy::media {

// In order. They depend on the recording alone, so that any machine cuts it in the same places.
// One that cannot be read from its middle is a single piece.
std::vector<Piece> cut_into_pieces(const Source& source, Frame key_interval);

// Makes in `folder` what a pass over the whole would, with one file of closed captions for each
// piece in `captioned`. `beside` runs meanwhile, on one of the cores.
//
// False if pieces cannot stand in for the whole: one of them met damage or lacks frames, or two
// neighbours decoded the picture at their seam differently.
bool make_in_pieces(const PicturePass& pass, const std::filesystem::path& folder,
                    const std::filesystem::path& captioned, const std::function<void()>& beside,
                    const Progress& progress);

// Makes those pieces that nobody has begun, only for the crew's store.
void help_with_pieces(const PicturePass& pass, const std::filesystem::path& folder);

}  // namespace convoy::media
