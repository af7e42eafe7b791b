#include <gtest/gtest.h>

#include "core/atomic_write.h"
#include "kit/rig.h"

namespace tenure::test {

/// Each test begins with two objects owned. The model knows no transaction, so the test answers.
struct Transfers : testing::Test {
  Transfers() { rig.ignore(Request::kTransact); }

  Result& write_both(const std::string& to_ann, const std::string& to_bob) {
    return rig.call([&](const core::Reply& reply) {
      core::AtomicWrite::start({{ann.holding, draft(to_ann)}, {bob.holding, draft(to_bob)}}, reply);
    });
  }

  Result& send(const std::string& body) {
    Part part = draft("rest");
    part.add_send()->set_body(body);
    return rig.call([&](const core::Reply& reply) { ann.holding->save(part, reply); });
  }

  Transaction last() const { return rig.sent(Request::kTransact).back().request.transact(); }

  void answer_last(const Response& response) {
    Rig::answer(rig.sent(Request::kTransact).back(), response);
    rig.run();
  }

  void save_last() {
    Response saved;
    saved.mutable_written()->set_version(last().parts(0).write().version());
    answer_last(saved);
  }

  Rig rig;
  const Result& ann = rig.activate("ann");
  const Result& bob = rig.activate("bob");
};

TEST_F(Transfers, ALongChainOfAtomicWritesIsRefusedWhenTheSessionEnds) {
  std::vector<const Result*> chain;
  for (int i = 0; i < 200; i++) chain.push_back(&rig.activate(std::to_string(i)));
  std::vector<const char*> frames;
  for (size_t i = 1; i < chain.size(); i++) {
    core::AtomicWrite::start(
        {{chain[i - 1]->holding, draft("a")}, {chain[i]->holding, draft("b")}},
        [&](const Response& verdict) {
          EXPECT_EQ(verdict.failure().code(), SESSION_EXPIRED);
          frames.push_back(static_cast<const char*>(__builtin_frame_address(0)));
        });
  }
  rig.run();
  answer_last(failed(SESSION_EXPIRED, "gone"));
  ASSERT_EQ(frames.size(), chain.size() - 1);
  EXPECT_EQ(frames.at(2) - frames.back(), 0) << "the stack must not grow with the chain";
}

TEST_F(Transfers, AnAtomicWriteWaitsForEarlierCallsAndHoldsLaterOnesUp) {
  rig.ignore(Request::kWrite);
  rig.write(bob, "first");
  const Result& both = write_both("a", "larger");
  rig.write(ann, "later");
  EXPECT_TRUE(rig.sent(Request::kTransact).empty());
  rig.serve(rig.sent(Request::kWrite).at(0));
  rig.run();
  EXPECT_EQ(last().parts(0).write().hold().id(), "bob");
  EXPECT_EQ(last().parts(0).write().version(), 2);
  EXPECT_EQ(rig.sent(Request::kWrite).size(), 1);
  save_last();
  EXPECT_EQ(both.code(), "OK");
  EXPECT_EQ(rig.sent(Request::kWrite).at(1).request.write().version(), 2);
}

TEST_F(Transfers, ADeleteNamesTheVersionOfAnAtomicWrite) {
  write_both("a", "b");
  save_last();
  rig.call([&](const core::Reply& reply) { bob.holding->erase(reply); });
  EXPECT_EQ(rig.sent(Request::kDelete).at(0).request.delete_().version(), 1);
}

TEST_F(Transfers, ARefusalLosesOnlyTheObjectThatItNames) {
  const Result& both = write_both("a", "b");
  Response stale = failed(STALE_EPOCH, "taken");
  stale.mutable_failure()->set_part(1);
  answer_last(stale);
  EXPECT_EQ(both.code(), "STALE_EPOCH");
  EXPECT_EQ(bob.told_loss, Loss::kTaken);
  EXPECT_EQ(rig.write(ann, "alone").code(), "OK");
}

TEST_F(Transfers, NothingIsSentIfOneObjectIsGone) {
  rig.call([&](const core::Reply& reply) { bob.holding->release(reply); });
  EXPECT_EQ(write_both("a", "b").code(), "STALE_EPOCH");
  EXPECT_TRUE(rig.sent(Request::kTransact).empty());
  EXPECT_EQ(rig.write(ann, "alone").code(), "OK");
}

TEST_F(Transfers, TheSameStateWithAnotherLetterIsNoRepeat) {
  const Result& sword = send("sword");
  rig.run(16s);
  ASSERT_EQ(sword.code(), "UNKNOWN");
  const Result& shield = send("shield");
  EXPECT_EQ(last().parts(0).send(0).body(), "sword");
  save_last();
  EXPECT_EQ(shield.code(), "PENDING");
  EXPECT_EQ(last().parts(0).send(0).body(), "shield");
  EXPECT_EQ(last().parts(0).write().version(), 2);
}

TEST_F(Transfers, ACountThatHasRisenTellsOfMailWhoseNoticeWasLost) {
  Response saved;
  saved.mutable_written()->set_version(1);
  saved.mutable_written()->set_letters(1);
  rig.always_answer(Request::kWrite, saved);
  EXPECT_FALSE(ann.holding->ownership().mail);
  rig.write(ann, "state");
  EXPECT_TRUE(ann.holding->ownership().mail);
}

}  // namespace tenure::test
