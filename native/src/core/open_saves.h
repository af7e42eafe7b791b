#pragma once

#include <utility>

#include "core/ports.h"

namespace tenure::core {

/// Counts the writes and deletes that have no verdict yet, so that closing does not overtake them.
class OpenSaves {
 public:
  /// Counts a save until the returned reply is called.
  Reply track(Reply reply) {
    count_++;
    return [this, reply = std::move(reply)](Response verdict) {
      reply(std::move(verdict));
      if (--count_ == 0 && on_none_) std::exchange(on_none_, nullptr)();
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
