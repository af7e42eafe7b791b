#pragma once

#include <memory>
#include <vector>

#include "core/claimant.h"

namespace tenure::core {

class Client;

/// Takes every grant, in the order asked; or none, and the reason.
using JointReply = std::function<void(std::vector<std::shared_ptr<Holding>>, Failure)>;

/// Activates several objects, all or none. Every client puts objects in the same order, and holds
/// none that comes after one whose owner it waits for, so no cycle of waits can form. Free objects
/// are claimed side by side.
class JointClaim : public std::enable_shared_from_this<JointClaim> {
 public:
  /// The claims are for different objects, and otherwise alike. There is at least one.
  JointClaim(Client& client, Context& context, std::vector<Claim> claims, JointReply reply);

  void start() { advance(); }
  void cancel();

 private:
  /// A trying member is under a claim that does not wait. A blocked one was found to have an owner.
  enum class Stage { kUnclaimed, kTrying, kBlocked, kWaiting, kHeld };

  struct Member {
    Claim claim;
    uint32_t asked = 0;
    Stage stage = Stage::kUnclaimed;
    std::weak_ptr<Claimant> claimant;
    std::shared_ptr<Holding> holding;
  };

  void advance();
  void pass();
  void ask(Member& member, Stage stage);
  void granted(Member& member, const std::shared_ptr<Holding>& holding);
  void refused(Member& member, Failure why);
  static void let_go(Member& member);
  void finish();
  void fail_for(const Member& member, Failure why);
  void fail(Failure why);

  Client& client_;
  Context& context_;
  const Time wait_end_;
  /// Never resized, since replies refer to its members.
  std::vector<Member> members_;
  /// Empty once it has been told.
  JointReply reply_;
  bool advancing_ = false;
  bool changed_ = false;
};

}  // namespace tenure::core
