#include "core/claimant.h"

#include <algorithm>
#include <utility>

#include "core/failures.h"
#include "core/slot.h"

namespace tenure::core {
namespace {

constexpr int kMaxRenumberings = 2;

// The object of a mint that was given up. It is deleted through any number of sessions and holds.
struct Orphan {
  Context& context;
  SessionKeeper& keeper;
  ObjectName name;
  // A later one shows that somebody has found the object and saved it.
  uint64_t minted_version;

  void claim() const {
    Claim wish;
    wish.class_name = name.class_name();
    wish.id = name.id();
    wish.if_owned = WAIT;
    const ClaimReply granted = [self = *this](const std::shared_ptr<Holding>& held,
                                              const Failure& why) {
      held ? self.erase(*held) : self.try_again(why);
    };
    std::make_shared<Claimant>(context, keeper, wish, context.saves.track(granted))->submit();
  }

  void erase(Holding& held) const {
    if (held.ownership().saved().version > minted_version) {
      held.release([](const Response&) {});
      return;
    }
    held.erase([self = *this](const Response& verdict) {
      if (verdict.has_failure()) self.try_again(verdict.failure());
    });
  }

  void try_again(const Failure& why) const {
    const ErrorCode code = why.code();
    if (is_passing(why) || code == RULES_UNMET || code == SESSION_EXPIRED || code == STALE_EPOCH) {
      const Task repeat = [self = *this] { self.claim(); };
      context.ports.after(std::chrono::seconds(1), context.saves.track(repeat));
    }
  }
};

}  // namespace

Claimant::Claimant(Context& context, SessionKeeper& keeper, Claim claim, ClaimReply reply)
    : context_(context),
      keeper_(keeper),
      claim_(std::move(claim)),
      reply_(std::move(reply)),
      began_(context.now()),
      timed_from_(began_),
      wait_end_(timed_from_ + (waits() ? claim_.patience : 0ns)) {}

uint32_t Claimant::wait_left_ms() const {
  if (!waits()) return 0;
  return static_cast<uint32_t>(std::max<int64_t>(1, (wait_end_ - context_.now()) / 1ms));
}

uint32_t Claimant::queued_ms() const {
  return queued_ && waits() ? static_cast<uint32_t>((context_.now() - began_) / 1ms) : 0;
}

void Claimant::waited_until(Time time) {
  timed_from_ = std::max(timed_from_, std::min(time, wait_end_));
}

void Claimant::submit() {
  if (context_.now() >= deadline()) {
    fail(failure(UNAVAILABLE, "the session ended, and there is no time left"));
    return;
  }
  const auto self = shared_from_this();
  keeper_.with_session({deadline(), [self](Session& session) { self->enter(session); },
                        [self](Failure why) { self->fail(std::move(why)); }});
}

void Claimant::enter(Session& session) {
  if (cancelled_) {
    fail(claim_cancelled());
  } else if (claim_.id) {
    // A withdrawal that an earlier session left unfinished may have missed a grant.
    withdrawn(false);
    const auto slot = session.slot(ObjectName(claim_.class_name, *claim_.id));
    slot_ = slot;
    slot->admit(shared_from_this());
  } else {
    const uint64_t request = session.next_request();
    session.slot(ObjectName(claim_.class_name, session.minted_id(request)))
        ->begin(shared_from_this(), request);
  }
}

void Claimant::cancel() {
  cancelled_ = true;
  if (const auto slot = slot_.lock()) slot->cancel(shared_from_this());
}

bool Claimant::renumber() { return renumberings_++ < kMaxRenumberings; }

void Claimant::fail_once_withdrawn(Failure refusal) {
  withdrawing_ = true;
  untold_refusal_ = std::move(refusal);
  context_.ports.after(deadline() - context_.now(), [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->withdrawn(false);
  });
}

void Claimant::withdrawn(bool never_granted) {
  if (std::exchange(withdrawing_, false) && !never_granted) note_possible_grant();
  if (auto refusal = std::exchange(untold_refusal_, std::nullopt)) fail(std::move(*refusal));
}

void Claimant::note_possible_grant() {
  unsure_ = true;
  if (claim_.create || claim_.accept_loss) may_have_created_ = true;
}

void Claimant::session_ended(const ObjectName& name, bool unknown) {
  if (unknown && mints()) {
    // Another try would have another id, and so make a second object.
    delete_orphan(name);
    fail(failure(UNKNOWN, "the session ended while the object was being minted"));
    return;
  }
  if (unknown) note_possible_grant();
  submit();
}

void Claimant::delete_orphan(const ObjectName& name) {
  Orphan{context_, keeper_, name, claim_.first_state ? 1U : 0U}.claim();
}

void Claimant::delete_orphan(Context& context, SessionKeeper& keeper, Holding& orphan) {
  Orphan{context, keeper, orphan.name(), orphan.ownership().saved().version}.erase(orphan);
}

void Claimant::grant(const std::shared_ptr<Holding>& holding) {
  const Ownership& granted = holding->ownership();
  if (may_have_created_ && !granted.created && granted.saved().version == 0) {
    holding->release([](const Response&) {});
    fail(failure(
        UNKNOWN,
        "the session ended during the call, which may have created the object; it is still empty"));
  } else {
    reply_(holding, {});
  }
}

void Claimant::fail(Failure why) {
  // Earlier activations have ended, and nothing that they did outlasts the object.
  const bool settled = !(unsure_ || withdrawing_) || is_gone(why);
  reply_(nullptr, settled ? std::move(why) : after_unknown(std::move(why)));
}

}  // namespace tenure::core
