#pragma once

#include "adapters/media/disk_library.h"
#include "adapters/media/search.h"
#include "adapters/net/http.h"
#include "adapters/search/caption_index.h"
#include "base/core/grant.h"

// The answers that cover many lectures (docs/lectures.md). They name only those that the grant may
// open now.

namespace convoy {

inline constexpr std::size_t kPageLectures = 48;

net::HttpResponse list_lectures(const media::DiskLibrary& library, media::SearchForms& forms,
                                const Grant& grant, net::HttpFields query);
net::HttpResponse list_moments(const media::DiskLibrary& library, search::CaptionIndex& captions,
                               const Grant& grant, net::HttpFields query);

// Whether a lecture that the grant allows has been released to its bearer.
bool is_open(const media::Lecture& lecture, const Grant& grant);
// An empty folder may be a new library, or a mount point with nothing on it.
net::HttpResponse unreadable(const media::DiskLibrary& library);
// Takes the digits off the front of `text`.
std::optional<LectureId> take_id(std::string_view& text);

}  // namespace convoy
