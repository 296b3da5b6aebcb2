#include <future>

#include "adapters/media/threads.h"
#include "app/commands/tell_edges.h"
#include "app/node/node_identity.h"
#include "app/node/platform_key_follower.h"
#include "app/node/sign_out_follower.h"
#include "app/studio/studio.h"
#include "base/core/promises.h"
#include "roles/store/store_client.h"

namespace convoy::node {
namespace {

class StudioService final : public Service, LinkHandler {
 public:
  explicit StudioService(const Context& context)
      : loop_(context.loop),
        tokens_(context.tokens),
        store_(loop_, context.store_seeds()),
        sign_outs_(context, store_),
        platform_keys_(loop_, context.config.platform, tokens_),
        studio_(
            context.name, context.config,
            {.judge = std::bind_front(&auth::TokenKeyFile::judge_viewer, tokens_),
             .withdrawal = [this](const Grant& grant) { return tokens_.withdrawal(grant.proof); },
             .hear_sign_outs = std::bind_front(&StudioService::hear_sign_outs, this),
             .enforce = std::bind_front(tell_edges_of_closing, context.config)}),
        server_(context.addresses.listen, make_viewer_tls(context.config, context.addresses),
                std::bind_front(&studio::Studio::serve, &studio_)) {
    loop_.add(sign_outs_);
    loop_.add(store_);
  }

  std::optional<std::string> obstacle() override { return studio_.trouble(); }

  std::uint64_t load() override { return studio_.converter().converting(); }

  LinkHandler* admin_links() override { return this; }

  void measure(Readings& out, std::optional<LectureId> /*lecture*/) override {
    out.gauge("waiting_uploads", studio_.waiting(),
              "Uploads in the library that wait for a studio");
    out.counter("conversions", studio_.converter().converted(), "Uploads made into lectures");
    out.counter("converted_pieces", studio_.converter().pieces_made(),
                "Pieces of recordings that it has made, also for other studios");
    out.counter("failed_conversions", studio_.converter().failures(),
                "Conversions that failed, though no fault was found in the file");
    out.counter("failed_copies", studio_.copier().failures(),
                "Times that a lecture's MP4 file and HLS could not be made");
    platform_keys_.measure(out);
  }

 private:
  void on_message(Time, LinkId link, Encoding, std::string_view message) override {
    const auto question = std::make_shared<viewings::Question>();
    if (!question->ParseFromArray(message.data(), static_cast<int>(message.size())))
      return loop_.close(link);
    questions_[link] = question;
    answerers_.run({}, [this, link, awaited = std::weak_ptr(question)] {
      const auto asked = awaited.lock();
      if (!asked) return;
      loop_.post(
          [this, link, answer = make_bytes(studio_.desk().answer(*asked).SerializeAsString())] {
            loop_.send(link, Encoding::kBinary, answer);
          });
    });
  }

  void on_close(Time, LinkId link) override { questions_.erase(link); }

  // On a connection's thread. It runs `question` on the loop, and waits for its answer.
  template <typename Answer>
  Answer ask_loop(const auto& question) {
    const auto answer = std::make_shared<std::promise<Answer>>();
    std::future<Answer> awaited = answer->get_future();
    loop_.post([question, answer] { question(net::EventLoop::now(), answer); });
    // Longer than the store takes to give up, so it ends only when the loop has stopped.
    if (awaited.wait_for(5 * promise::kLongestSave) != std::future_status::ready)
      throw std::runtime_error("the studio is stopping");
    return awaited.get();
  }

  void hear_sign_outs(studio::InOutage in_outage) {
    ask_loop<void>([this, in_outage](Time now, const auto& answer) {
      if (in_outage == studio::InOutage::kGoOn && sign_outs_.store_failed())
        return answer->set_value();
      sign_outs_.catch_up(now, [answer] { answer->set_value(); });
    });
  }

  net::EventLoop& loop_;
  auth::TokenKeyFile tokens_;
  store::StoreClient store_;
  SignOutFollower sign_outs_;
  PlatformKeyFollower platform_keys_;
  studio::Studio studio_;
  studio::HttpServer server_;
  // One whose asker has given up is dropped, so none pile up while the library hangs.
  std::map<LinkId, std::shared_ptr<const viewings::Question>> questions_;
  media::Threads answerers_{4};
};

}  // namespace

std::unique_ptr<Service> make_studio_service(const Context& context) {
  return std::make_unique<StudioService>(context);
}

}  // namespace convoy::node
