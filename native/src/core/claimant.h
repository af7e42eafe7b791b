#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/holding.h"
#include "core/session_keeper.h"

namespace tenure::core {

/// Which object is wanted, and what to do if it is owned, absent or lost.
struct Claim {
  std::string class_name;
  /// With no id, one is minted, and may be given a first state and a due time.
  std::optional<std::string> id;
  std::optional<std::string> first_state;
  uint64_t due_at_ms = 0;
  IfOwned if_owned = FAIL;
  Duration patience = 30s;
  bool create = false;
  bool accept_loss = false;
};

/// Takes the grant, or null and the reason.
using ClaimReply = std::function<void(std::shared_ptr<Holding>, Failure)>;

/// The game's wish to own an object. It outlives a session that ends while it waits.
class Claimant : public std::enable_shared_from_this<Claimant> {
 public:
  Claimant(Context& context, SessionKeeper& keeper, Claim claim, ClaimReply reply);

  const Claim& claim() const { return claim_; }
  SessionKeeper& keeper() const { return keeper_; }
  bool mints() const { return !claim_.id; }
  bool waits() const { return claim_.if_owned != FAIL; }
  bool takes() const { return claim_.if_owned == TAKE; }

  Time wait_end() const { return wait_end_; }
  bool out_of_patience() const { return context_.now() >= wait_end_; }
  /// Never zero for one that waits, since on the wire that means the longest wait.
  uint32_t wait_left_ms() const;
  void note_queued() { queued_ = true; }
  /// How long it has waited, if any of that was behind others of its session.
  uint32_t queued_ms() const;
  /// The last time at which an owner is known to have been in its way, or else its start.
  Time timed_from() const { return timed_from_; }
  /// The claim's patience is for an owner alone, and adds nothing while hosts fail.
  Time deadline() const { return timed_from_ + context_.options.timeout; }
  /// An owner was in the way until then, so the timeout counts from there.
  void waited_until(Time time);

  /// Starts the claim, or starts it afresh, as soon as there is a session.
  void submit();
  /// The game has given up, so no owner is to be troubled any longer. The reply comes in any case.
  void cancel();
  /// Whether the claim may start again under a new request number; only a few times.
  bool renumber();
  void note_unknown() { unsure_ = true; }
  /// Its call is being withdrawn, to be made again. Until then it may have had an effect.
  void note_withdrawing() { withdrawing_ = true; }
  /// For a refusal that no repeat gets past. It is told as unknown if the withdrawal comes late.
  void fail_once_withdrawn(Failure refusal);
  void withdrawn(bool never_granted);
  void creation_was_told() { may_have_created_ = false; }
  /// Goes on in the next session, which knows nothing of what this one did. `unknown` says that the
  /// attempt for that name may have been granted.
  void session_ended(const ObjectName& name, bool unknown);

  /// For the object of a mint that was not undone, and whose id the game never learned.
  void delete_orphan(const ObjectName& name);
  /// The same for one that is held.
  static void delete_orphan(Context& context, SessionKeeper& keeper, Holding& orphan);

  void grant(const std::shared_ptr<Holding>& holding);
  void fail(Failure why);

 private:
  void enter(Session& session);
  void note_possible_grant();

  Context& context_;
  SessionKeeper& keeper_;
  const Claim claim_;
  ClaimReply reply_;
  const Time began_;
  Time timed_from_;
  const Time wait_end_;
  std::weak_ptr<Slot> slot_;
  std::optional<Failure> untold_refusal_;
  int renumberings_ = 0;
  bool queued_ = false;
  bool unsure_ = false;
  bool may_have_created_ = false;
  bool withdrawing_ = false;
  bool cancelled_ = false;
};

}  // namespace tenure::core
