#include "core/activation.h"

#include <algorithm>
#include <utility>

#include "core/failures.h"
#include "core/slot.h"

namespace tenure::core {
namespace {

bool would_get(const Claimant& other, const Failure& refusal) {
  switch (refusal.code()) {
    case OWNED:
      return other.out_of_patience();
    case NOT_FOUND:
      return !other.claim().create;
    case LOST:
      return !other.claim().accept_loss;
    default:
      return refusal.code() == STRANDED;
  }
}

// The caller acts on these: it goes to another cluster, waits, or passes the object over.
bool withdrawal_settles(const Failure& refusal) {
  return refusal.code() == NOT_JOINED || refusal.code() == OWNED || refusal.code() == STRANDED;
}

}  // namespace

Activation::Activation(std::shared_ptr<Slot> slot, std::shared_ptr<Claimant> claimant,
                       uint64_t number)
    : Call(slot->session(), slot->name()),
      slot_(std::move(slot)),
      claimant_(std::move(claimant)),
      number_(number),
      queued_ms_(claimant_->queued_ms()),
      behind_(slot_->queued()) {
  if (claimant_->mints()) context().saves.begin();
}

void Activation::yield_to_taker() {
  yielding_ = true;
  abandon("the claim made way for a take");
}

// The inquiry is a copy of this activation that does not wait, so any grant is this one's own.
void Activation::inquire_for(const std::shared_ptr<Claimant>& asker) {
  if (!claimant_->waits() || std::count(askers_.begin(), askers_.end(), asker) != 0) return;
  const auto has_left = [this](const auto& each) { return !slot_->is_behind(each, *this); };
  askers_.erase(std::remove_if(askers_.begin(), askers_.end(), has_left), askers_.end());
  askers_.push_back(asker);
  // Its timeout may have gone by in the queue. It is left the time for one attempt.
  asker->waited_until(context().now() - std::max(0ns, context().options.timeout - kAttemptTimeout));

  unsettled_inquiries_++;
  const auto inquiry = plain();
  inquiry->mutable_activate()->set_replace_own(true);
  const auto finish = [this, alive = shared_from_this(), asker](const Response& verdict,
                                                                const Failure& last) {
    if (verdict.has_failure() && !failed_with(verdict, UNKNOWN)) unsettled_inquiries_--;
    // With no owner the wait ends too, and the asker has its turn.
    if (last.code() == OWNED) slot_->turn_away(asker, last);
  };
  slot_->call(inquiry, asker->deadline(), finish, [has_left, asker] { return !has_left(asker); })
      ->start();
}

std::shared_ptr<Request> Activation::plain() const {
  auto request = std::make_shared<Request>();
  Activate& activate = *request->mutable_activate();
  activate.set_class_name(slot_->name().class_name());
  activate.set_id(slot_->name().id());
  activate.set_session(session().id());
  activate.set_request(number_);
  return request;
}

std::shared_ptr<Request> Activation::request() {
  const Claim& claim = claimant_->claim();
  if (claimant_->mints()) {
    auto request = std::make_shared<Request>();
    Mint& mint = *request->mutable_mint();
    mint.set_class_name(claim.class_name);
    mint.set_session(session().id());
    mint.set_request(number_);
    if (claim.first_state) mint.set_state(*claim.first_state);
    mint.set_due_at_ms(claim.due_at_ms);
    return request;
  }
  auto request = plain();
  Activate& activate = *request->mutable_activate();
  // The slot lets one claimant at a time get this far.
  activate.set_replace_own(true);
  activate.set_create(claim.create);
  activate.set_if_owned(claim.if_owned);
  activate.set_wait_ms(claimant_->wait_left_ms());
  activate.set_queued_ms(queued_ms_);
  activate.set_accept_loss(claim.accept_loss);
  return request;
}

// Only a wait for an owner keeps a live host from answering for so long.
void Activation::attempt_failed(Time sent_at, Time heard_at) {
  if (heard_at >= sent_at + std::min(kAttemptTimeout, context().options.timeout)) {
    claimant_->waited_until(heard_at);
  }
}

void Activation::vet(Response& answer) {
  if (answer.grant().epoch() <= revoked_epoch_) {
    revoked_ = true;
    answer = failed(UNKNOWN, "the grant was revoked before it arrived");
  } else if (!session().terms().covers(slot_->name().class_name(),
                                       answer.grant().needs_standing())) {
    claimant_->keeper().renew_now();
    answer = failed(UNKNOWN, "the grant arrived with no lease to cover it");
  }
}

void Activation::finish(Response verdict) {
  const bool met_owner = verdict.has_grant() || failed_with(verdict, OWNED);
  slot_->waited_until(met_owner ? context().now() : claimant_->timed_from());
  if (yielding_) {
    claimant_->note_withdrawing();
    withdraw();
  } else if (verdict.has_grant()) {
    const Demand demand = wanted_epoch_ == verdict.grant().epoch() ? demand_ : Demand::kNone;
    claimant_->grant(slot_->hold(std::move(*verdict.mutable_grant()), demand));
  } else {
    finish_without_grant(verdict.failure());
  }
  if (claimant_->mints()) context().saves.end();
}

void Activation::finish_without_grant(const Failure& why) {
  const bool unknown = why.code() == UNKNOWN;
  const bool superseded = last_failure().needs_new_session();
  if (superseded) claimant_->keeper().supersede(session());
  if (unknown && withdrawal_settles(last_failure()) && revoked_epoch_ == 0 && session().valid()) {
    claimant_->fail_once_withdrawn(last_failure());
    withdraw();
    return;
  }
  if (unknown) claimant_->note_unknown();
  if (!session().valid()) {
    // Now, so that the slot cannot go on taking this call for one that is under way.
    session().end();
    claimant_->session_ended(slot_->name(), unknown);
    return;
  }
  share(why);
  if (unknown || unsettled_inquiries_ > 0) {
    withdraw();
  } else if (wanted_epoch_ != 0) {
    slot_->release(wanted_epoch_);
  } else {
    slot_->vacate();
  }
  // A mint is refused if later ones overtook it and are already deleted. And no repeat can succeed,
  // to settle an unknown attempt, if the object is gone: the claim waits for the withdrawal and
  // asks afresh.
  const bool needs_new_number =
      claimant_->mints() ? last_failure().code() == INVALID : unknown && is_gone(last_failure());
  if ((needs_new_number || (superseded && !unknown)) && claimant_->renumber()) {
    claimant_->submit();
  } else {
    claimant_->fail(why);
  }
}

// One round trip each would take most of a long queue past its time.
void Activation::share(const Failure& refusal) {
  for (const auto& other : behind_) {
    if (would_get(*other, refusal)) slot_->turn_away(other, refusal);
  }
}

void Activation::withdraw() {
  const auto withdrawal = plain();
  withdrawal->mutable_activate()->set_withdraw(true);
  slot_->withdraw(withdrawal, claimant_);
}

}  // namespace tenure::core
