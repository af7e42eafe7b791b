// The claimants that wait for their turn at a slot: their order, and when each gives up.
#include <algorithm>
#include <utility>

#include "core/failures.h"
#include "core/slot.h"

namespace tenure::core {

void Slot::admit(const ClaimantPtr& claimant) {
  if (holding_ && !claimant->waits()) holding_->give_way_if_unattended();
  if (vacant()) {
    begin(claimant, session_->next_request());
  } else if (!claimant->waits() && held()) {
    claimant->fail(owned_here());
  } else if (queue_.size() >= kMaxWaiters) {
    claimant->fail(failure(OVERLOADED, "too many claimants wait for " + name_.text()));
  } else {
    enqueue(claimant, claimant->takes());
    if (holding_ && claimant->waits()) {
      press(claimant);
    } else if (activation_ && claimant->takes()) {
      overtake();
    }
  }
}

void Slot::cancel(const ClaimantPtr& claimant) {
  if (is_queued(claimant)) {
    turn_away(claimant, claim_cancelled());
  } else if (activation_ && activation_->claimant() == claimant) {
    waited_until(context().now());
    activation_->abandon(claim_cancelled().message());
  }
}

void Slot::turn_away(const ClaimantPtr& claimant, Failure why) {
  const auto place = std::find(queue_.begin(), queue_.end(), claimant);
  if (place == queue_.end()) return;
  queue_.erase(place);
  claimant->fail(std::move(why));
}

void Slot::waited_until(Time time) {
  for (const ClaimantPtr& claimant : queue_) claimant->waited_until(time);
}

bool Slot::is_behind(const ClaimantPtr& claimant, const Activation& under_way) const {
  return activation_.get() == &under_way && is_queued(claimant);
}

bool Slot::is_queued(const ClaimantPtr& claimant) const {
  return std::find(queue_.begin(), queue_.end(), claimant) != queue_.end();
}

void Slot::enqueue(const ClaimantPtr& claimant, bool ahead_of_waiters) {
  const auto stays_ahead = [&](const ClaimantPtr& each) {
    return !ahead_of_waiters || each->takes();
  };
  queue_.insert(std::find_if_not(queue_.begin(), queue_.end(), stays_ahead), claimant);
  claimant->note_queued();
  watch_expiry(claimant);
}

// A mere wait could keep a taker from the owner for a minute.
void Slot::overtake() {
  const auto under_way = activation_;
  const ClaimantPtr& waiter = under_way->claimant();
  if (!waiter->waits() || waiter->takes()) return;
  enqueue(waiter, true);
  waited_until(context().now());
  under_way->yield_to_taker();
}

// Does for a claimant behind this client's own hold what a host does for any other.
void Slot::press(const ClaimantPtr& claimant) {
  if (claimant->takes()) {
    context().ports.after(kTimeToSave, [self = shared_from_this(), taker = std::weak_ptr(claimant),
                                        epoch = holding_->ownership().epoch] {
      if (self->holds(epoch) && self->is_queued(taker.lock()))
        self->holding_->lose(Loss::kTakenHere);
    });
  }
  holding_->wanted(claimant->takes() ? Demand::kTake : Demand::kWait);
}

void Slot::serve_next() {
  // One that is out of time would be sent with none for an answer, and end unknown.
  std::vector<ClaimantPtr> late;
  for (const ClaimantPtr& each : std::exchange(queue_, {})) {
    (context().now() < each->deadline() ? queue_ : late).push_back(each);
  }
  if (queue_.empty()) {
    session_->forget(name_);
  } else if (session_->valid()) {
    const ClaimantPtr next = queue_.front();
    queue_.erase(queue_.begin());
    begin(next, session_->next_request());
  } else {
    resubmit_queue();
  }
  for (const ClaimantPtr& each : late) each->fail(too_late());
}

void Slot::resubmit_queue() {
  for (const ClaimantPtr& claimant : std::exchange(queue_, {})) claimant->submit();
}

// An object that is only being claimed or let go is not owned, so even a failing claim waits.
Time Slot::expiry_of(const Claimant& claimant) const {
  const bool by_patience = held() || ((activation_ || holding_) && !claimant.out_of_patience());
  return by_patience ? claimant.wait_end() : claimant.deadline();
}

void Slot::watch_expiry(const ClaimantPtr& claimant) {
  inquire_if_due(claimant);
  const Time due = expiry_of(*claimant);
  if (alarm_ && *alarm_ <= due) return;
  alarm_ = due;
  context().ports.after(due - context().now(), [weak = weak_from_this(), due] {
    const auto self = weak.lock();
    if (self && self->alarm_ == due) self->ring();
  });
}

void Slot::watch_expiries() {
  for (const ClaimantPtr& claimant : queued()) watch_expiry(claimant);
}

void Slot::ring() {
  alarm_.reset();
  for (const ClaimantPtr& claimant : queued()) {
    inquire_if_due(claimant);
    if (context().now() < expiry_of(*claimant) && is_queued(claimant)) {
      watch_expiry(claimant);
    } else {
      turn_away(claimant, held() ? owned_here() : too_late());
    }
  }
}

void Slot::inquire_if_due(const ClaimantPtr& claimant) {
  if (activation_ && claimant->out_of_patience() && is_queued(claimant))
    activation_->inquire_for(claimant);
}

Failure Slot::owned_here() const {
  Failure owned = failure(OWNED, name_.text() + " is held by this same client");
  owned.set_owner_label(context().options.label);
  return owned;
}

Failure Slot::too_late() const {
  return failure(UNAVAILABLE, "earlier calls on " + name_.text() + " took all its time");
}

}  // namespace tenure::core
