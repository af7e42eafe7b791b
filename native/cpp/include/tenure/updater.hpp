#pragma once

#include <memory>

#include "tenure/dispatcher.hpp"

namespace tenure {

/// Gives an object's next state from its last.
using Change = std::function<std::string(const std::string&)>;

namespace detail {

/// Looks at and updates one object. It refers to no Client, since that may move meanwhile.
struct Updater {
  using Deadline = std::chrono::steady_clock::time_point;

  void look(Callback<Snapshot> done) const {
    dispatcher->start(
        std::move(done),
        [&](uint64_t tag) { return tenure_look(client, bytes_of(class_name), bytes_of(id), tag); },
        snapshot_of);
  }

  void update(std::string_view state_tag, std::string_view state, Callback<Revision> done,
              uint64_t due_at_ms = TENURE_KEEP_DUE) const {
    dispatcher->start(
        std::move(done),
        [&](uint64_t tag) {
          return tenure_update_due(client, bytes_of(class_name), bytes_of(id), bytes_of(state_tag),
                                   bytes_of(state), due_at_ms, tag);
        },
        [](const tenure_event& event) {
          return Revision{event.version, copy_of(event.state_tag)};
        });
  }

  /// A round takes two polls, which paces it.
  void repeat(Deadline deadline, const Change& change, const Callback<Revision>& done) const {
    const auto ended = [self = *this, deadline, change, done](Result<Revision> result) {
      if (result.code() == TENURE_CONFLICT && std::chrono::steady_clock::now() < deadline) {
        self.repeat(deadline, change, done);
      } else if (done) {
        done(std::move(result));
      }
    };
    look([self = *this, change, ended](const Result<Snapshot>& seen) {
      seen ? self.update(seen->tag, change(seen->state), ended) : ended(seen.error());
    });
  }

  std::shared_ptr<Dispatcher> dispatcher;
  tenure_client client;
  std::string class_name;
  std::string id;
};

}  // namespace detail
}  // namespace tenure
