#pragma once

#include <map>
#include <mutex>

#include "tenure/owned.hpp"

namespace tenure {

/// The outcome of each activation of a party, by id. What is not moved out of it is released.
using Party = std::map<std::string, Result<Owned>>;

namespace detail {

/// Gathers a party's outcomes, which several threads may poll.
class Muster {
 public:
  Muster(size_t size, Callback<Party> done) : size_(size), done_(std::move(done)) {}

  void add(const std::string& id, Result<Owned> result) {
    std::unique_lock lock(mutex_);
    party_.emplace(id, std::move(result));
    if (party_.size() < size_) return;
    lock.unlock();
    if (done_) done_(std::move(party_));
  }

 private:
  const size_t size_;
  const Callback<Party> done_;
  std::mutex mutex_;
  Party party_;
};

}  // namespace detail
}  // namespace tenure
