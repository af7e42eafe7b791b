#pragma once

#include "core/due_claim.h"
#include "core/joint_claim.h"
#include "core/updating.h"

namespace tenure::core {

/// The client's logic, with no thread, socket or clock of its own. Call it only on the thread of
/// its ports, and run none of their timers once it is destroyed.
class Client {
 public:
  /// Starts to open a session, and keeps one open until it is closed.
  Client(Ports& ports, Options options);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  /// Replies once there is a session. Other calls need not wait for this.
  void await_session(const Reply& reply);
  /// Activates or mints. The result is for cancelling.
  std::weak_ptr<Claimant> claim(Claim claim, ClaimReply reply);
  /// Activates all or none. The claims are for different objects, and otherwise alike.
  std::weak_ptr<JointClaim> claim_together(std::vector<Claim> claims, JointReply reply);
  /// Activates an object that is due, if one is within the wait.
  std::weak_ptr<DueClaim> claim_due(std::string class_name, Duration wait, DueReply reply);
  /// For the grant of a mint that was given up. Nobody else knows its id, to delete it by.
  void delete_unclaimed(Holding& minted) { Claimant::delete_orphan(context_, keeper_, minted); }
  /// Succeeds with `done` if the cluster takes it on, and with no answer if it cannot just now. It
  /// fails only if the request itself is wrong.
  void prefetch(const ObjectName& name, bool create, const Reply& reply);
  /// Makes a post, look or update, about an object that the client need not own.
  void ask(const std::shared_ptr<Request>& request, const Reply& reply);
  /// Lets the writes and deletes under way finish, and then ends the session. Call it once.
  void close(const Task& done);
  /// Ends ownership at once, without a word to the cluster. A client that was neither closed nor
  /// stopped leaves its session's memory behind.
  void stop() { keeper_.stop(); }

 private:
  Context context_;
  SessionKeeper keeper_;
  Updating updating_;
  size_t open_claims_ = 0;
  bool ending_ = false;
};

}  // namespace tenure::core
