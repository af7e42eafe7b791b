#include "core/claimant.h"

#include <algorithm>
#include <utility>

#include "core/failures.h"
#include "core/slot.h"

namespace tenure::core {
namespace {

constexpr int kMaxRenumberings = 2;

void claim_orphan(Context& context, SessionKeeper& keeper, const ObjectName& name);

void try_orphan_again(Context& context, SessionKeeper& keeper, const ObjectName& name,
                      const Failure& why) {
  if (!is_passing(why) && why.code() != RULES_UNMET && why.code() != SESSION_EXPIRED) return;
  const Task repeat = [&context, &keeper, name] { claim_orphan(context, keeper, name); };
  context.ports.after(std::chrono::seconds(1), context.saves.track(repeat));
}

void claim_orphan(Context& context, SessionKeeper& keeper, const ObjectName& name) {
  Claim claim;
  claim.class_name = name.class_name();
  claim.id = name.id();
  claim.if_owned = WAIT;
  const ClaimReply erase = [&context, &keeper, name](const std::shared_ptr<Holding>& orphan,
                                                     const Failure& why) {
    orphan ? Claimant::delete_orphan(context, keeper, *orphan)
           : try_orphan_again(context, keeper, name, why);
  };
  std::make_shared<Claimant>(context, keeper, claim, context.saves.track(erase))->submit();
}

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

void Claimant::delete_orphan(const ObjectName& name) { claim_orphan(context_, keeper_, name); }

void Claimant::delete_orphan(Context& context, SessionKeeper& keeper, Holding& orphan) {
  orphan.erase([&context, &keeper, name = orphan.name()](const Response& verdict) {
    if (verdict.has_failure()) try_orphan_again(context, keeper, name, verdict.failure());
  });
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
