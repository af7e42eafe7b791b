#pragma once

#include <utility>

#include "core/ports.h"

namespace tenure::core {

/// Counts the writes, mints and deletes with no verdict yet, so that closing does not overtake
/// them.
class OpenSaves {
 public:
  void begin() { count_++; }

  void end() {
    if (--count_ == 0 && on_none_) std::exchange(on_none_, nullptr)();
  }

  /// Counts a save until the returned reply is called.
  template <typename Callback>
  Callback track(Callback reply) {
    begin();
    return [this, reply = std::move(reply)](auto&&... verdict) {
      reply(std::forward<decltype(verdict)>(verdict)...);
      end();
    };
  }

  void when_none(Task task) {
    if (count_ == 0) {
      task();
    } else {
      on_none_ = std::move(task);
    }
  }

 private:
  size_t count_ = 0;
  Task on_none_;
};

}  // namespace tenure::core
