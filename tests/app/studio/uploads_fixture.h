#pragma once

#include "adapters/media/scratch.h"
#include "adapters/uploads/uploads.h"
#include "app/studio/shelves.h"

namespace convoy::studio {

namespace fs = std::filesystem;
using uploads::Upload;
using State = Upload::State;

class UploadsTest : public media::ScratchTest {
 protected:
  UploadsTest() { folder.create(); }

  std::string begin(std::uint64_t length) const { return uploads.create({.length = length}).id; }

  std::string stored(State state, LectureId lecture = 0) const {
    std::string id = begin(2);
    uploads.append(id, 0, "a");
    uploads.change(id, [&](Upload& upload) {
      upload.state = state;
      upload.lecture = lecture;
      return true;
    });
    return id;
  }

  std::string original(const std::string& id) const {
    std::string whole;
    uploads.for_each_part(id, [&](const std::string&, std::string_view bytes) { whole += bytes; });
    return whole;
  }

  const std::unique_ptr<const uploads::Objects> objects = uploads::open_objects({}, folder);
  const uploads::Uploads uploads{*objects};
  Shelves shelves{folder};
};

}  // namespace convoy::studio
