#include <gtest/gtest.h>

#include "kit/rig.h"

namespace tenure::test {

/// Each test begins with one object owned.
struct Writes : testing::Test {
  /// Leaves a write saved, with the client unable to learn that.
  void write_unknown(const std::string& state) {
    rig.lose_answers(Request::kWrite);
    const Result& write = rig.write(bag, state);
    rig.run(16s);
    ASSERT_EQ(write.code(), "UNKNOWN");
    rig.handlers.clear();
  }

  Result& write_and_release(const std::string& state) {
    return rig.call(
        [&](const core::Reply& reply) { bag.holding->save(draft(state, true), reply); });
  }

  Result& release() {
    return rig.call([&](const core::Reply& reply) { bag.holding->release(reply); });
  }

  Result& close() {
    return rig.call([&](const core::Reply& reply) { rig.client().close([reply] { reply({}); }); });
  }

  Rig rig;
  const Result& bag = rig.activate("ada");
  const ModelCluster::Record& record = rig.cluster.objects["ada"];
};

TEST_F(Writes, RunOneAtATimeAndInOrder) {
  rig.ignore(Request::kWrite);
  rig.write(bag, "one");
  rig.write(bag, "two");
  const Result& released = release();
  EXPECT_FALSE(bag.is_owned());
  EXPECT_EQ(released.code(), "PENDING");
  ASSERT_EQ(rig.sent(Request::kWrite).size(), 1);
  rig.handlers.clear();
  rig.run(6s);
  EXPECT_EQ(released.code(), "OK");
  EXPECT_EQ(record.version, 2);
  EXPECT_EQ(record.state, "two");
}

TEST_F(Writes, ARepeatIsUnchangedAndSaysThatItIsUnsure) {
  write_unknown("sword");
  const auto attempts = rig.sent(Request::kWrite);
  EXPECT_EQ(attempts.at(0).request.write().SerializeAsString(),
            attempts.at(1).request.write().SerializeAsString());
  EXPECT_FALSE(attempts.at(0).request.unsure());
  EXPECT_TRUE(attempts.at(1).request.unsure());
}

TEST_F(Writes, RefusalsDoNotSettleAnUnansweredAttempt) {
  rig.lose_answers(Request::kWrite);
  const Result& write = rig.write(bag, "sword");
  rig.always_answer(Request::kWrite, failed(OVERLOADED, "busy"));
  rig.run(16s);
  EXPECT_EQ(write.code(), "UNKNOWN");
  EXPECT_TRUE(bag.is_owned());
  const Result& again = rig.write(bag, "sword");
  rig.run(16s);
  EXPECT_EQ(again.code(), "UNKNOWN");
}

TEST_F(Writes, OneThatIsOnlyRefusedStopsWhileItsAnswerCouldStillCome) {
  rig.always_answer(Request::kWrite, failed(OVERLOADED, "busy"));
  const Result& write = rig.write(bag, "sword");
  rig.run(10s);
  EXPECT_EQ(write.code(), "OVERLOADED");
}

TEST_F(Writes, ALateSuccessOfTheFirstAttemptCounts) {
  rig.ignore(Request::kWrite);
  const Result& write = rig.write(bag, "sword");
  rig.run(7s);
  ASSERT_EQ(rig.sent(Request::kWrite).size(), 2);
  rig.serve(rig.sent(Request::kWrite).front());
  EXPECT_EQ(write.code(), "OK");
}

TEST_F(Writes, TheSameBytesAfterAnUnknownWriteAreSavedOnce) {
  write_unknown("sword");
  EXPECT_EQ(rig.write(bag, "sword").code(), "OK");
  EXPECT_EQ(record.version, 1);
}

TEST_F(Writes, OtherBytesSettleAnUnknownWriteFirst) {
  write_unknown("sword");
  EXPECT_EQ(write_and_release("shield").code(), "OK");
  EXPECT_EQ(record.version, 2);
  EXPECT_EQ(record.state, "shield");
  EXPECT_EQ(record.owner, 0);
}

TEST_F(Writes, OneBehindAnUnsettledWriteIsRefusedAndNeverSent) {
  write_unknown("sword");
  rig.ignore(Request::kWrite);
  const Result& next = rig.write(bag, "shield");
  rig.run(16s);
  EXPECT_EQ(next.code(), "UNAVAILABLE");
  EXPECT_EQ(rig.sent(Request::kWrite).back().request.write().state(), "sword");
}

TEST_F(Writes, AnObjectLeftAfterAnUnknownWriteGivesWayToAWaiter) {
  write_unknown("sword");
  rig.tell_wanted("ada");
  rig.run(1900ms);
  EXPECT_TRUE(bag.is_owned());
  rig.run(200ms);
  EXPECT_EQ(bag.told_loss, Loss::kWriteUnknown);
  EXPECT_EQ(record.owner, 0);
}

TEST_F(Writes, AWaitThatHasEndedTakesNothingAfterAnUnknownWrite) {
  rig.tell_wanted("ada", true);
  rig.run(5s);
  write_unknown("sword");
  rig.run(5s);
  EXPECT_TRUE(bag.is_owned());
}

TEST_F(Writes, AWrongVersionGivesTheObjectUp) {
  rig.always_answer(Request::kWrite, failed(WRONG_VERSION, "no"));
  EXPECT_EQ(rig.write(bag, "sword").code(), "WRONG_VERSION");
  EXPECT_FALSE(bag.is_owned());
  EXPECT_EQ(record.owner, 0);
}

TEST_F(Writes, AStaleEpochEndsOwnership) {
  rig.cluster.objects["ada"].epoch++;
  EXPECT_EQ(rig.write(bag, "sword").code(), "STALE_EPOCH");
  EXPECT_EQ(bag.told_loss, Loss::kTaken);
}

TEST_F(Writes, AStaleEpochIsSuccessForARelease) {
  rig.cluster.objects["ada"].epoch++;
  EXPECT_EQ(release().code(), "OK");
}

TEST_F(Writes, ButDoesNotShowThatALastSaveWasMade) {
  rig.ignore(Request::kWrite);
  const Result& last = write_and_release("sword");
  rig.always_answer(Request::kWrite, failed(STALE_EPOCH, "granted again"));
  rig.run(6s);
  EXPECT_EQ(last.code(), "UNKNOWN");
}

TEST_F(Writes, ALastSaveThatIsRefusedStillLetsGo) {
  rig.always_answer(Request::kWrite, failed(RULES_UNMET, "full"));
  EXPECT_EQ(write_and_release("sword").code(), "RULES_UNMET");
  EXPECT_EQ(record.owner, 0);
}

TEST_F(Writes, ALastSaveBehindTooManyCallsStillLetsGo) {
  for (int i = 0; i < 1025; i++) bag.holding->save(draft("one"), [](const Response&) {});
  EXPECT_EQ(write_and_release("last").code(), "OVERLOADED");
  rig.run(2s);
  EXPECT_EQ(record.version, 1025);
  EXPECT_EQ(record.owner, 0);
}

TEST_F(Writes, AnAnswerOfTheWrongKindIsNotSuccess) {
  rig.always_answer(Request::kWrite, core::succeeded());
  const Result& write = rig.write(bag, "sword");
  rig.run(16s);
  EXPECT_EQ(write.code(), "UNKNOWN");
}

TEST_F(Writes, AnUnansweredReadIsNeverUnknown) {
  rig.ignore(Request::kRead);
  const Result& read = rig.call([&](const core::Reply& reply) { bag.holding->read(reply); });
  rig.run(16s);
  EXPECT_EQ(read.code(), "UNAVAILABLE");
  EXPECT_TRUE(bag.is_owned());
}

TEST_F(Writes, ClosingDoesNotOvertakeALastSave) {
  rig.ignore(Request::kWrite);
  const Result& last = write_and_release("sword");
  const Result& closed = close();
  rig.handlers.clear();
  rig.run(6s);
  EXPECT_EQ(last.code(), "OK");
  EXPECT_EQ(closed.code(), "OK");
  EXPECT_TRUE(rig.cluster.sessions.empty());
}

TEST_F(Writes, ButWaitsForNoMoreThanOneTimeout) {
  rig.ignore(Request::kWrite);
  rig.write(bag, "one");
  rig.write(bag, "two");
  const Result& closed = close();
  rig.run(15s);
  EXPECT_EQ(closed.code(), "OK");
}

TEST_F(Writes, ALostGrantIsNotReleasedAheadOfItsWrite) {
  rig.ignore(Request::kWrite);
  const Result& write = rig.write(bag, "sword");
  const Result& taker = rig.activate("ada", TAKE);
  rig.run(3s);
  EXPECT_EQ(bag.told_loss, Loss::kTakenHere);
  rig.serve(rig.sent(Request::kWrite).front());
  rig.run();
  EXPECT_EQ(write.code(), "OK");
  ASSERT_TRUE(taker.is_owned());
  EXPECT_EQ(*taker.holding->ownership().saved().state, "sword");
}

}  // namespace tenure::test
