#include <gtest/gtest.h>

#include "kit/rig.h"

namespace tenure::test {

TEST(Notices, ARevokedGrantIsLostAndReleased) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  *rig.cluster.lease.add_revoked() = rig.tenancy("ada");
  rig.run(3s);
  EXPECT_EQ(bag.told_loss, Loss::kTaken);
  EXPECT_FALSE(rig.cluster.is_owned("ada"));
}

TEST(Notices, ARevocationThatOvertakesItsGrantIsKept) {
  Rig rig;
  rig.lose_answers(Request::kActivate);
  const Result& bag = rig.activate("ada");
  *rig.cluster.lease.add_revoked() = rig.tenancy("ada");
  rig.run(3s);
  rig.cluster.lease.clear_revoked();
  rig.handlers.clear();
  rig.serve(rig.sent(Request::kActivate).front());
  rig.run();
  EXPECT_EQ(bag.code(), "UNKNOWN");
  EXPECT_FALSE(rig.cluster.is_owned("ada"));
}

TEST(Notices, WantedIsToldOnceEvenIfItCameBeforeTheGrant) {
  Rig rig;
  rig.lose_answers(Request::kActivate);
  const Result& bag = rig.activate("ada");
  rig.tell_wanted("ada");
  rig.serve(rig.sent(Request::kActivate).front());
  EXPECT_EQ(bag.times_wanted, 1);
  rig.tell_wanted("ada");
  EXPECT_EQ(bag.times_wanted, 1);
  EXPECT_TRUE(bag.is_owned());
}

TEST(Notices, ATakeIsToldOnceAndAWaitIsNoTake) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.tell_wanted("ada", true);
  EXPECT_EQ(bag.times_wanted, 1);
  EXPECT_EQ(bag.times_taking, 0);
  for (const bool waits : {false, true, false}) rig.tell_wanted("ada", waits);
  EXPECT_EQ(bag.times_wanted, 1);
  EXPECT_EQ(bag.times_taking, 1);
}

TEST(Notices, WantedForAnotherSessionIsIgnored) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.cluster.objects["ada"].owner++;
  rig.tell_wanted("ada");
  EXPECT_EQ(bag.times_wanted, 0);
}

TEST(Notices, StraysAreReleasedAndHeldGrantsAreNot) {
  Rig rig;
  const Result& bag = rig.activate("ada");
  rig.cluster.objects["wanted"] = rig.cluster.objects["doubted"] = rig.cluster.objects["ada"];
  *rig.cluster.lease.add_wanted() = rig.tenancy("wanted");
  *rig.cluster.lease.add_doubted() = rig.tenancy("doubted");
  *rig.cluster.lease.add_doubted() = rig.tenancy("ada");
  rig.run(3s);
  EXPECT_FALSE(rig.cluster.is_owned("wanted"));
  EXPECT_FALSE(rig.cluster.is_owned("doubted"));
  EXPECT_TRUE(rig.cluster.is_owned("ada"));
  EXPECT_EQ(bag.times_wanted, 0);
}

TEST(Notices, ADoubtedGrantThatIsAwaitedIsNotReleased) {
  Rig rig;
  rig.lose_answers(Request::kActivate);
  rig.activate("ada");
  *rig.cluster.lease.add_doubted() = rig.tenancy("ada");
  rig.run(3s);
  EXPECT_TRUE(rig.sent(Request::kRelease).empty());
}

}  // namespace tenure::test
