#include "core/call.h"

#include <algorithm>
#include <utility>

#include "core/failures.h"
#include "core/patch.h"
#include "core/saves.h"

namespace tenure::core {
namespace {

constexpr Duration kFirstBackoff = 20ms;
constexpr Duration kMaxBackoff = 500ms;
constexpr int kMaxRulesRepeats = 3;

}  // namespace

class Call::Attempt final : public Recipient {
 public:
  Attempt(std::shared_ptr<Call> call, const Link& link)
      : sent_at(call->context().now()),
        position(call->session().position()),
        primary(call->context().router.routed(call->name_)),
        call_(std::move(call)),
        link_(link),
        by_a_trusted_host_(&link != primary && !call_->context().router.is_relieved(link)) {}

  void answered(Response response) override {
    if (call_->concluded_) return;
    // One that went by another host on purpose says nothing of the routes.
    if (response.misrouted() && (primary == nullptr || primary == &link_))
      call_->context().router.refresh();
    if (response.has_failure()) {
      call_->attempt_failed(sent_at, link_.health().heard_at());
    } else {
      call_->vet(response);
    }
    if (response.has_failure()) {
      call_->refused(std::move(*response.mutable_failure()), *this);
    } else {
      call_->conclude(std::move(response));
    }
  }

  bool listening() const override { return !call_->concluded_; }

  void succeeded_late(Response&& response) override {
    call_->vet(response);
    if (!response.has_failure()) call_->conclude(std::move(response));
  }

  bool is_routed() const override { return true; }

  // So too for one that went by another host, which will have passed it to the old primary, or may
  // be silent itself.
  bool overtaken() const override {
    const Router& router = call_->context().router;
    const Link* now = router.routed(call_->name_);
    return (primary != nullptr && now != nullptr && now != primary && now != &link_) ||
           (by_a_trusted_host_ && router.is_relieved(link_));
  }

  const Time sent_at;
  const uint64_t position;
  const Link* const primary;

 private:
  const std::shared_ptr<Call> call_;
  const Link& link_;
  const bool by_a_trusted_host_;
};

Call::Call(std::shared_ptr<Session> session, ObjectName name)
    : session_(std::move(session)), name_(std::move(name)) {}

void Call::start() {
  context().budget.note_first_attempt();
  attempt();
}

void Call::start_again() {
  unsure_ = true;
  start();
}

void Call::abandon(std::string why) {
  last_ = failure(UNKNOWN, std::move(why));
  conclude(failed(last_));
}

Urgency Call::urgency() const {
  if (kind_ == Request::kActivate || kind_ == Request::kMint) return Urgency::kClaim;
  return is_save(kind_) && unsure_ ? Urgency::kUnsureWrite : Urgency::kOwner;
}

void Call::attempt() {
  Router& router = context().router;
  std::shared_ptr<Request> next = request();
  // A host could not tell whether a patch repeats what it has.
  const auto base = std::exchange(base_, nullptr);
  if (base && !unsure_ && session_->api_level() >= kLevelOf05) next = shrunk(next, *base);
  kind_ = next->call_case();
  next->set_unsure(urgency() == Urgency::kUnsureWrite);
  next->set_routes_position(router.position());
  if (urgency() == Urgency::kClaim) next->set_position(session_->position());
  if (lets_go(*next)) session_->name_successor(name_, *next);
  // Every third try goes round by another host, in case only the path to the primary is broken.
  Link& link = ++attempts_ % 3 == 0 ? router.another() : router.primary(name_);
  auto attempt = std::make_shared<Attempt>(shared_from_this(), link);
  if (session_->api_level() < kTransfersLevel && needs_transfers_level(kind_)) {
    // An older host would not know the call. A later lease may say that none is left.
    attempt->answered(failed(UNAVAILABLE,
                             "letters, posts, looks and atomic writes begin once every host of the "
                             "group runs release 0.4.0; `tenure status` shows which do not"));
    return;
  }
  if (session_->api_level() < kLevelOf05 && needs_level_of_05(*next)) {
    attempt->answered(failed(UNAVAILABLE,
                             "this call begins once every host of the group runs release 0.5.0; "
                             "`tenure status` shows which do not"));
    return;
  }
  const Duration timeout =
      std::min(link.health().attempt_timeout(attempt->sent_at), deadline() - attempt->sent_at);
  link.send({std::move(next), timeout, std::move(attempt)});
}

void Call::refused(Failure why, const Attempt& attempt) {
  last_ = as_meant(std::move(why));
  if (last_.code() == UNKNOWN && !only_reads(kind_)) unsure_ = true;
  if (last_.code() == SESSION_EXPIRED) session_->end();
  if (last_.position() > attempt.position) {
    session_->note_position(last_.position());
    context().ports.after(0s, [self = shared_from_this()] { self->repeat_with_new_position(); });
  } else if (primary_failed() && attempt.overtaken()) {
    context().ports.after(0s, [self = shared_from_this()] { self->repeat(true); });
  } else if (is_passing(last_) || rules_may_mend()) {
    back_off(attempt);
  } else {
    give_up();
  }
}

// A replica that stalls is soon back, but a full disk is better reported than waited for. Not so
// after an unknown attempt, which only a successful repeat can settle.
bool Call::rules_may_mend() {
  return is_mending(last_) && (unsure_ || ++rules_refusals_ <= kMaxRulesRepeats);
}

bool Call::worth_repeating(Duration delay) {
  // A write that has only been refused costs nothing if it stops. Sent to a busy host at the last
  // moment, it would end unknown.
  if (is_save(kind_) && !unsure_ && last_.code() == OVERLOADED) {
    delay += std::min(kAttemptTimeout, context().options.timeout / 3);
  }
  // An update that stopped with the session would stay unknown, though it needs none.
  return !concluded_ && context().now() + delay < deadline() && needed() &&
         (session_->valid() || kind_ == Request::kUpdate);
}

void Call::back_off(const Attempt& failed) {
  if (last_.code() != OVERLOADED) context().router.refresh();
  const Duration backoff = std::min(kFirstBackoff * (1 << std::min(attempts_ - 1, 8)), kMaxBackoff);
  const Duration delay = last_.retry_after_ms() * 1ms + context().ports.jitter(backoff);
  if (!worth_repeating(delay)) {
    give_up();
  } else if (primary_failed()) {
    context().router.await_move(name_, failed.primary, delay,
                                [self = shared_from_this()](bool moved) { self->repeat(moved); });
  } else {
    context().ports.after(delay, [self = shared_from_this()] { self->repeat(false); });
  }
}

void Call::repeat(bool at_new_primary) {
  // A new primary has refused nothing, so it is tried directly.
  if (at_new_primary) attempts_ = 0;
  // New work is shed first, so that owners can still save and release.
  const bool may_be_shed = !unsure_ && urgency() == Urgency::kClaim;
  const bool worth_it = worth_repeating(0s);
  if (worth_it && context().budget.try_spend(urgency())) {
    attempt();
  } else if (worth_it && !may_be_shed) {
    context().budget.enqueue(shared_from_this());
  } else {
    give_up();
  }
}

// The host has asked for this repeat, so it costs none of the budget.
void Call::repeat_with_new_position() {
  if (worth_repeating(0s)) {
    attempts_--;
    attempt();
  } else {
    give_up();
  }
}

void Call::give_up() {
  const bool settled = kind_ == Request::kUpdate && last_.code() == CONFLICT;
  if (unsure_ && !settled) {
    conclude(failed(after_unknown(last_)));
  } else if (last_.code() == UNKNOWN) {
    conclude(failed(UNAVAILABLE, last_.message()));
  } else {
    conclude(failed(last_));
  }
}

void Call::conclude(Response verdict) {
  if (std::exchange(concluded_, true)) return;
  const auto alive = shared_from_this();
  finish(std::move(verdict));
}

}  // namespace tenure::core
