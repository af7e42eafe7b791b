#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "api/refusal.h"

namespace tenure::api {

/// One series for every kind, so that a handle of the wrong kind is not found either.
inline uint64_t new_handle() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

/// What each live handle of one kind stands for. Whoever looks one up gets a share of it, so
/// another thread may end the handle meanwhile.
template <typename Thing>
class Handles {
 public:
  /// Never destroyed, since a game may use a handle while its process exits.
  static Handles& all() {
    static auto* const handles = new Handles();
    return *handles;
  }

  void add(uint64_t handle, std::shared_ptr<Thing> thing) {
    const std::lock_guard lock(mutex_);
    things_.emplace(handle, std::move(thing));
  }

  /// Null if there is none.
  std::shared_ptr<Thing> find(uint64_t handle) const {
    const std::lock_guard lock(mutex_);
    const auto found = things_.find(handle);
    return found == things_.end() ? nullptr : found->second;
  }

  /// Ends the handle. Null if there is none.
  std::shared_ptr<Thing> remove(uint64_t handle) {
    const std::lock_guard lock(mutex_);
    const auto entry = things_.extract(handle);
    return entry ? entry.mapped() : nullptr;
  }

  template <typename Predicate>
  void remove_if(Predicate matches) {
    // They are freed once the lock is let go.
    std::vector<std::shared_ptr<Thing>> removed;
    const std::lock_guard lock(mutex_);
    for (auto next = things_.begin(); next != things_.end();) {
      const auto each = next++;
      if (matches(*each->second)) removed.push_back(things_.extract(each).mapped());
    }
  }

 private:
  mutable std::mutex mutex_;
  std::unordered_map<uint64_t, std::shared_ptr<Thing>> things_;
};

}  // namespace tenure::api
