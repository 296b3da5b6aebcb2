#pragma once

#include "adapters/media/disk_library.h"
#include "adapters/net/http.h"
#include "adapters/net/viewer_link.h"
#include "app/site/place_lists.h"
#include "protocol/positions/position_store.h"
#include "protocol/routing/member.h"

namespace convoy::node {

// What a page asks an edge before it connects (docs/protocol.md): the map, a lecture's start, and
// the student's places. A page that cannot connect also saves here.
class ViewerApi {
 public:
  ViewerApi(net::TokenCheck judge, const Member& member, const media::DiskLibrary& library,
            PositionStore& store)
      : judge_(std::move(judge)), member_(member), library_(library), store_(store) {}

  // False, with no reply, if the path is not one of its own.
  bool handle(Time now, const net::HttpRequest& request, const net::HttpReply& reply);

 private:
  void answer_start(Time now, const Grant& grant, LectureId lecture,
                    const net::HttpRequest& request, const net::HttpReply& reply);

  net::TokenCheck judge_;
  const Member& member_;
  const media::DiskLibrary& library_;
  PositionStore& store_;
  PlaceLists places_{library_, store_};
};

}  // namespace convoy::node
