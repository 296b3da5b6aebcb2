#include "app/studio/open_sockets.h"

namespace convoy::studio {

OpenSockets::Entry::Entry(OpenSockets& all, boost::asio::ip::tcp::socket& socket)
    : all_(all), peer_(net::unmapped(socket.remote_endpoint().address())) {
  const std::scoped_lock lock(all_.mutex_);
  if (all_.most_ == 0) throw std::runtime_error("the server is stopping");
  all_.break_down_to(all_.most_ - 1);
  id_ = ++all_.last_id_;
  all_.descriptors_[id_] = socket.native_handle();
  all_.idle_.add(id_, peer_);
}

OpenSockets::Entry::~Entry() {
  const std::scoped_lock lock(all_.mutex_);
  all_.forget(id_);
}

// It takes a new id, or a long upload would be the first to go while its answer is written.
void OpenSockets::Entry::set_busy(bool busy) {
  const std::scoped_lock lock(all_.mutex_);
  const auto descriptor = all_.descriptors_.extract(id_);
  if (!descriptor) return;
  all_.forget(id_);
  id_ = ++all_.last_id_;
  all_.descriptors_[id_] = descriptor.mapped();
  (busy ? all_.busy_ : all_.idle_).add(id_, peer_);
}

void OpenSockets::break_all() {
  const std::scoped_lock lock(mutex_);
  most_ = 0;
  break_down_to(0);
}

void OpenSockets::break_down_to(std::size_t count) {
  while (descriptors_.size() > count) {
    const LinkId id = (idle_.size() > 0 ? idle_ : busy_).first_to_go();
    ::shutdown(descriptors_.at(id), SHUT_RDWR);
    forget(id);
  }
}

void OpenSockets::forget(LinkId id) {
  descriptors_.erase(id);
  idle_.remove(id);
  busy_.remove(id);
}

}  // namespace convoy::studio
