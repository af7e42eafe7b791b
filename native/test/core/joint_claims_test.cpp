// A member of a joint claim has no handle in the game, so its loss frees it. The address sanitizer
// is what fails most of these.
#include <gtest/gtest.h>

#include "kit/rig.h"

namespace tenure::test {
namespace {

/// A login that holds "inventory", and waits for the owner of "wallet".
struct JointClaims : testing::Test {
  JointClaims() {
    rig.cluster.sessions.insert(7);
    rig.cluster.objects["wallet"].exists = true;
    rig.cluster.objects["wallet"].owner = 7;
    rig.handlers[Request::kActivate] = [this](const Rig::Sent& sent) {
      const Activate& claim = sent.request.activate();
      if (claim.id() != "wallet" || claim.if_owned() == FAIL) rig.serve(sent);
    };
  }

  Result& log_in(IfOwned if_owned = WAIT) {
    return rig.call([&](const core::Reply& reply) {
      rig.client().claim_together(
          {Rig::creating("wallet", if_owned), Rig::creating("inventory", if_owned)},
          [reply](const auto& all, const Failure& why) {
            reply(all.empty() ? failed(why) : core::succeeded());
          });
    });
  }

  void expect_to_have_lost_the_inventory(const Result& login, const std::string& code) {
    ASSERT_EQ(login.code(), code);
    EXPECT_EQ(login.verdict->failure().part(), 1U);
    EXPECT_EQ(rig.activate("other").code(), "OK");
  }

  Rig rig;
};

}  // namespace

TEST_F(JointClaims, FailWhenALoginAtAnotherServerTakesAMember) {
  const Result& login = log_in();
  *rig.cluster.lease.add_revoked() = rig.tenancy("inventory");
  rig.run(5s);
  expect_to_have_lost_the_inventory(login, "STALE_EPOCH");
}

TEST_F(JointClaims, FailWhenALoginOnTheSameClientTakesAMember) {
  const Result& login = log_in();
  const Result& rival = rig.activate("inventory", TAKE);
  rig.run(5s);
  expect_to_have_lost_the_inventory(login, "STALE_EPOCH");
  EXPECT_TRUE(rival.is_owned());
}

TEST_F(JointClaims, FailWhenTheSessionEnds) {
  const Result& login = log_in();
  rig.cluster.sessions.erase(rig.tenancy("inventory").session());
  rig.run(5s);
  expect_to_have_lost_the_inventory(login, "SESSION_EXPIRED");
}

TEST_F(JointClaims, FailWhenTheStandingEnds) {
  rig.cluster.grants_need_standing = true;
  const Result& login = log_in();
  rig.cluster.lease.set_standing_ms(0);
  rig.run(15s);
  rig.cluster.grants_need_standing = false;
  expect_to_have_lost_the_inventory(login, "STALE_EPOCH");
}

TEST_F(JointClaims, RivalLoginsAllEndAndLeaveNothingOwned) {
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Rig busy(seed);
    busy.handlers[Request::kActivate] = [&](const Rig::Sent& sent) {
      const Response answer = busy.cluster.answer(sent.request);
      Rig::answer(sent, busy.random_below(8) == 0 ? failed(UNKNOWN, "a failover") : answer);
    };
    const auto stay = [&] { return std::chrono::milliseconds(1 << busy.random_below(14)); };
    int open = 0;
    for (int login = 0; login < 40; login++) {
      const auto if_owned = static_cast<IfOwned>(busy.random_below(3));
      const uint64_t first = busy.random_below(3);
      open++;
      const auto joint = busy.client().claim_together(
          {Rig::creating(std::to_string(first), if_owned),
           Rig::creating(std::to_string((first + 1) % 3), if_owned)},
          [&](const auto& all, const Failure&) {
            open--;
            for (const auto& each : all)
              busy.after(stay(), [each] { each->release([](const Response&) {}); });
          });
      busy.run(stay());
      if (busy.random_below(10) == 0) busy.suspend(11s);
      if (const auto waiting = joint.lock(); waiting && busy.random_below(10) == 0)
        waiting->cancel();
    }
    busy.run(2min);
    EXPECT_EQ(open, 0);
    for (const char* id : {"0", "1", "2"}) EXPECT_FALSE(busy.cluster.is_owned(id)) << id;
  }
}

}  // namespace tenure::test
