#include "core/vetted_connection.h"

#include <algorithm>
#include <utility>

namespace tenure::core {
namespace {

/// The id of the first ping, which no other request has.
constexpr uint64_t kGreeting = INT64_MAX;

}  // namespace

VettedConnection::VettedConnection(Ports& ports, Home& home, std::string address,
                                   Connection::Listener& listener)
    : home_(home),
      address_(std::move(address)),
      listener_(&listener),
      socket_(ports.connect(address_, *this)) {
  Request greeting;
  greeting.set_id(kGreeting);
  socket_->send(greeting);
}

bool VettedConnection::send(const Request& request) {
  if (admitted_ || request.call_case() == Request::CALL_NOT_SET) return socket_->send(request);
  held_back_.push_back(request);
  return true;
}

void VettedConnection::received(Response response) {
  const auto alive = shared_from_this();
  if (response.has_failure() && (response.id() == 0 || response.id() == kGreeting)) {
    // The host is turning the whole connection away, and this is all that it will say.
    home_.turned_away(response.failure());
    hang_up(response.failure().message());
    return;
  }
  if (!admitted_) {
    received_unvetted(std::move(response));
    return;
  }
  // More may be known of the home by now than when the host was admitted.
  Home::Objection objection = home_.objection_to(*origin_);
  if (!objection && response.has_lease())
    objection = home_.objection_to(*origin_, response.lease());
  if (objection) {
    hang_up(*objection);
  } else {
    listener_->received(std::move(response));
  }
}

void VettedConnection::received_unvetted(Response response) {
  const auto answers = [&](const Request& unsent) { return unsent.id() == response.id(); };
  if (response.id() == kGreeting && !origin_) {
    greeted(response);
  } else if (std::any_of(held_back_.begin(), held_back_.end(), answers)) {
    hang_up("it answered a call that it was not sent");
  } else if (response.id() != 0) {
    listener_->received(std::move(response));
  }
}

void VettedConnection::close() {
  closed_ = true;
  socket_->close();
}

void VettedConnection::closed(const std::string& reason, bool reached) {
  if (closed_) return;
  const auto alive = shared_from_this();
  close();
  if (!origin_) home_.heard(address_, std::nullopt);
  listener_->closed(reason, reached && admitted_);
}

void VettedConnection::greeted(const Response& answer) {
  listener_->receiving();
  origin_ = ClusterId{answer.origin().group(), answer.origin().cluster()};
  home_.heard(address_, origin_);
  home_.when_known([weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->judge();
  });
}

void VettedConnection::judge() {
  if (closed_) return;
  if (const Home::Objection objection = home_.objection_to(*origin_)) {
    hang_up(*objection);
    return;
  }
  admitted_ = true;
  for (const Request& request : std::exchange(held_back_, {})) {
    if (!socket_->send(request)) {
      hang_up("too much waits to go to it");
      return;
    }
  }
}

}  // namespace tenure::core
