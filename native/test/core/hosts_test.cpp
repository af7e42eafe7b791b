#include <gtest/gtest.h>

#include "kit/rig.h"

namespace tenure::test {
namespace {

/// One shard, whose primary is the host at that index.
void route_to(Rig& rig, int primary) {
  Routes routes;
  routes.set_position(rig.cluster.routes.position() + 1);
  for (const char* host : {"a:1", "b:1", "c:1", "d:1"}) routes.add_hosts(host);
  routes.add_classes()->set_class_name("bag");
  routes.mutable_classes(0)->add_primaries(primary);
  rig.cluster.routes = routes;
}

void announce_primary(Rig& rig, int primary) {
  route_to(rig, primary);
  Response notice;
  *notice.mutable_routes() = rig.cluster.routes;
  Rig::push(rig.sent(Request::kRoutes).front(), notice);
  rig.run(3ms);
}

}  // namespace

TEST(Hosts, AShardIsChosenByTheCrcOfZlib) {
  EXPECT_EQ(core::ObjectName("bag", "123456789").shard(1 << 16), 0xCBF4);
}

TEST(Hosts, AnOpenCallMovesToANewPrimaryAtOnce) {
  Rig rig;
  route_to(rig, 3);
  const Result& bag = rig.activate("ada");
  EXPECT_EQ(rig.sent(Request::kActivate).back().host, "d:1");
  rig.silent = {"d:1"};
  const Result& write = rig.write(bag, "sword");
  announce_primary(rig, 1);
  EXPECT_EQ(write.code(), "OK");
  EXPECT_EQ(rig.sent(Request::kWrite).back().host, "b:1");
}

TEST(Hosts, ThreeInDifferentRacksAreWatched) {
  for (uint64_t seed = 0; seed < 20; seed++) {
    Rig rig(seed);
    route_to(rig, 0);
    for (const uint32_t rack : {1, 1, 2, 3}) rig.cluster.routes.add_racks(rack);
    rig.client();
    std::multiset<std::string> watched;
    for (const Rig::Sent& each : rig.sent(Request::kRoutes)) {
      if (each.request.watch_routes()) watched.insert(each.host);
    }
    EXPECT_EQ(watched.size(), 3);
    EXPECT_EQ(watched.count("a:1") + watched.count("b:1"), 1);
  }
}

TEST(Hosts, InACrowdItKeepsToAFew) {
  for (uint64_t seed = 0; seed < 20; seed++) {
    Rig rig(seed);
    route_to(rig, 3);
    rig.cluster.routes.set_most_hosts(2);
    const Result& bag = rig.activate("ada");
    rig.run(5s);
    const size_t earlier = rig.sent(Request::kRenew).size();
    std::set<std::string> used;
    for (int save = 0; save < 10; save++) {
      EXPECT_EQ(rig.write(bag, "sword").code(), "OK");
      used.insert(rig.sent(Request::kWrite).back().host);
      rig.run(3s);
    }
    const std::vector<Rig::Sent> renewals = rig.sent(Request::kRenew);
    for (size_t at = earlier; at < renewals.size(); at++) used.insert(renewals[at].host);
    for (const Rig::Sent& each : rig.sent(Request::kRoutes)) {
      if (each.request.watch_routes()) used.insert(each.host);
    }
    EXPECT_EQ(used.size(), 2) << seed;

    rig.silent = used;
    const Result& write = rig.write(bag, "shield");
    rig.run(5s);
    EXPECT_EQ(write.code(), "OK") << seed;
  }
}

TEST(Hosts, OneThatAnswersIsEnoughToKeepASessionAndSave) {
  for (uint64_t seed = 0; seed < 20; seed++) {
    Rig rig(seed);
    route_to(rig, 0);
    const Result& bag = rig.activate("ada");
    rig.silent = {"a:1", "b:1", "c:1"};
    const Result& write = rig.write(bag, "sword");
    rig.run(2s);
    EXPECT_EQ(write.code(), "OK") << seed;
    rig.run(1min);
    EXPECT_TRUE(bag.is_owned()) << seed;
  }
}

TEST(Hosts, RenewalsDoNotQueueBehindStates) {
  Rig rig;
  rig.options.seeds = {"a:1"};
  rig.ignore(Request::kWrite);
  rig.write(rig.activate("ada"), "sword");
  rig.run(3s);
  EXPECT_NE(rig.sent(Request::kRenew).at(0).socket, rig.sent(Request::kWrite).at(0).socket);
}

TEST(Hosts, RenewalsDoNotQueueBehindLooksPostsOrInboxes) {
  for (const auto kind : {Request::kLook, Request::kPost, Request::kInbox}) {
    Rig rig;
    rig.options.seeds = {"a:1"};
    rig.ignore(kind);
    const Result& bag = rig.activate("ada");
    rig.call([&](const core::Reply& reply) {
      if (kind == Request::kInbox) return bag.holding->inbox(reply);
      const auto request = std::make_shared<Request>();
      if (kind == Request::kLook) request->mutable_look()->set_id("bob");
      if (kind == Request::kPost) request->mutable_post()->set_body("coins");
      rig.client().ask(request, reply);
    });
    rig.run(3s);
    EXPECT_NE(rig.sent(Request::kRenew).at(0).socket, rig.sent(kind).at(0).socket) << kind;
  }
}

TEST(Hosts, StatesPastTheWindowWaitUntilEarlierOnesHaveArrived) {
  Rig rig;
  rig.options.seeds = {"a:1"};
  rig.ignore(Request::kWrite);
  for (const char* id : {"ada", "bob", "cy"})
    rig.write(rig.activate(id), std::string(2 << 20, 'x'));
  EXPECT_EQ(rig.sent(Request::kWrite).size(), 2);
  rig.run(300ms);
  EXPECT_EQ(rig.sent(Request::kWrite).size(), 3);
}

TEST(Hosts, AStrangerThatTakesOverAnAddressIsSentOnlyPings) {
  Rig rig;
  route_to(rig, 0);
  const Result& bag = rig.activate("ada");
  rig.strangers["a:1"].name = "us";
  Rig::hang_up(rig.sent(Request::kActivate).back());
  for (int i = 0; i < 20; i++) {
    rig.write(bag, "sword");
    rig.run(1s);
  }
  for (const auto kind : {Request::kWrite, Request::kRenew}) {
    for (const Rig::Sent& each : rig.sent(kind)) EXPECT_NE(each.host, "a:1");
  }
  EXPECT_EQ(rig.cluster.objects["ada"].version, 20);
}

TEST(Hosts, ALoneSeedIsNotBelieved) {
  Rig rig;
  rig.silent = {"b:1", "c:1"};
  const Result& bag = rig.activate("ada");
  rig.run(20s);
  ASSERT_EQ(bag.code(), "UNAVAILABLE");
  EXPECT_NE(bag.verdict->failure().message().find("name the group"), std::string::npos);
  EXPECT_TRUE(rig.sent(Request::kOpenSession).empty());
}

TEST(Hosts, ANamedGroupOutweighsAMajorityOfStrangers) {
  Rig rig;
  rig.options.group = "g1";
  rig.strangers["a:1"].group = rig.strangers["b:1"].group = "g2";
  rig.activate("ada");
  rig.run(2s);
  EXPECT_TRUE(rig.cluster.is_owned("ada"));
}

TEST(Hosts, AGroupThatIsFoundedAnewIsAStranger) {
  Rig rig;
  rig.client();
  rig.cluster.sessions.clear();
  rig.cluster.group = "g2";
  const Result& bag = rig.activate("ada");
  rig.run(20s);
  EXPECT_EQ(bag.code(), "UNAVAILABLE");
}

TEST(Hosts, AWriteThatWasSentToTheLastPrimaryMayHaveBeenSaved) {
  Rig rig;
  route_to(rig, 3);
  rig.lose_answers(Request::kWrite);
  const Result& write = rig.write(rig.activate("ada"), "sword");
  rig.always_answer(Request::kWrite, failed(RULES_UNMET, "full"));
  announce_primary(rig, 1);
  EXPECT_EQ(write.code(), "UNKNOWN");
}

TEST(Hosts, EachForgottenConnectionCostsASaveAboutASecond) {
  Rig rig;
  route_to(rig, 3);
  const Result& bag = rig.activate("ada");
  for (int drop = 0; drop < 8; drop++) {
    rig.forgotten_before = rig.clock().now();
    const Result& write = rig.write(bag, std::string(drop % 2 == 0 ? 10 : 200'000, 'x'));
    rig.run(1100ms);
    ASSERT_EQ(write.code(), "OK") << drop;
    rig.run(3s);
  }
  EXPECT_TRUE(bag.is_owned());
}

TEST(Hosts, APathThatDropsLargePacketsDelaysOneSave) {
  Rig rig;
  route_to(rig, 3);
  const Result& bag = rig.activate("ada");
  const std::string primary = rig.sent(Request::kActivate).back().host;
  rig.narrow.insert(primary);
  for (int saves = 0; saves < 40; saves++) {
    const Result& write = rig.write(bag, std::string(2000, 'x'));
    rig.run(saves == 0 ? 1600ms : 50ms);
    ASSERT_EQ(write.code(), "OK") << saves;
    rig.run(500ms);
  }

  rig.narrow.clear();
  for (int saves = 0; saves < 24; saves++) {
    rig.write(bag, std::string(2000, 'x'));
    rig.run(500ms);
  }
  EXPECT_EQ(rig.sent(Request::kWrite).back().host, primary);
}

TEST(Hosts, APathThatFailsAgainSoonAfterAnOutageIsLeftAsQuickly) {
  Rig rig;
  route_to(rig, 3);
  const Result& bag = rig.activate("ada");
  const std::string primary = rig.sent(Request::kActivate).back().host;
  for (int saves = 0; saves < 48; saves++) {
    if (saves % 16 == 0) rig.narrow.insert(primary);
    if (saves % 16 == 8) rig.narrow.clear();
    const Result& write = rig.write(bag, std::string(2000, 'x'));
    rig.run(1600ms);
    ASSERT_EQ(write.code(), "OK") << saves;
  }
}

TEST(Hosts, OneThatIsNotYetVettedCannotAnswerACall) {
  Rig rig;
  rig.options.seeds = {"a:1"};
  rig.ignore(Request::CALL_NOT_SET);
  const Result& opened =
      rig.call([&](const core::Reply& reply) { rig.client().await_session(reply); });
  Request guessed;
  guessed.set_id(2);
  guessed.mutable_open_session();
  Rig::push(rig.sent(Request::CALL_NOT_SET).back(), rig.cluster.answer(guessed));
  EXPECT_EQ(opened.code(), "PENDING");
}

}  // namespace tenure::test
