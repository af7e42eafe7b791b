#include "core/slot.h"

#include <utility>

#include "core/failures.h"

namespace tenure::core {
namespace {

/// How long a call that nobody waits for is repeated. After that, the next notice starts another.
constexpr Duration kTidyingEffort = 120s;

/// Whether a call failed, and a later try may not.
bool is_unfinished(const Response& verdict, const Failure& last) {
  return verdict.has_failure() && (is_passing(last) || last.code() == RULES_UNMET);
}

}  // namespace

void Slot::prove(uint64_t epoch, Hold& proof) const {
  proof.set_class_name(name_.class_name());
  proof.set_id(name_.id());
  proof.set_session(session_->id());
  proof.set_epoch(epoch);
}

std::shared_ptr<Call> Slot::call(std::shared_ptr<Request> request, Time deadline,
                                 FixedCall::Finish finish, std::function<bool()> needed) const {
  return std::make_shared<FixedCall>(session_, name_, std::move(request), deadline,
                                     std::move(finish), std::move(needed));
}

void Slot::begin(const ClaimantPtr& claimant, uint64_t request) {
  const auto activation = std::make_shared<Activation>(shared_from_this(), claimant, request);
  activation_ = activation;
  activation->start();
  watch_expiries();
}

std::shared_ptr<Holding> Slot::hold(Grant grant, Demand demand) {
  // The very next owner is the first that the game has, so it is the one to be told.
  const auto creation = std::exchange(untold_, std::nullopt);
  if (creation && grant.epoch() == creation->epoch + 1) {
    creation->by->creation_was_told();
    grant.set_created(true);
  }
  auto holding = std::make_shared<Holding>(shared_from_this(), std::move(grant));
  activation_.reset();
  holding_ = holding;
  holding->wanted(demand);
  if (mail_came_) mail();
  for (const ClaimantPtr& claimant : queued()) {
    if (claimant->out_of_patience()) {
      turn_away(claimant, owned_here());
    } else {
      press(claimant);
    }
  }
  return holding;
}

void Slot::let_go(uint64_t epoch, const ClaimantPtr& mint) {
  auto request = std::make_shared<Request>();
  prove(epoch, mint ? *request->mutable_delete_() : *request->mutable_release());
  tidy(request, mint,
       [self = shared_from_this(), mint](const Response& verdict, const Failure& last) {
         self->tidied(mint, is_unfinished(verdict, last));
       });
}

void Slot::withdraw(std::shared_ptr<Request> withdrawal, const ClaimantPtr& claimant) {
  withdrawer_ = claimant;
  const ClaimantPtr mint = claimant->mints() ? claimant : nullptr;
  tidy(std::move(withdrawal), mint,
       [self = shared_from_this(), claimant, mint](const Response& verdict, const Failure& last) {
         self->withdrawer_.reset();
         // A session that has lapsed may have missed a revocation.
         claimant->withdrawn(last.code() == STALE_EPOCH && self->session_->valid());
         if (!verdict.has_grant()) {
           self->tidied(mint, is_unfinished(verdict, last));
           return;
         }
         if (verdict.grant().created()) self->untold_ = Creation{verdict.grant().epoch(), claimant};
         // Nobody learned a minted id, so nobody else could ever delete its object.
         self->let_go(verdict.grant().epoch(), mint);
       });
}

// Makes a call that nobody waits for, to free an object that the session may own by accident.
void Slot::tidy(std::shared_ptr<Request> request, const ClaimantPtr& mint,
                FixedCall::Finish finish) {
  clear();
  leaving_ = true;
  watch_expiries();
  if (!session_->valid()) {
    if (mint) tidied(mint, true);
    return;
  }
  if (mint) finish = context().saves.track(std::move(finish));
  call(std::move(request), context().now() + kTidyingEffort, std::move(finish))->start();
}

void Slot::tidied(const ClaimantPtr& mint, bool unfinished) {
  const auto self = shared_from_this();
  vacate();
  if (mint && (unfinished || !session_->valid())) mint->delete_orphan(name_);
}

void Slot::vacate() {
  clear();
  leaving_ = false;
  serve_next();
}

void Slot::clear() {
  if (holding_) waited_until(context().now());
  activation_.reset();
  holding_.reset();
}

void Slot::wanted(uint64_t epoch, Demand demand) {
  if (activation_) {
    activation_->note_wanted(epoch, demand);
  } else if (holds(epoch)) {
    holding_->wanted(demand);
  } else {
    release_if_stray(epoch);
  }
}

void Slot::mail() {
  mail_came_ = !holding_;
  if (holding_) holding_->mail();
}

void Slot::revoked(uint64_t epoch) {
  if (activation_) {
    activation_->note_revoked(epoch);
  } else if (holding_ && holding_->ownership().epoch <= epoch) {
    holding_->lose(Loss::kTaken);
  } else if (const ClaimantPtr claimant = withdrawer_.lock()) {
    // The host will find no grant, though there was one.
    claimant->withdrawn(false);
  } else {
    release_if_stray(epoch);
  }
}

void Slot::release_if_stray(uint64_t epoch) {
  if (vacant()) {
    release(epoch);
  } else if (holds(epoch)) {
    holding_->give_way_if_unattended();
  }
}

void Slot::check_cover() {
  if (holding_) holding_->check_cover();
}

void Slot::session_ended(Loss why) {
  if (holding_) holding_->lose(why);
  clear();
  resubmit_queue();
}

}  // namespace tenure::core
