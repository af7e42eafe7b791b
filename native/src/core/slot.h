#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/activation.h"

namespace tenure::core {

/// A session's dealings with one object. The cluster sees the whole session as one owner, so
/// claimants within it take turns here: one at a time activates, holds and lets go.
///
/// A vacant slot leaves its session, so whoever calls it must hold a share of it.
class Slot : public std::enable_shared_from_this<Slot> {
 public:
  using ClaimantPtr = std::shared_ptr<Claimant>;

  Slot(std::shared_ptr<Session> session, ObjectName name)
      : session_(std::move(session)), name_(std::move(name)) {}

  const std::shared_ptr<Session>& session() const { return session_; }
  const ObjectName& name() const { return name_; }
  void prove(uint64_t epoch, Hold& proof) const;
  /// A call about this object, yet to be started.
  std::shared_ptr<Call> call(
      std::shared_ptr<Request> request, Time deadline, FixedCall::Finish finish,
      std::function<bool()> needed = [] { return true; }) const;

  // Whose turn it is, in slot.cpp.
  void begin(const ClaimantPtr& claimant, uint64_t request);
  std::shared_ptr<Holding> hold(Grant grant, Demand demand);
  /// Releases a grant in the background, and then vacates the slot.
  void release(uint64_t epoch) { let_go(epoch, nullptr); }
  /// The same for an activation that ended unknown, and for any grant that it already has.
  void withdraw(std::shared_ptr<Request> withdrawal, const ClaimantPtr& claimant);
  void vacate();
  bool has_queue() const { return !queue_.empty(); }

  // What the session hears, in slot.cpp.
  void wanted(uint64_t epoch, Demand demand);
  void mail();
  void revoked(uint64_t epoch);
  void release_if_stray(uint64_t epoch);
  void check_cover();
  void session_ended(Loss why);

  // Those who wait for their turn, in slot_queue.cpp.
  void admit(const ClaimantPtr& claimant);
  /// Does nothing unless the claimant is waiting here, or its call is.
  void cancel(const ClaimantPtr& claimant);
  /// Does nothing unless the claimant still queues.
  void turn_away(const ClaimantPtr& claimant, Failure why);
  /// The object was not to be had until then, which does not count against those who queue.
  void waited_until(Time time);
  std::vector<ClaimantPtr> queued() const { return queue_; }
  bool is_behind(const ClaimantPtr& claimant, const Activation& under_way) const;

 private:
  /// A grant that created the object, and was let go before the game saw it.
  struct Creation {
    uint64_t epoch;
    ClaimantPtr by;
  };

  Context& context() const { return session_->context(); }
  bool vacant() const { return !activation_ && !holding_ && !leaving_; }
  bool held() const { return holding_ && holding_->ownership().is_owned(); }
  bool holds(uint64_t epoch) const { return holding_ && holding_->ownership().epoch == epoch; }
  /// `mint` is the claimant whose object is to be deleted, if any.
  void let_go(uint64_t epoch, const ClaimantPtr& mint);
  void tidy(std::shared_ptr<Request> request, const ClaimantPtr& mint, FixedCall::Finish finish);
  void tidied(const ClaimantPtr& mint, bool unfinished);
  void clear();

  bool is_queued(const ClaimantPtr& claimant) const;
  void enqueue(const ClaimantPtr& claimant, bool ahead_of_waiters);
  void overtake();
  void press(const ClaimantPtr& claimant);
  void serve_next();
  void resubmit_queue();
  Time expiry_of(const Claimant& claimant) const;
  void watch_expiry(const ClaimantPtr& claimant);
  void watch_expiries();
  void ring();
  void inquire_if_due(const ClaimantPtr& claimant);
  Failure owned_here() const;
  Failure too_late() const;

  const std::shared_ptr<Session> session_;
  const ObjectName name_;
  /// At most one of these three is set.
  std::shared_ptr<Activation> activation_;
  std::shared_ptr<Holding> holding_;
  bool leaving_ = false;
  /// Whose activation is being withdrawn.
  std::weak_ptr<Claimant> withdrawer_;
  /// The notice of a letter has overtaken a grant.
  bool mail_came_ = false;
  /// Takers stand first, in the order in which they came.
  std::vector<ClaimantPtr> queue_;
  /// When the queue is next looked at. Timers cannot be cancelled, so none holds a claimant.
  std::optional<Time> alarm_;
  std::optional<Creation> untold_;
};

}  // namespace tenure::core
