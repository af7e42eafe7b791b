#include <gtest/gtest.h>

#include "kit/rig.h"

namespace tenure::test {
namespace {

/// Another session owns the object, and the host keeps those who wait for it waiting.
void give_to_a_rival(Rig& rig, const std::string& id) {
  rig.cluster.sessions.insert(7);
  rig.cluster.objects[id].exists = true;
  rig.cluster.objects[id].owner = 7;
  rig.handlers[Request::kActivate] = [&rig](const Rig::Sent& sent) {
    if (sent.request.activate().if_owned() == FAIL) rig.serve(sent);
  };
}

Activate last_claim(const Rig& rig) {
  return rig.sent(Request::kActivate).back().request.activate();
}

uint64_t first_number(const Rig& rig) {
  return rig.sent(Request::kActivate).front().request.activate().request();
}

}  // namespace

TEST(Claims, AreDatedAndRepeatedAtOnceIfTooOld) {
  Rig rig;
  rig.cluster.lease.set_position(40);
  rig.handlers[Request::kActivate] = [&](const Rig::Sent& sent) {
    Response too_old = failed(UNAVAILABLE, "too old");
    too_old.mutable_failure()->set_position(50);
    sent.request.position() < 50 ? Rig::answer(sent, too_old) : rig.serve(sent);
  };
  EXPECT_EQ(rig.activate("ada").code(), "OK");
  EXPECT_EQ(rig.sent(Request::kActivate).front().request.position(), 40);
}

TEST(Claims, AnUnknownActivationIsWithdrawnAndItsCreationToldToTheNext) {
  Rig rig;
  rig.lose_answers(Request::kActivate);
  const Result& first = rig.activate("ada");
  rig.run(16s);
  EXPECT_EQ(first.code(), "UNKNOWN");
  EXPECT_TRUE(last_claim(rig).withdraw());
  rig.handlers.clear();
  const Result& second = rig.activate("ada");
  rig.run(6s);
  EXPECT_EQ(rig.sent(Request::kRelease).size(), 1);
  ASSERT_TRUE(second.is_owned());
  EXPECT_TRUE(second.holding->ownership().created);
}

TEST(Claims, AnAbsentObjectIsNotFoundEvenAfterAnUnknownAttempt) {
  Rig rig;
  rig.ignore(Request::kActivate);
  core::Claim claim = Rig::creating("ada");
  claim.create = false;
  const Result& bag = rig.claim(claim);
  rig.handlers.clear();
  rig.run(6s);
  EXPECT_EQ(bag.code(), "NOT_FOUND");
  EXPECT_EQ(last_claim(rig).request(), first_number(rig) + 1);
}

TEST(Claims, ASessionsNumbersBeginAtRandom) {
  Rig rig;
  rig.activate("ada");
  EXPECT_GT(first_number(rig), uint64_t{1} << 20);
}

TEST(Claims, AnUnknownMintIsDeleted) {
  Rig rig;
  rig.lose_answers(Request::kMint);
  const Result& minted = rig.claim(Rig::creating(std::nullopt));
  ASSERT_TRUE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
  rig.run(16s);
  EXPECT_EQ(minted.code(), "UNKNOWN");
  EXPECT_FALSE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
}

TEST(Claims, AMintIsNotMadeAgainInAnotherSession) {
  Rig rig;
  rig.lose_answers(Request::kMint);
  const Result& minted = rig.claim(Rig::creating(std::nullopt));
  rig.cluster.sessions.clear();
  rig.handlers.clear();
  rig.run(6s);
  EXPECT_EQ(minted.code(), "UNKNOWN");
  EXPECT_EQ(rig.sent(Request::kMint).size(), 1);
  EXPECT_FALSE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
}

TEST(Claims, AMintIsUndoneInTheNextSessionIfItsOwnEndsDuringTheWithdrawal) {
  Rig rig;
  rig.lose_answers(Request::kMint);
  rig.lose_answers(Request::kActivate);
  const Result& minted = rig.claim(Rig::creating(std::nullopt));
  rig.run(20s);
  ASSERT_EQ(minted.code(), "UNKNOWN");
  ASSERT_TRUE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
  rig.cluster.sessions.clear();
  rig.handlers.clear();
  rig.run(10s);
  EXPECT_FALSE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
}

TEST(Claims, AMintIsUndoneAfterALongOutage) {
  Rig rig;
  rig.lose_answers(Request::kMint);
  rig.claim(Rig::creating(std::nullopt));
  rig.cluster.sessions.clear();
  rig.ignore(Request::kOpenSession);
  rig.run(120s);
  ASSERT_TRUE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
  rig.handlers.clear();
  rig.run(10s);
  EXPECT_FALSE(rig.cluster.objects.at(rig.cluster.first_minted).exists);
}

TEST(Claims, OneThatMayHaveCreatedItsObjectInAnEarlierSessionIsUnknown) {
  Rig rig;
  rig.lose_answers(Request::kActivate);
  const Result& bag = rig.activate("ada");
  rig.cluster.sessions.clear();
  rig.handlers.clear();
  rig.run(6s);
  EXPECT_EQ(bag.code(), "UNKNOWN");
  EXPECT_FALSE(rig.cluster.is_owned("ada"));
}

TEST(Claims, ARepeatedWaitAsksOnlyForWhatIsLeft) {
  Rig rig;
  give_to_a_rival(rig, "ada");
  const Result& bag = rig.activate("ada", WAIT);
  rig.run(20s);
  ASSERT_EQ(rig.sent(Request::kActivate).size(), 1);
  Rig::hang_up(rig.sent(Request::kActivate).front());
  rig.run(100ms);
  EXPECT_EQ(bag.code(), "PENDING");
  EXPECT_NEAR(last_claim(rig).wait_ms(), 10'000, 100);
}

TEST(Claims, ACancelledWaitIsWithdrawn) {
  Rig rig;
  give_to_a_rival(rig, "ada");
  std::weak_ptr<core::Claimant> claimant;
  rig.claim(Rig::creating("ada", TAKE), &claimant);
  claimant.lock()->cancel();
  rig.run();
  EXPECT_TRUE(last_claim(rig).withdraw());
}

TEST(Claims, OneThatQueuedKeepsItsPlaceInTheHostsLine) {
  Rig rig;
  const Result& owner = rig.activate("ada");
  rig.activate("ada", WAIT);
  rig.run(990ms);
  owner.holding->release([](const Response&) {});
  rig.run();
  const Activate successor = rig.sent(Request::kRelease).at(0).request.successor();
  EXPECT_EQ(successor.if_owned(), WAIT);
  EXPECT_EQ(successor.queued_ms(), 1000);
  EXPECT_GE(last_claim(rig).queued_ms(), 1000);
}

TEST(Claims, OnOneClientTakeTurnsWithTakersFirst) {
  Rig rig;
  const Result& owner = rig.activate("ada");
  EXPECT_EQ(rig.activate("ada").verdict->failure().owner_label(), "game server");
  const Result& waiter = rig.activate("ada", WAIT);
  const Result& first_taker = rig.activate("ada", TAKE);
  const Result& second_taker = rig.activate("ada", TAKE);
  EXPECT_EQ(owner.times_wanted, 1);
  EXPECT_EQ(rig.sent(Request::kActivate).size(), 1);
  rig.run(2s);
  EXPECT_EQ(owner.told_loss, Loss::kTakenHere);
  EXPECT_TRUE(first_taker.is_owned());
  rig.run(2s);
  ASSERT_TRUE(second_taker.is_owned());
  EXPECT_EQ(waiter.code(), "PENDING");
  rig.call([&](const core::Reply& reply) { second_taker.holding->release(reply); });
  EXPECT_TRUE(waiter.is_owned());
}

TEST(Claims, AWaitBehindThisClientsOwnHoldEndsWithItsPatience) {
  Rig rig;
  rig.activate("ada");
  const Result& waiter = rig.activate("ada", WAIT);
  rig.run(29s);
  EXPECT_EQ(waiter.code(), "PENDING");
  rig.run(1s);
  EXPECT_EQ(waiter.code(), "OWNED");
}

TEST(Claims, OneBehindAWaitLearnsWhoTheRealOwnerIs) {
  Rig rig;
  give_to_a_rival(rig, "ada");
  rig.activate("ada", WAIT);
  const Result& behind = rig.activate("ada");
  ASSERT_EQ(behind.code(), "OWNED");
  EXPECT_EQ(behind.verdict->failure().owner_label(), "rival");
  EXPECT_EQ(last_claim(rig).request(), first_number(rig));
  EXPECT_FALSE(last_claim(rig).create());
}

TEST(Claims, ATakePassesThisClientsOwnWait) {
  Rig rig;
  give_to_a_rival(rig, "ada");
  const Result& waiter = rig.activate("ada", WAIT);
  rig.activate("ada", TAKE);
  EXPECT_TRUE(rig.sent(Request::kActivate).at(1).request.activate().withdraw());
  EXPECT_EQ(last_claim(rig).if_owned(), TAKE);
  EXPECT_EQ(waiter.code(), "PENDING");
}

TEST(Claims, AreShedWhenTheRetryBudgetIsSpent) {
  Rig rig;
  rig.always_answer(Request::kActivate, failed(OVERLOADED, "busy"));
  int shed = 0;
  for (int i = 0; i < 6000; i++) {
    rig.client().claim(Rig::creating(std::to_string(i)),
                       [&](const auto& holding, const Failure&) { shed += holding ? 0 : 1; });
  }
  rig.run(5ms);
  rig.handlers.clear();
  rig.run(1s);
  EXPECT_NEAR(shed, 1000, 20);
}

TEST(Claims, AnUnansweredInquiryIsWithdrawnWhenTheWaitEnds) {
  Rig rig;
  rig.ignore(Request::kActivate);
  const Result& waiter = rig.activate("ada", WAIT);
  rig.activate("ada");
  Rig::answer(rig.sent(Request::kActivate).front(), failed(OWNED, "it has an owner"));
  rig.run();
  EXPECT_EQ(waiter.code(), "OWNED");
  EXPECT_TRUE(last_claim(rig).withdraw());
}

}  // namespace tenure::test
