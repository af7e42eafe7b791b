#pragma once

#include <memory>
#include <utility>

#include "core/ports.h"

namespace tenure::core {

/// Takes the answer to one attempt.
class Recipient {
 public:
  virtual ~Recipient() = default;
  /// Called exactly once. The answer is UNKNOWN if the host gave none in time.
  virtual void answered(Response response) = 0;
  /// Whether it still wants to hear of a success, after being told that no answer came in time.
  virtual bool listening() const { return false; }
  /// A late failure is not passed on, as it says nothing of the repeats that were sent since.
  virtual void succeeded_late(Response&& /*response*/) {}
  /// Whether the call is about an object, and so is served by a shard's primary.
  virtual bool is_routed() const { return false; }
  /// Whether that shard has another primary by now.
  virtual bool overtaken() const { return false; }
};

/// A recipient that wants only its one answer.
inline std::shared_ptr<Recipient> recipient_of(Reply reply) {
  struct Plain final : Recipient {
    void answered(Response response) override { reply(std::move(response)); }
    Reply reply;
  };
  auto plain = std::make_shared<Plain>();
  plain->reply = std::move(reply);
  return plain;
}

/// One attempt on its way to a host. Repeats share the request, so that no state is copied.
struct Outgoing {
  std::shared_ptr<Request> request;
  Duration timeout;
  std::shared_ptr<Recipient> recipient;

  size_t state_bytes() const {
    if (request->has_transact()) return request->transact().ByteSizeLong();
    if (request->has_post()) return request->post().ByteSizeLong();
    if (request->has_update()) return request->update().state().size();
    return request->mint().state().size() + request->write().state().size() +
           request->write().patch().ops().size();
  }
};

}  // namespace tenure::core
