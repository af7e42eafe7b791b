#include "core/redial.h"

#include <algorithm>
#include <utility>

namespace tenure::core {
namespace {

/// Below that of the greeting, and above that of any call.
constexpr uint64_t kPing = INT64_MAX - 1;
/// A host hangs up on a handshake by then.
constexpr Duration kGiveUp = 10s;

}  // namespace

struct Redial::Dial final : Connection::Listener, std::enable_shared_from_this<Dial> {
  explicit Dial(Redial& owner)
      : redial(owner),
        connection(
            std::make_shared<VettedConnection>(owner.ports_, owner.home_, owner.address_, *this)) {}

  void received(Response response) override {
    const auto alive = shared_from_this();
    if (response.id() == kPing && response.has_done() && connection->is_admitted()) {
      redial.cancel();
      redial.take_over_(connection);
    } else {
      redial.drop(this);
    }
  }
  void receiving() override {}
  void closed(const std::string& /*reason*/, bool /*reached*/) override { redial.drop(this); }

  Redial& redial;
  const std::shared_ptr<VettedConnection> connection;
};

Redial::Redial(Ports& ports, Home& home, std::string address, TakeOver take_over)
    : ports_(ports), home_(home), address_(std::move(address)), take_over_(std::move(take_over)) {}

void Redial::dial() {
  const auto accepted = [](const auto& dial) { return dial->connection->is_connected(); };
  if (std::any_of(dials_.begin(), dials_.end(), accepted)) return;
  const auto& dial = dials_.emplace_back(std::make_shared<Dial>(*this));
  Request ping;
  ping.set_id(kPing);
  dial->connection->send(ping);
  ports_.after(kGiveUp, [weak = dial->weak_from_this()] {
    if (const auto late = weak.lock()) late->redial.drop(late.get());
  });
}

void Redial::drop(const Dial* dial) {
  const auto is_it = [dial](const auto& each) { return each.get() == dial; };
  dials_.erase(std::remove_if(dials_.begin(), dials_.end(), is_it), dials_.end());
}

}  // namespace tenure::core
