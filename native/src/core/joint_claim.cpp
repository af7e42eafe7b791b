#include "core/joint_claim.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/client.h"
#include "core/failures.h"

namespace tenure::core {

JointClaim::JointClaim(Client& client, Context& context, std::vector<Claim> claims,
                       JointReply reply)
    : client_(client),
      context_(context),
      wait_end_(context.now() + (claims.front().if_owned == FAIL ? 0ns : claims.front().patience)),
      reply_(std::move(reply)) {
  for (Claim& claim : claims) {
    const auto asked = static_cast<uint32_t>(members_.size());
    members_.push_back({std::move(claim), asked, Stage::kUnclaimed, {}, {}});
  }
  // Strings compare as unsigned bytes, which is the order of every client.
  std::sort(members_.begin(), members_.end(), [](const Member& one, const Member& other) {
    return std::tie(one.claim.class_name, one.claim.id) <
           std::tie(other.claim.class_name, other.claim.id);
  });
}

void JointClaim::cancel() { fail(claim_cancelled()); }

// A claim may be answered before it returns, so that only asks for another pass.
void JointClaim::advance() {
  changed_ = true;
  if (std::exchange(advancing_, true)) return;
  while (std::exchange(changed_, false) && reply_) pass();
  advancing_ = false;
}

void JointClaim::pass() {
  bool all_held = true;
  bool behind_an_owner = false;
  for (Member& member : members_) {
    if (!reply_) return;
    if (member.stage == Stage::kHeld && behind_an_owner) {
      let_go(member);
    } else if (member.stage == Stage::kUnclaimed && !behind_an_owner) {
      ask(member, Stage::kTrying);
    } else if (member.stage == Stage::kBlocked && (all_held || member.claim.if_owned == TAKE)) {
      // Takes go side by side, or an owner that is deaf would be outwaited once for each object.
      ask(member, Stage::kWaiting);
    }
    all_held = all_held && member.stage == Stage::kHeld;
    behind_an_owner =
        behind_an_owner || member.stage == Stage::kBlocked || member.stage == Stage::kWaiting;
  }
  if (all_held) finish();
}

void JointClaim::ask(Member& member, Stage stage) {
  member.stage = stage;
  Claim claim = member.claim;
  if (stage == Stage::kTrying) claim.if_owned = FAIL;
  claim.patience = std::max<Duration>(0ns, wait_end_ - context_.now());
  member.claimant = client_.claim(
      std::move(claim),
      [self = shared_from_this(), &member](const std::shared_ptr<Holding>& holding, Failure why) {
        holding ? self->granted(member, holding) : self->refused(member, std::move(why));
      });
}

void JointClaim::granted(Member& member, const std::shared_ptr<Holding>& holding) {
  const bool waited = std::exchange(member.stage, Stage::kHeld) == Stage::kWaiting;
  member.holding = holding;
  if (!reply_) {
    let_go(member);
    return;
  }
  // The owner that let this one go has probably let the others go too.
  for (Member& other : members_) {
    if (waited && other.stage == Stage::kBlocked) other.stage = Stage::kUnclaimed;
  }
  // One that is being let go is never told of a loss.
  holding->listen({}, [weak = weak_from_this(), &member](Loss) {
    const auto self = weak.lock();
    if (self && self->reply_)
      self->fail_for(member, no_longer_owned(member.holding->ownership()).failure());
  });
  advance();
}

void JointClaim::refused(Member& member, Failure why) {
  member.stage = Stage::kBlocked;
  if (why.code() == OWNED && context_.now() < wait_end_) {
    advance();
    return;
  }
  why.set_message(member.claim.class_name + "/" + *member.claim.id + ": " + why.message());
  fail_for(member, std::move(why));
}

void JointClaim::let_go(Member& member) {
  member.stage = Stage::kUnclaimed;
  std::exchange(member.holding, nullptr)->release([](const Response&) {});
}

void JointClaim::finish() {
  std::vector<std::shared_ptr<Holding>> all(members_.size());
  for (const Member& member : members_) all[member.asked] = member.holding;
  // After a pause, a lease may have lapsed before its timer has run. That is told as a loss.
  const auto is_good = [](const auto& holding) { return holding->check_cover(); };
  if (std::all_of(all.begin(), all.end(), is_good))
    std::exchange(reply_, nullptr)(std::move(all), {});
}

void JointClaim::fail_for(const Member& member, Failure why) {
  why.set_part(member.asked);
  fail(std::move(why));
}

void JointClaim::fail(Failure why) {
  const JointReply reply = std::exchange(reply_, nullptr);
  if (!reply) return;
  for (Member& member : members_) {
    if (member.stage == Stage::kHeld) {
      let_go(member);
    } else if (const auto claimant = member.claimant.lock()) {
      claimant->cancel();
    }
  }
  reply({}, std::move(why));
}

}  // namespace tenure::core
