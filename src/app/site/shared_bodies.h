#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace convoy {

// One copy of each file for all the answers that still wait to be read. Any thread may call it.
class SharedBodies {
 public:
  using Body = std::shared_ptr<const std::string>;

  // `name` must change with the content. `read` may block.
  Body get(const std::string& name, const std::function<std::string()>& read) {
    std::unique_lock lock(mutex_);
    if (Body body = bodies_[name].lock()) return body;
    lock.unlock();
    Body fresh = std::make_shared<const std::string>(read());
    lock.lock();
    if (Body body = bodies_[name].lock()) return body;
    std::erase_if(bodies_, [](const auto& entry) { return entry.second.expired(); });
    bodies_[name] = fresh;
    return fresh;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const std::string>> bodies_;
};

}  // namespace convoy
