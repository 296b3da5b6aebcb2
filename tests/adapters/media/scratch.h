#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <random>
#include <thread>

#include "adapters/media/frame_file.h"
#include "adapters/media/media_folder.h"

namespace convoy::media {

// A test with an empty media folder, and room beside it.
class ScratchTest : public ::testing::Test {
 protected:
  ~ScratchTest() override { std::filesystem::remove_all(scratch); }

  static std::string payload_of(Frame frame) {
    return std::to_string(frame) + std::string(frame % 7 * 100, 'x');
  }

  static Recording make_up(const Storage::Draft& draft, Frame frames, int renditions = 1) {
    Recording recording{.frames = frames};
    for (int rendition = 0; rendition < renditions; ++rendition) {
      FrameFileWriter writer(draft.path(), std::random_device()());
      for (Frame frame = 0; frame < frames; ++frame) writer.append(payload_of(frame + rendition));
      recording.renditions.push_back(writer.finish());
    }
    return recording;
  }

  LectureId publish(Frame frames, Lecture lecture = {.title = "Made up"}) const {
    const Storage::Draft draft(folder);
    lecture.recording = make_up(draft, frames);
    return folder.publish(draft, lecture);
  }

  std::filesystem::path frames_path(LectureId id) const {
    return folder.path_of(id) / folder.describe(id).recording.standard().frames_file();
  }
  std::filesystem::path index_path(LectureId id) const {
    return folder.path_of(id) / folder.describe(id).recording.standard().index_file();
  }

  std::vector<std::string> block(const Lecture& lecture, Frame first,
                                 Rendition rendition = 0) const {
    const std::vector<Slice> payloads =
        read_block([&](const auto&... range) { return folder.read(lecture.id, range...); },
                   lecture.recording, rendition, first);
    return {payloads.begin(), payloads.end()};
  }

  // Waits for another thread. The deadline only turns a hang into a failure.
  template <typename Condition>
  static bool eventually(Condition condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  }

  const std::filesystem::path scratch = [] {
    std::string name = std::filesystem::temp_directory_path() / "convoy-media-XXXXXX";
    return std::filesystem::path(::mkdtemp(name.data()));
  }();
  const MediaFolder folder{scratch / "media"};
};

}  // namespace convoy::media
