#include <gtest/gtest.h>

#include <stdexcept>
#include <thread>

#include "kit/await.h"
#include "kit/stub_host.h"
#include "tenure.hpp"

namespace tenure::test {

using namespace std::chrono_literals;

struct CppLayer : testing::Test {
  Result<Owned> activate(const std::string& id, const Claim& claim) {
    return await<Owned>(*client, [&](auto done) { client->activate("bag", id, claim, done); });
  }

  Owned own(const std::string& id) { return *activate(id, Claim::fail().or_create()); }

  StubHost host;
  std::optional<Client> client = *Client::connect(Options(host.address()));
};

TEST_F(CppLayer, AnObjectThatIsDestroyedOrReplacedIsReleasedAfterItsWrites) {
  own("ada").write("sword", {});
  Owned bag = own("ada");
  EXPECT_EQ(bag.snapshot().state, "sword");
  EXPECT_EQ(activate("ada", Claim::fail()).error().owner_label, "game server");
  bag = own("bob");
  EXPECT_EQ(bag.id(), "bob");
  EXPECT_FALSE(own("ada").created());
}

TEST_F(CppLayer, AGrantThatNobodyKeepsIsReleased) {
  client->activate("bag", "ada", Claim::fail().or_create(), {});
  EXPECT_EQ(activate("ada", Claim::wait())->epoch(), 2);
}

TEST_F(CppLayer, DestroyingTheClientFinishesItsWritesAndRunsNoCallback) {
  auto bag = std::make_shared<Owned>(own("ada"));
  for (int i = 1; i <= 200; i++) {
    bag->write(std::to_string(i), [bag](const Result<Saved>&) { ADD_FAILURE(); });
  }
  client.reset();
  host.with_cluster([](ModelCluster& cluster) {
    EXPECT_EQ(cluster.objects["ada"].state, "200");
    EXPECT_FALSE(cluster.is_owned("ada"));
  });
  EXPECT_FALSE(bag->is_owned());
  bag->write("late", [bag](const Result<Saved>&) { ADD_FAILURE(); });
  EXPECT_EQ(bag.use_count(), 1) << "the callbacks are dropped";
}

TEST_F(CppLayer, TheCallbackOfAnEmptyPartyMayHoldTheLastShareOfAnObject) {
  const auto muster_nobody = [this] {
    client->activate_all("bag", {}, Claim::fail(),
                         [leader = std::make_shared<Owned>(own("ada"))](const Result<Party>&) {});
  };
  muster_nobody();
  client->poll();
  muster_nobody();
  client.reset();
  host.with_cluster([](ModelCluster& cluster) { EXPECT_FALSE(cluster.is_owned("ada")); });
}

TEST_F(CppLayer, ClosingTellsOfEveryCallBeforePollGivesFalse) {
  Owned bag = own("ada");
  std::vector<tenure_code> codes;
  const auto note = [&](const auto& result) { codes.push_back(result.code()); };
  bag.write("sword", note);
  client->close([&](const Result<>&) { bag.write("late", note); });
  while (client->poll(1s)) {
  }
  EXPECT_EQ(codes, (std::vector<tenure_code>{TENURE_OK, TENURE_CLOSED}));
}

TEST_F(CppLayer, ACallThatCannotStartFailsAtTheNextPoll) {
  Owned bag = own("ada");
  const Owned moved = std::move(bag);
  tenure_code code = TENURE_OK;
  bag.write("sword", [&](const Result<Saved>& saved) { code = saved.code(); });
  EXPECT_EQ(code, TENURE_OK);
  client->poll();
  EXPECT_EQ(code, TENURE_BAD_HANDLE);
  EXPECT_TRUE(moved.is_owned());
  EXPECT_EQ(activate("bob", Claim::wait().up_to(0x100000001ms)).code(), TENURE_INVALID);
  EXPECT_EQ(Client::connect(Options("")).code(), TENURE_INVALID);
}

TEST_F(CppLayer, AListenerThatComesLateStillHears) {
  Owned bag = own("ada");
  EXPECT_EQ(activate("ada", Claim::wait().up_to(50ms)).code(), TENURE_OWNED);
  int times_wanted = 0;
  bag.on_wanted([&] { times_wanted++; });
  client->poll();
  EXPECT_EQ(times_wanted, 1);

  EXPECT_TRUE(activate("ada", Claim::take()));
  int32_t loss = TENURE_LOSS_NONE;
  bag.on_lost([&](int32_t why) { loss = why; });
  bag.on_wanted([&] { times_wanted++; });
  client->poll();
  EXPECT_EQ(loss, TENURE_LOSS_TAKEN_HERE);
  EXPECT_EQ(times_wanted, 1) << "a lost object is not to be saved";
}

TEST_F(CppLayer, AnOwnerMayIgnoreAWaitAndSaveForATake) {
  Owned bag = own("ada");
  bag.on_taking([&] { bag.write_and_release("sword", {}); });
  EXPECT_EQ(activate("ada", Claim::wait().up_to(50ms)).code(), TENURE_OWNED);
  EXPECT_EQ(activate("ada", Claim::take())->snapshot().state, "sword");
}

TEST_F(CppLayer, APartyHasAnOutcomeForEachAndIsReleasedWithThem) {
  const auto muster = [&](const std::set<std::string>& ids) {
    return *await<Party>(*client, [&](auto done) {
      client->activate_all("bag", ids, Claim::fail().or_create(), done);
    });
  };
  const Owned busy = own("ada");
  Party party = muster({"ada", "bob"});
  EXPECT_EQ(party.at("ada").code(), TENURE_OWNED);
  EXPECT_TRUE(party.at("bob")->is_owned());
  party = muster({});
  EXPECT_TRUE(party.empty());
  EXPECT_EQ(activate("bob", Claim::wait())->epoch(), 2);
}

TEST_F(CppLayer, ACancelledClaimGetsNoGrant) {
  Owned bag = own("ada");
  Ticket ticket{};
  const auto cancelled = await<Owned>(*client, [&](auto done) {
    ticket = client->activate("bag", "ada", Claim::wait(), done);
    bag.release();
    EXPECT_TRUE(client->cancel(ticket));
  });
  EXPECT_EQ(cancelled.code(), TENURE_CANCELLED);
  EXPECT_FALSE(client->cancel(ticket));
  EXPECT_TRUE(activate("ada", Claim::wait()));
}

TEST_F(CppLayer, AChainOfCallbacksDoesNotHoldUpTheFrame) {
  Owned bag = own("ada");
  uint64_t writes = 0;
  Callback<Saved> again;
  const auto write = [&] {
    bag.write("sword", again);
    writes++;
    while (bag.snapshot().version < writes) std::this_thread::yield();
    std::this_thread::sleep_for(1ms);
  };
  again = [&](const Result<Saved>&) {
    if (writes < 50) write();
  };
  write();
  client->poll();
  EXPECT_LE(writes, 3);
}

TEST_F(CppLayer, ACallbackMayThrowOrDestroyTheClient) {
  Owned bag = own("ada");
  bag.write("sword", [](const Result<Saved>&) { throw std::runtime_error("the game's own"); });
  bag.write("shield", [&](const Result<Saved>&) { client.reset(); });
  const auto play = [&] {
    while (client) client->poll(1s);
  };
  EXPECT_THROW(play(), std::runtime_error);
  play();
  EXPECT_FALSE(bag.is_owned());
}

TEST_F(CppLayer, OtherThreadsCallAndDropObjectsWhileOnePolls) {
  int saves = 0;
  std::vector<std::thread> threads;
  for (const char* id : {"ada", "bob", "cy"}) {
    threads.emplace_back([&saves, bag = own(id)]() mutable {
      bag.on_lost([](int32_t) { ADD_FAILURE(); });
      for (uint64_t version = 1; version <= 100; version++) {
        bag.write("sword", [&saves, version](const Result<Saved>& saved) {
          EXPECT_EQ(saved->version, version);
          saves++;
        });
      }
    });
  }
  while (saves < 300) client->poll(1s);
  for (std::thread& thread : threads) thread.join();
}

}  // namespace tenure::test
