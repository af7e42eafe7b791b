#include "core/link.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "core/failures.h"

namespace tenure::core {
namespace {

constexpr Duration kPingTimeout = 30s;
/// For how long a second connection is kept after its last use.
constexpr Duration kBypassKept = 30s;

bool has_small_answer(const Request& request) {
  switch (request.call_case()) {
    case Request::CALL_NOT_SET:
    case Request::kOpenSession:
    case Request::kRenew:
    case Request::kCloseSession:
    case Request::kRoutes:
    case Request::kMint:
    case Request::kReserve:
    case Request::kDue:
    case Request::kPrefetch:
    case Request::kWrite:
    case Request::kRelease:
    case Request::kDelete:
      return true;
    default:
      return false;
  }
}

}  // namespace

Link::Link(Ports& ports, Home& home, Probes& probes, std::string address, Reply on_notice,
           Task on_quiet)
    : ports_(ports),
      home_(home),
      probes_(probes),
      address_(std::move(address)),
      on_notice_(std::move(on_notice)),
      on_quiet_(std::move(on_quiet)),
      uploads_(ports, *this),
      redial_(
          ports, home, probes, address_, [this](auto fresh) { take_over(std::move(fresh)); },
          [this](Response late) {
            if (attempts_.count(late.id()) != 0) received(std::move(late));
          }) {}

bool Link::healthy() {
  if (health_.is_good()) return true;
  if (attempts_.empty() && health_.is_due_a_probe(ports_.now())) ping();
  return false;
}

bool Link::idle() const {
  return attempts_.empty() && uploads_.none_waits() && (!bypass_ || bypass_->idle());
}

void Link::send(Outgoing call) {
  if (call.state_bytes() == 0) {
    transmit(std::move(call));
  } else {
    uploads_.add(std::move(call));
  }
}

void Link::send_ahead(Outgoing call) {
  if (bulky_unanswered_ == 0) {
    send(std::move(call));
    return;
  }
  if (!bypass_) {
    bypass_ = std::make_shared<Link>(ports_, home_, probes_, address_, on_notice_, on_quiet_);
    drop_bypass_when_unused();
  }
  if (bypass_->connection_ && bypass_->connection_->is_admitted()) {
    bypass_->send(std::move(call));
    return;
  }
  // Many faults stop new connections and spare old ones, so it waits only briefly for this one.
  const auto send_once =
      [unsent = std::make_shared<std::optional<Outgoing>>(std::move(call))](Link& way) {
        if (*unsent) way.send(*std::exchange(*unsent, std::nullopt));
      };
  after(HostHealth::kTick, [this, send_once] { send_once(*this); });
  bypass_->ping([this, send_once](const Response& pong) {
    send_once(pong.has_failure() ? *this : *bypass_);
  });
}

void Link::drop_bypass_when_unused() {
  after(kBypassKept, [this] {
    if (bypass_->idle() && bypass_->health_.heard_at() < ports_.now() - kBypassKept) {
      bypass_.reset();
    } else {
      drop_bypass_when_unused();
    }
  });
}

void Link::ping(Reply reply) {
  auto request = std::make_shared<Request>(health_.is_good() ? Request() : probes_.ping());
  send({request, kPingTimeout, recipient_of(std::move(reply))});
}

void Link::watch_routes() {
  watching_ = true;
  auto request = std::make_shared<Request>();
  request->mutable_routes();
  request->set_watch_routes(true);
  send({request, kPingTimeout, recipient_of(on_notice_)});
}

void Link::transmit(Outgoing call) {
  if (!connection_)
    connection_ = std::make_shared<VettedConnection>(ports_, home_, address_, *this);
  Request& request = *call.request;
  request.set_id(++last_id_);
  request.set_timeout_ms(static_cast<uint32_t>(std::max<int64_t>(1, call.timeout / 1ms)));
  if (!connection_->send(request)) {
    call.recipient->answered(too_much_waits());
    return;
  }
  const Time now = ports_.now();
  const size_t bytes = call.state_bytes();
  probes_.sent(bytes);
  const bool bulky = bytes > 0 || !has_small_answer(request);
  attempts_.emplace_hint(attempts_.end(), last_id_,
                         Attempt{Expectation(request), now, now + call.timeout,
                                 (request.activate().wait_ms() + request.due().wait_ms()) * 1ms,
                                 bytes, bulky, request.call_case() == Request::CALL_NOT_SET,
                                 request.has_renew() ? std::make_shared<Request>(request) : nullptr,
                                 std::move(call.recipient)});
  if (bulky) bulky_unanswered_++;

  keep_ticking();
}

Response Link::too_much_waits() const {
  return failed(OVERLOADED, "too much waits to go to " + address_);
}

void Link::received(Response response) {
  const bool late = overdue_.count(response.id()) != 0;
  auto& open = late ? overdue_ : attempts_;
  const auto found = open.find(response.id());
  if (found != open.end() && !found->second.expectation.is_met_by(response)) {
    close("its answer does not fit the request");
    return;
  }
  redial_.heard();
  health_.answered(ports_.now());
  probes_.received(response);
  if (response.id() == 0) {
    on_notice_(std::move(response));
    return;
  }
  if (bulky_unanswered_ > 0 && (found == open.end() || found->second.bulky)) bulky_unanswered_--;
  if (found == open.end()) return;
  if (!found->second.is_ping) redial_.served();

  const Attempt attempt = std::move(found->second);
  open.erase(found);
  if (attempt.recipient->is_routed() && attempt.wait == 0s && !failed_in_passing(response)) {
    health_.served_call_in(health_.heard_at() - attempt.sent_at);
  }
  if (!late) {
    attempt.recipient->answered(std::move(response));
  } else if (!response.has_failure() && attempt.recipient->listening()) {
    attempt.recipient->succeeded_late(std::move(response));
  }
}

void Link::receiving() {
  redial_.heard();
  health_.silence_ended(ports_.now());
}

void Link::try_next_address() {
  if (connection_ && connection_->is_one_of_several() && idle())
    close("its name has other addresses");
}

void Link::close(const std::string& reason) {
  redial_.cancel();
  redial_.stop_listening();
  hang_up(reason);
}

void Link::hang_up(const std::string& reason) {
  if (connection_) connection_->hang_up(reason);
  if (bypass_) bypass_->close(reason);
}

void Link::rest() {
  const HostHealth before = health_;
  close("it is not needed");
  health_ = before;
}

void Link::closed(const std::string& reason, bool reached) {
  health_.disconnected(ports_.now());
  go_on_with(nullptr, reason, reached);
}

// A renewal has no time to lose, so it is sent on the new connection too, and either answer counts.
void Link::take_over(std::shared_ptr<VettedConnection> fresh) {
  const auto alive = shared_from_this();
  const bool reached = connection_ && connection_->is_admitted();
  if (reached) {
    const auto is_call = [](const auto& each) { return !each.second.is_ping; };
    redial_.listen_to(connection_, std::any_of(attempts_.begin(), attempts_.end(), is_call));
  } else if (connection_) {
    connection_->close();
  }
  redial_.cancel();
  fresh->hand_to(*this);
  health_.redialled(ports_.now());
  std::map<uint64_t, Attempt> renewals;
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto each = next++;
    if (each->second.renewal && fresh->send(*each->second.renewal))
      renewals.insert(attempts_.extract(each));
  }
  go_on_with(std::move(fresh), "its connection fell silent", reached);
  attempts_.merge(renewals);
  keep_ticking();
}

void Link::go_on_with(std::shared_ptr<VettedConnection> next, const std::string& reason,
                      bool reached) {
  connection_ = std::move(next);
  watching_ = false;
  bulky_unanswered_ = 0;

  overdue_.clear();
  Recipients sent;
  for (const auto& [id, attempt] : std::exchange(attempts_, {})) sent.push_back(attempt.recipient);
  fail(uploads_.remove([](const Recipient&) { return true; }), UNAVAILABLE, reason);
  fail(sent, reached ? UNKNOWN : UNAVAILABLE, reason);
}

void Link::drop_overtaken() {
  if (!idle()) drop(&Recipient::overtaken, "the shard has a new primary");
}

void Link::drop(const std::function<bool(const Recipient&)>& which, const std::string& reason) {
  Recipients sent;
  for (auto each = attempts_.begin(); each != attempts_.end();) {
    if (which(*each->second.recipient)) {
      sent.push_back(each->second.recipient);
      each = attempts_.erase(each);
    } else {
      ++each;
    }
  }
  fail(uploads_.remove(which), UNAVAILABLE, reason);
  fail(sent, UNKNOWN, reason);
}

void Link::after(Duration delay, Task task) {
  ports_.after(delay, [weak = weak_from_this(), task = std::move(task)] {
    if (const auto alive = weak.lock()) task();
  });
}

void Link::keep_ticking() {
  if (ticking_ || attempts_.empty()) return;
  ticking_ = true;
  after(HostHealth::kTick, [this] { tick(); });
}

void Link::tick() {
  ticking_ = false;
  for (auto each = overdue_.begin(); each != overdue_.end();) {
    each = each->second.recipient->listening() ? std::next(each) : overdue_.erase(each);
  }
  if (attempts_.empty()) return;

  const Time now = ports_.now();
  Recipients expired;
  size_t largest_upload = 0;
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto each = next++;
    const Attempt& attempt = each->second;
    largest_upload = std::max(largest_upload, attempt.state_bytes);
    const bool may_be_waiting = !health_.is_suspect() || health_.heard_at() >= attempt.sent_at;
    if (now >= attempt.expiry + (may_be_waiting ? attempt.wait : 0ns)) {
      expired.push_back(attempt.recipient);
      overdue_.insert(attempts_.extract(each));
    }
  }
  const HostHealth::Step step = health_.tick(now, largest_upload);
  if (connection_ && connection_->is_connected()
          ? connection_->is_admitted() && health_.is_due_a_redial(largest_upload)
          : health_.is_due_another_dial()) {
    redial_.dial(connection_ && connection_->is_admitted());
  }
  switch (step) {
    case HostHealth::Step::kWait:
      break;
    case HostHealth::Step::kPing:
      ping();
      break;
    case HostHealth::Step::kScout:
      on_quiet_();
      break;
    case HostHealth::Step::kGiveUp:
      give_up();
      break;
  }
  keep_ticking();
  fail(expired, UNKNOWN, "no answer in time");
}

// The host may only have stalled, and all others too. Hanging up on each in turn would let no
// renewal through, so the connection is kept for one while the calls on objects move on.
void Link::give_up() {
  const bool renewing = std::any_of(attempts_.begin(), attempts_.end(), [](const auto& each) {
    return each.second.expectation.is_renewal();
  });
  if (renewing && health_.reprieve()) {
    drop(&Recipient::is_routed, "it fell silent");
  } else {
    health_.given_up(ports_.now());
    hang_up("it fell silent");
  }
}

void Link::fail(const Recipients& recipients, ErrorCode code, const std::string& reason) const {
  for (const auto& each : recipients) each->answered(failed(code, address_ + ": " + reason));
}

}  // namespace tenure::core
