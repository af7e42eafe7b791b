#include "core/uploads.h"

#include <utility>

#include "core/link.h"

namespace tenure::core {
namespace {

constexpr size_t kWindowBytes = size_t{4} << 20;
/// Smaller states go ahead of one this large, until as many bytes have as it has.
constexpr size_t kLargeBytes = size_t{64} << 10;
/// A save that takes longer than this is waiting for something other than the host's disk.
constexpr Duration kStalled = 250ms;

}  // namespace

/// Stands before the recipient of a state that was sent, to learn when its place is free.
class Uploads::Sent final : public Recipient {
 public:
  Sent(Uploads& uploads, uint64_t number, std::shared_ptr<Recipient> inner)
      : uploads_(uploads), number_(number), inner_(std::move(inner)) {}

  void answered(Response response) override {
    uploads_.leave_window(number_);
    inner_->answered(std::move(response));
  }
  bool listening() const override { return inner_->listening(); }
  void succeeded_late(Response&& response) override { inner_->succeeded_late(std::move(response)); }
  bool is_routed() const override { return inner_->is_routed(); }
  bool overtaken() const override { return inner_->overtaken(); }

 private:
  Uploads& uploads_;
  const uint64_t number_;
  const std::shared_ptr<Recipient> inner_;
};

void Uploads::add(Outgoing call) {
  if (none_waits() && window_bytes_ < kWindowBytes) {
    send(std::move(call));
    return;
  }
  auto& queue = call.state_bytes() < kLargeBytes ? small_ : large_;
  const Time expiry = ports_.now() + call.timeout;
  queue.push_back({std::move(call), expiry});
  probe_soon();
}

std::vector<std::shared_ptr<Recipient>> Uploads::remove(
    const std::function<bool(const Recipient&)>& which) {
  std::vector<std::shared_ptr<Recipient>> removed;
  for (auto* queue : {&small_, &large_}) {
    for (Waiting& each : std::exchange(*queue, {})) {
      if (which(*each.call.recipient)) {
        removed.push_back(each.call.recipient);
      } else {
        queue->push_back(std::move(each));
      }
    }
  }
  return removed;
}

// Its time starts afresh, so that waiting here does not turn into an unknown outcome.
void Uploads::send(Outgoing call) {
  window_[++last_number_] = call.state_bytes();
  window_bytes_ += call.state_bytes();
  call.recipient = std::make_shared<Sent>(*this, last_number_, std::move(call.recipient));
  link_.transmit(std::move(call));
}

void Uploads::send_more() {
  while (!none_waits() && window_bytes_ < kWindowBytes) {
    Waiting next = take_next();
    if (ports_.now() >= next.expiry) {
      next.call.recipient->answered(link_.too_much_waits());
    } else {
      send(std::move(next.call));
    }
  }
}

// While both kinds wait each gets half of the link, so that neither can starve the other.
Uploads::Waiting Uploads::take_next() {
  const bool contest = !small_.empty() && !large_.empty();
  const bool large =
      contest ? bytes_let_ahead_ >= large_.front().call.state_bytes() : small_.empty();
  auto& queue = large ? large_ : small_;
  Waiting next = std::move(queue.front());
  queue.pop_front();
  bytes_let_ahead_ = contest && !large ? bytes_let_ahead_ + next.call.state_bytes() : 0;
  return next;
}

void Uploads::leave_window(uint64_t number) {
  const auto place = window_.extract(number);
  if (!place) return;
  window_bytes_ -= place.mapped();
  if (!none_waits()) link_.after(0s, [this] { send_more(); });
}

void Uploads::probe_soon() {
  if (probing_ || none_waits()) return;
  probing_ = true;
  link_.after(kStalled, [this] { probe(); });
}

// A host that answers a ping has read all that was sent before it.
void Uploads::probe() {
  if (none_waits()) {
    probing_ = false;
    return;
  }
  link_.ping([this, ahead = last_number_](const Response& pong) {
    probing_ = false;
    while (!pong.has_failure() && !window_.empty() && window_.begin()->first <= ahead) {
      leave_window(window_.begin()->first);
    }
    probe_soon();
  });
}

}  // namespace tenure::core
