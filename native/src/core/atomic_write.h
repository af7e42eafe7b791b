#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/holding.h"

namespace tenure::core {

/// Saves several objects, all or none. It takes its turn among the calls of each, and starts once
/// it is first at all of them. If its outcome stays unknown, every one of them is given up.
class AtomicWrite : public std::enable_shared_from_this<AtomicWrite> {
 public:
  /// An object and its part, in whose write only the state is set.
  struct Entry {
    std::shared_ptr<Holding> holding;
    Part draft;
    /// Its place in the caller's order, by which a failure names it. `start` sets it.
    uint32_t asked = 0;
  };

  /// The objects must differ, and be of one client.
  static void start(std::vector<Entry> entries, Reply reply);

  AtomicWrite(std::vector<Entry> entries, Reply reply)
      : entries_(std::move(entries)), reply_(std::move(reply)), awaited_(entries_.size()) {}

 private:
  void turn_came(uint32_t asked, Response turn);
  void send();
  void finish(const std::shared_ptr<Request>& request, Response verdict, const Failure& last);
  void end(Response verdict);

  /// In the caller's order until they are sent.
  std::vector<Entry> entries_;
  const Reply reply_;
  size_t awaited_;
  /// Those whose turn it has.
  std::vector<std::shared_ptr<Holding>> ready_;
  std::optional<Response> refusal_;
};

}  // namespace tenure::core
