#pragma once

#include <atomic>

#include "app/site/lecture_site.h"
#include "app/site/transfers.h"

namespace convoy {

// Gives out links to a lecture's MP4 file and HLS, and serves them (docs/downloads.md). A link is
// the student's token, encrypted. So it is judged as the token would be, and opens nothing else.
class CopySite final : public Actor {
 public:
  struct Node {
    net::TokenCheck judge;
    Withdrawal withdrawal;  // Called on other threads.
    std::function<double()> spare_bytes_per_second;
    LectureSite::Post post;
    std::string key;  // For crypto::encrypt, and the same at every edge.
    std::chrono::seconds link_lifetime = 6h;
  };
  struct Counts : Transfers::Counts {
    std::uint64_t links = 0;
    std::uint64_t refused = 0;  // For want of room.
    std::uint64_t failed_reads = 0;
  };

  // The library, and whatever `node` reaches, must outlive this.
  CopySite(const media::DiskLibrary& library, Node node)
      : library_(library), node_(std::move(node)) {}

  // False, with no reply, if the path is not one of its own.
  bool handle(const net::HttpRequest& request, const net::HttpReply& reply);
  Time poll(Time now) override;
  Counts counts() const { return {transfers_.counts(), links_, refused_, failed_reads_}; }

 private:
  // A request for one of a lecture's copies, which the student may have.
  struct Order {
    Grant grant;
    std::shared_ptr<const media::Lecture> lecture;
    std::string name;

    const media::HollowFile& file() const { return lecture->copies.parts.at(name); }
  };
  using Verdict = std::variant<Order, net::HttpResponse>;

  Verdict judge(std::string_view token, LectureId id) const;
  Verdict judge_link(const net::HttpRequest& request) const;
  net::HttpResponse give_links(std::string_view token, LectureId id);
  void serve(const Order& order, const net::HttpRequest& request, const net::HttpReply& reply);
  std::optional<net::HttpResponse> refuse_for_room(const StudentId& student);
  // On a reader's thread. Nothing if it cannot be read, or may no longer be had.
  Slice read(const Order& order, std::uint64_t offset);

  const media::DiskLibrary& library_;
  const Node node_;
  Time next_look_{};
  std::uint64_t links_ = 0;
  std::uint64_t refused_ = 0;
  std::atomic<std::uint64_t> failed_reads_ = 0;
  Transfers transfers_;  // Last, so that its threads end first.
};

}  // namespace convoy
