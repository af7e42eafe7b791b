#include "core/redial.h"

#include <algorithm>
#include <utility>

namespace tenure::core {
namespace {

/// Below that of the greeting, and above that of any call.
constexpr uint64_t kPing = INT64_MAX - 1;
/// A host hangs up on a handshake by then.
constexpr Duration kGiveUp = 10s;
constexpr Duration kSlowMemory = 15s;

}  // namespace

struct Redial::Dial final : Connection::Listener, std::enable_shared_from_this<Dial> {
  Dial(Redial& owner, bool beside)
      : redial(owner),
        beside_another(beside),
        connection(
            std::make_shared<VettedConnection>(owner.ports_, owner.home_, owner.address_, *this)) {}

  void received(Response response) override {
    const auto alive = shared_from_this();
    // A host that knows no padding has at least received it.
    const bool carried = response.has_done() || response.failure().code() == INVALID;
    if (response.id() != kPing || !carried || !connection->is_admitted()) {
      redial.drop(this);
    } else if (beside_another && !redial.may_overtake()) {
      redial.sounded_ = true;
      redial.drop(this);
    } else {
      redial.dials_.clear();
      redial.take_over_(connection);
    }
  }
  void receiving() override {}
  void closed(const std::string& /*reason*/, bool /*reached*/) override { redial.drop(this); }

  Redial& redial;
  const bool beside_another;
  const std::shared_ptr<VettedConnection> connection;
};

struct Redial::Overtaken final : Connection::Listener, std::enable_shared_from_this<Overtaken> {
  Overtaken(Redial& owner, std::shared_ptr<VettedConnection> silent)
      : redial(owner), connection(std::move(silent)), may_be_slow(!owner.saw_outage_) {
    connection->hand_to(*this);
  }

  void received(Response response) override {
    const auto alive = shared_from_this();
    if (may_be_slow) redial.slow_until_ = redial.ports_.now() + kSlowMemory;
    redial.late_(std::move(response));
  }
  void receiving() override {}
  void closed(const std::string& /*reason*/, bool /*reached*/) override { redial.stop_listening(); }

  Redial& redial;
  const std::shared_ptr<VettedConnection> connection;
  const bool may_be_slow;
};

Redial::Redial(Ports& ports, Home& home, const Probes& probes, std::string address,
               TakeOver take_over, Reply late)
    : ports_(ports),
      home_(home),
      probes_(probes),
      address_(std::move(address)),
      take_over_(std::move(take_over)),
      late_(std::move(late)) {}

void Redial::heard() {
  if (!replacement_.expired()) return;
  const auto beside = [](const auto& dial) { return dial->beside_another; };
  const bool outlived = saw_outage_ && std::any_of(dials_.begin(), dials_.end(), beside);
  cancel();
  if (outlived) {
    open(true);
    replacement_ = dials_.back();
  }
}

void Redial::cancel() {
  dials_.clear();
  sounded_ = false;
}

bool Redial::may_overtake() const {
  return saw_outage_ || (!(overtaken_ && in_doubt_) && ports_.now() >= slow_until_);
}

void Redial::listen_to(std::shared_ptr<VettedConnection> silent, bool had_calls) {
  overtaken_ = std::make_shared<Overtaken>(*this, std::move(silent));
  in_doubt_ = had_calls && overtaken_->may_be_slow;
  saw_outage_ = false;
  ports_.after(kGiveUp, [weak = overtaken_->weak_from_this()] {
    if (const auto still = weak.lock()) still->redial.stop_listening();
  });
}

void Redial::dial(bool beside_another) {
  if (beside_another && sounded_ && !may_overtake()) return;
  const auto accepted = [](const auto& dial) { return dial->connection->is_connected(); };
  if (std::any_of(dials_.begin(), dials_.end(), accepted)) return;
  saw_outage_ = saw_outage_ || !dials_.empty();
  open(beside_another);
}

void Redial::open(bool beside_another) {
  const auto& dial = dials_.emplace_back(std::make_shared<Dial>(*this, beside_another));
  Request ping = probes_.ping();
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
