#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>

#include "base/core/time.h"

// Work that waits for one answer after another, written in its order.
//
// GCC 12 destroys twice the members of an aggregate or lambda that is made inside a `co_await`
// expression. So give any that owns memory a name first.

namespace convoy::store {

template <typename Value>
struct Returned {
  std::optional<Value> value;
  void return_value(Value returned) { value.emplace(std::move(returned)); }
  Value take() { return std::move(value).value(); }
};
template <>
struct Returned<void> {
  void return_void() {}
  void take() {}
};

// A coroutine, which starts at once. Awaiting it gives what it returned or threw, and dropping it
// ends it. One that is made empty is done.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : Returned<Value> {
    struct Resume : std::suspend_always {
      std::coroutine_handle<> waiter = std::noop_coroutine();
      auto await_suspend(std::coroutine_handle<> /*own*/) const noexcept { return waiter; }
    } at_end;
    std::exception_ptr error;

    auto handle() { return std::coroutine_handle<promise_type>::from_promise(*this); }
    Task get_return_object() { return Task(this); }
    std::suspend_never initial_suspend() { return {}; }
    Resume final_suspend() noexcept { return at_end; }
    void unhandled_exception() { error = std::current_exception(); }
    promise_type() = default;  // Or it would be made from the coroutine's arguments.
  };

  Task() = default;
  bool await_ready() const { return !promise_ || promise_->handle().done(); }
  void await_suspend(std::coroutine_handle<> waiter) { promise_->at_end.waiter = waiter; }
  Value await_resume() {
    if (promise_ && promise_->error) std::rethrow_exception(promise_->error);
    return promise_ ? promise_->take() : Value();
  }

 private:
  struct Destroy {
    void operator()(promise_type* promise) const { promise->handle().destroy(); }
  };
  explicit Task(promise_type* promise) : promise_(promise) {}

  std::unique_ptr<promise_type, Destroy> promise_;
};

// Gives `start` a callback, which must be called later. Its first call sets `now` and gives the
// value. It does nothing once the task has been dropped.
template <typename Value, typename Start>
Task<Value> called_back(Time& now, Start start) {
  struct Call : std::suspend_always {
    std::coroutine_handle<> waiter;
    std::optional<Value> value;
    void await_suspend(std::coroutine_handle<> own) { waiter = own; }
  };
  const auto shared = std::make_shared<Call>();
  start([&now, weak = std::weak_ptr(shared)](Time then, const auto&... value) {
    const auto call = weak.lock();
    if (!call || call->value) return;
    now = then;
    call->value.emplace(value...);
    call->waiter.resume();
  });
  Call& call = *shared;
  co_await call;
  co_return *std::move(call.value);
}

}  // namespace convoy::store
