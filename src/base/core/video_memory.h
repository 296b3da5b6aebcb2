#pragma once

#include <memory>

namespace convoy {

// Memory for video that passes through a node, with any content. It is cut from huge pages that are
// used again and again, so nothing is cleared, faulted in or looked up page by page. A page is free
// once all its pieces are, so hold one for seconds only. Any thread may call it, and drop a piece.
std::shared_ptr<char[]> take_video_memory(std::size_t bytes);

}  // namespace convoy
