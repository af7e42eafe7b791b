#include <gtest/gtest.h>

#include "kit/rig.h"

namespace tenure::test {

TEST(Leases, RenewalsKeepAnObjectOwned) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.run(5min);
  EXPECT_TRUE(bag.is_owned());
  EXPECT_EQ(rig.sent(Request::kOpenSession).size(), 1);
}

TEST(Leases, ALeaseCountsFromWhenItsRequestWasSent) {
  Rig rig;
  rig.handlers[Request::kOpenSession] = [&](const Rig::Sent& open) {
    rig.after(1s, [&rig, open] { rig.serve(open); });
  };
  rig.ignore(Request::kRenew);
  const Result& bag = rig.activate("ada");
  rig.run(9970ms);
  EXPECT_TRUE(bag.is_owned());
  rig.run(10ms);
  EXPECT_FALSE(bag.is_owned());
  EXPECT_EQ(bag.told_loss, Loss::kSessionEnded);
}

TEST(Leases, ASuspensionEndsOwnershipBeforeAnyTimerRuns) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.suspend(10s);
  EXPECT_FALSE(bag.is_owned());
  EXPECT_EQ(rig.write(bag, "sword").code(), "SESSION_EXPIRED");
  EXPECT_TRUE(rig.sent(Request::kWrite).empty());
}

TEST(Leases, ARenewalThatSucceedsAfterTheLapseRevivesNothing) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.ignore(Request::kRenew);
  rig.run(9s);
  rig.suspend(1s);
  rig.serve(rig.sent(Request::kRenew).back());
  EXPECT_FALSE(bag.is_owned());
  rig.run();
  EXPECT_FALSE(rig.cluster.is_owned("ada")) << "the old session is closed";
  EXPECT_TRUE(rig.activate("ada").is_owned()) << "and another is opened";
}

TEST(Leases, TermsThatLapsedSinceTheyWereLastReadAreNotExtended) {
  Rig rig;
  core::LeaseTerms terms(rig.clock(), rig.cluster.lease, rig.clock().lease_now());
  const core::Cover seen = terms.cover();
  rig.suspend(10s);
  EXPECT_FALSE(terms.extend(rig.cluster.lease, rig.clock().lease_now(), seen));
  EXPECT_FALSE(terms.covers("bag", false));
}

TEST(Leases, RenewalsThatAreAllSlowStillCount) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.handlers[Request::kRenew] = [&](const Rig::Sent& renew) {
    rig.after(3s, [&rig, renew] { rig.serve(renew); });
  };
  rig.run(2min);
  EXPECT_TRUE(bag.is_owned());
}

TEST(Leases, AndSoDoThoseOfHostsThatStall) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.handlers[Request::kRenew] = [&](const Rig::Sent& renew) {
    rig.silent.insert(renew.host);
    rig.after(1500ms, [&rig, renew] { rig.serve(renew); });
    rig.after(1ms, [&rig] { rig.ignore(Request::kRenew); });
  };
  rig.run(11s);
  EXPECT_TRUE(bag.is_owned());
}

TEST(Leases, AnOvertakenRenewalDoesNotUndoAShorterLease) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.ignore(Request::kRenew);
  rig.run(5s);
  const auto renewals = rig.sent(Request::kRenew);
  const Response earlier = rig.cluster.answer(renewals.at(0).request);
  rig.cluster.lease.set_ttl_ms(3000);
  rig.serve(renewals.at(1));
  Rig::answer(renewals.at(0), earlier);
  rig.run(3s);
  EXPECT_FALSE(bag.is_owned());
}

TEST(Leases, LosingStandingReleasesOnlyWhatNeedsItAndForGood) {
  Rig rig;
  const Result& local = rig.activate("local");
  rig.cluster.grants_need_standing = true;
  const Result& guarded = rig.activate("guarded");
  rig.cluster.lease.set_standing_ms(0);
  rig.run(10s);
  EXPECT_EQ(guarded.told_loss, Loss::kStandingEnded);
  rig.cluster.lease.set_standing_ms(10'000);
  rig.run(5s);
  EXPECT_TRUE(local.is_owned());
  EXPECT_FALSE(guarded.is_owned());
  EXPECT_FALSE(rig.cluster.is_owned("guarded"));
}

TEST(Leases, AClassMayComeToNeedStandingWhileItsObjectIsHeld) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.cluster.lease.add_standing_classes("bag");
  rig.cluster.lease.set_standing_ms(0);
  rig.run(10s);
  EXPECT_EQ(bag.told_loss, Loss::kStandingEnded);
}

TEST(Leases, AGrantThatNoStandingCoversIsReleasedUnseen) {
  Rig rig;
  rig.cluster.grants_need_standing = true;
  rig.cluster.lease.set_standing_ms(0);
  const Result& bag = rig.activate("ada");
  rig.run(16s);
  EXPECT_EQ(bag.code(), "UNKNOWN");
  EXPECT_FALSE(rig.cluster.is_owned("ada"));
}

TEST(Leases, AnyCallThatFindsTheSessionExpiredEndsIt) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.cluster.sessions.clear();
  rig.call([&](const core::Reply& reply) { rig.client().prefetch({"bag", "bob"}, false, reply); });
  EXPECT_EQ(bag.told_loss, Loss::kSessionEnded);
}

TEST(Leases, AClaimEndsThoughEveryLeaseRunsOutOnTheWay) {
  Rig rig;
  rig.cluster.lease.set_ttl_ms(1);
  rig.options.timeout = 1s;
  const Result& bag = rig.activate("ada");
  rig.run(1s);
  EXPECT_EQ(bag.code(), "UNAVAILABLE");
}

}  // namespace tenure::test
