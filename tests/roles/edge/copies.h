#pragma once

#include "roles/edge/bench.h"

// An edge whose stream servers each have a copy of the library, which a test can spoil.

namespace convoy::testing {

class Copy : public SyntheticLibrary {
 public:
  std::optional<LectureInfo> find(LectureId lecture, Rendition rendition) const override {
    auto info = missing ? std::nullopt : SyntheticLibrary::find(lecture, rendition);
    if (info) {
      info->recording = recording;
      info->untrimmed_recording = recording;
      info->fetched = fetched;
      info->released = released;
      info->first = first_kept;
    }
    return info;
  }
  bool unsure_of(LectureId /*lecture*/) const override { return missing; }
  std::unique_ptr<FrameReader> open(LectureId lecture, Frame first, Rendition rendition) override {
    return std::make_unique<Reader>(*this, SyntheticLibrary::open(lecture, first, rendition),
                                    first);
  }

  bool missing = false;
  bool hangs = false;  // At the bad frames. Otherwise it knows that they are damaged.
  bool fetched = false;
  bool released = true;
  std::uint32_t recording = 1;
  Frame first_kept = 0;
  std::pair<Frame, Frame> bad;

 private:
  struct Reader : FrameReader {
    Reader(const Copy& copy, std::unique_ptr<FrameReader> frames, Frame first)
        : copy(copy), frames(std::move(frames)), frame(first) {}
    bool stuck() const { return frame >= copy.bad.first && frame < copy.bad.second; }
    bool failing() const override { return stuck() && !copy.hangs; }
    std::optional<Slice> next() override {
      if (stuck()) return std::nullopt;
      ++frame;
      return frames->next();
    }

    const Copy& copy;
    std::unique_ptr<FrameReader> frames;
    Frame frame;
  };
};

class BadCopies : public EdgeBench {
 protected:
  ~BadCopies() override {
    edge.reset();
    servers.clear();
  }

  void start_with(int count, const EdgeSettings& settings = {}, std::uint32_t slots = 100) {
    for (int i = 0; i < count; ++i) {
      const std::string name = "stream" + std::to_string(i);
      Host& host = world.host(name);
      StreamServer& server = servers.try_emplace(name, host, copies[name], slots).first->second;
      host.listen_for_nodes(server);
      host.add_actor(server);
      directory.servers.push_back({name, name});
    }
    edge.emplace(edge_host, store, directory, edges_copy, settings, 1);
    edge_host.listen_for_viewers(*edge);
    edge_host.add_actor(*edge);
    world.run_for(100ms);
  }

  static std::string source_of(const Client& client) {
    return client.told<wire::Source>().back().server;
  }

  Copy edges_copy;
  std::map<std::string, Copy> copies;
};

}  // namespace convoy::testing
