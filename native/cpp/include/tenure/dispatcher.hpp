#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "tenure/values.hpp"

namespace tenure::detail {

/// Leads each event of one client to its callback.
///
/// A callback may make calls, and what it captures may hold objects. So none is run or destroyed
/// while the mutex is held.
class Dispatcher {
 public:
  using Listener = std::function<void(int32_t loss)>;

  /// Starts a call with `begin(tag)`. If that call succeeds, `value_of(event)` is its value.
  template <typename Value, typename Begin, typename ValueOf>
  uint64_t start(Callback<Value> done, Begin begin, ValueOf value_of) {
    const uint64_t tag = expect([done = std::move(done), value_of](Result<tenure_event> ended) {
      // It is made even for an empty callback, so that a grant is released.
      auto result = ended ? Result<Value>(value_of(*ended)) : Result<Value>(ended.error());
      if (done) done(std::move(result));
    });
    if (const tenure_code code = begin(tag); code != TENURE_OK) {
      const std::lock_guard lock(mutex_);
      if (!ended_) due_.emplace_back([this, tag, why = refusal(code)] { finish(tag, why); });
    }
    return tag;
  }

  template <typename Begin>
  uint64_t start(Callback<> done, Begin begin) {
    return start(std::move(done), begin, [](const tenure_event&) { return std::monostate(); });
  }

  /// Runs a callback at the next poll.
  void later(std::function<void()> callback) {
    const std::lock_guard lock(mutex_);
    if (!ended_) due_.push_back(std::move(callback));
  }

  /// Why a function of tenure.h has just failed on this thread.
  static Error refusal(tenure_code code) { return {code, tenure_last_error(), {}, {}, {}, 0}; }

  /// Sets the listener for a kind of notice. It hears of one that has already been polled, too.
  void listen(tenure_object object, int32_t kind, Listener listener) {
    const std::lock_guard lock(mutex_);
    if (ended_) return;
    Notice& notice = objects_[object].of(kind);
    notice.listener.swap(listener);
    if (notice.came) {
      due_.emplace_back([this, object, kind, loss = notice.loss] { tell(object, kind, loss); });
    }
  }

  /// Ends an object's handle, and drops its listeners.
  void drop(tenure_object object) {
    tenure_free(object);
    take(objects_, object);
  }

  bool poll(tenure_client client, uint32_t wait_ms) {
    std::unique_lock lock(mutex_);
    const uint64_t last_tag_before = last_tag_;
    for (size_t left = due_.size(); left > 0 && !due_.empty(); left--) {
      auto task = std::exchange(due_.front(), nullptr);
      due_.pop_front();
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
      wait_ms = 0;
    }
    lock.unlock();

    // It stops at a call that was made meanwhile, or a chain of callbacks could hold up the frame.
    auto event = blank<tenure_event>();
    do {
      if (tenure_poll(client, std::exchange(wait_ms, 0), &event) != TENURE_OK) return has_due();
      dispatch(event);
    } while (event.kind != TENURE_EVENT_NONE && event.tag <= last_tag_before);
    return true;
  }

  /// Drops every callback, and any that is given later.
  void end() {
    decltype(calls_) calls;
    decltype(objects_) objects;
    decltype(due_) due;
    const std::lock_guard lock(mutex_);
    ended_ = true;
    calls.swap(calls_);
    objects.swap(objects_);
    due.swap(due_);
  }

 private:
  struct Notice {
    Listener listener;
    bool came = false;
    int32_t loss = TENURE_LOSS_NONE;
  };

  struct Notices {
    Notice wanted;
    Notice taking;
    Notice lost;
    Notice mail;

    Notice& of(int32_t kind) {
      if (kind == TENURE_EVENT_MAIL) return mail;
      if (kind == TENURE_EVENT_TAKING) return taking;
      return kind == TENURE_EVENT_WANTED ? wanted : lost;
    }
  };

  uint64_t expect(Callback<tenure_event> handler) {
    const std::lock_guard lock(mutex_);
    last_tag_++;
    if (!ended_) calls_[last_tag_].swap(handler);
    return last_tag_;
  }

  template <typename Map>
  typename Map::node_type take(Map& map, uint64_t key) {
    const std::lock_guard lock(mutex_);
    return map.extract(key);
  }

  bool has_due() {
    const std::lock_guard lock(mutex_);
    return !due_.empty();
  }

  void dispatch(const tenure_event& event) {
    if (event.kind == TENURE_EVENT_WANTED || event.kind == TENURE_EVENT_LOST ||
        event.kind == TENURE_EVENT_MAIL || event.kind == TENURE_EVENT_TAKING) {
      tell(event.object, event.kind, event.loss);
    } else if (event.kind == TENURE_EVENT_DONE) {
      finish(event.tag, outcome_of(event));
    }
  }

  static Result<tenure_event> outcome_of(const tenure_event& event) {
    if (event.code == TENURE_OK) return event;
    return Error{event.code,
                 copy_of(event.message),
                 copy_of(event.owner_label),
                 copy_of(event.owner_cluster),
                 std::chrono::milliseconds(event.retry_after_ms),
                 event.part};
  }

  void finish(uint64_t tag, Result<tenure_event> outcome) {
    if (const auto call = take(calls_, tag)) call.mapped()(std::move(outcome));
  }

  void tell(tenure_object object, int32_t kind, int32_t loss) {
    Listener listener;
    {
      const std::lock_guard lock(mutex_);
      // Another thread may have dropped the object since its event was taken.
      auto info = blank<tenure_object_info>();
      if (tenure_describe(object, &info) != TENURE_OK) return;
      Notice& notice = objects_[object].of(kind);
      notice.came = true;
      notice.loss = loss;
      listener.swap(notice.listener);
      if (kind == TENURE_EVENT_MAIL) notice.listener = listener;
    }
    // A game that polls late is not asked to save what it no longer owns.
    if (listener && (kind == TENURE_EVENT_LOST || tenure_is_owned(object) != 0)) listener(loss);
  }

  std::mutex mutex_;
  uint64_t last_tag_ = 0;
  bool ended_ = false;
  std::unordered_map<uint64_t, Callback<tenure_event>> calls_;
  std::unordered_map<tenure_object, Notices> objects_;
  /// What the next poll must tell, although no event will come for it.
  std::deque<std::function<void()>> due_;
};

}  // namespace tenure::detail
