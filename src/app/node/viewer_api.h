#pragma once

#include "adapters/auth/token_key_file.h"
#include "adapters/media/disk_library.h"
#include "adapters/net/http.h"
#include "protocol/positions/position_store.h"
#include "protocol/routing/member.h"

namespace convoy::node {

// What a page asks an edge before it connects (docs/protocol.md): the map, and a lecture's start.
class ViewerApi {
 public:
  ViewerApi(auth::TokenKeyFile& tokens, const Member& member, const media::DiskLibrary& library,
            PositionStore& store)
      : tokens_(tokens), member_(member), library_(library), store_(store) {}

  // False, with no reply, if the path is not one of its own.
  bool handle(Time now, const net::HttpRequest& request, const net::HttpReply& reply);

 private:
  void answer_start(Time now, const Grant& grant, LectureId lecture,
                    const net::HttpRequest& request, const net::HttpReply& reply);

  auth::TokenKeyFile& tokens_;
  const Member& member_;
  const media::DiskLibrary& library_;
  PositionStore& store_;
};

}  // namespace convoy::node
