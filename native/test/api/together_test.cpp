#include <vector>

#include "api/game.h"
#include "kit/stub_host.h"

namespace tenure::test {

struct Together : testing::Test {
  tenure_code start(const std::vector<std::string>& ids, int32_t if_owned, uint64_t tag = 0) const {
    std::vector<tenure_name> names;
    for (const std::string& id : ids) names.push_back({tenure_text("bag"), {id.data(), id.size()}});
    const tenure_claim claim{sizeof claim, if_owned, TENURE_CREATE, 0};
    return tenure_activate_together(game.client, names.data(), names.size(), &claim, tag);
  }

  bool is_granted_and_freed(const std::string& id) {
    return host.comes_true([&](ModelCluster& cluster) {
      return cluster.objects[id].epoch > 0 && !cluster.is_owned(id);
    });
  }

  StubHost host;
  Game game{host.address()};
};

TEST_F(Together, GivesAHandleForEachInTheOrderAsked) {
  std::vector<std::string> ids;
  for (int i = 100; i > 0; i--) ids.push_back(std::to_string(i));
  ASSERT_EQ(game.outcome(start(ids, TENURE_IF_OWNED_FAIL)), TENURE_OK);
  EXPECT_EQ(game.event.call, TENURE_CALL_ACTIVATE_TOGETHER);
  ASSERT_EQ(game.event.object_count, ids.size());
  for (size_t i = 0; i < ids.size(); i++) {
    auto info = blank<tenure_object_info>();
    ASSERT_EQ(tenure_describe(game.event.objects[i], &info), TENURE_OK);
    EXPECT_EQ(text_of(info.id), ids[i]);
    EXPECT_TRUE(tenure_is_owned(game.event.objects[i]));
  }
}

TEST_F(Together, ARefusalNamesItsObjectAndReleasesTheOthers) {
  game.own("bob");
  EXPECT_EQ(game.outcome(start({"cy", "ada", "bob"}, TENURE_IF_OWNED_FAIL)), TENURE_OWNED);
  EXPECT_EQ(game.event.part, 2);
  EXPECT_EQ(game.event.objects, nullptr);
  EXPECT_TRUE(is_granted_and_freed("ada"));
}

TEST_F(Together, CancellingAWaitReleasesWhatItHolds) {
  const tenure_object bob = game.own("bob");
  ASSERT_EQ(start({"ada", "bob", "cy"}, TENURE_IF_OWNED_WAIT, 7), TENURE_OK);
  EXPECT_EQ(game.next().kind, TENURE_EVENT_WANTED);
  EXPECT_EQ(game.outcome(tenure_cancel(game.client, 7)), TENURE_CANCELLED);
  EXPECT_TRUE(is_granted_and_freed("ada"));
  EXPECT_TRUE(tenure_is_owned(bob));
}

TEST_F(Together, CancellingBeforeTheEventIsPolledReleasesEveryGrant) {
  ASSERT_EQ(start({"ada", "bob"}, TENURE_IF_OWNED_FAIL, 7), TENURE_OK);
  ASSERT_TRUE(host.comes_true(
      [](ModelCluster& cluster) { return cluster.is_owned("ada") && cluster.is_owned("bob"); }));
  EXPECT_EQ(game.outcome(tenure_cancel(game.client, 7)), TENURE_CANCELLED);
  EXPECT_TRUE(is_granted_and_freed("ada"));
  EXPECT_TRUE(is_granted_and_freed("bob"));
}

TEST_F(Together, AWaitEndsWithItsClient) {
  game.own("bob");
  ASSERT_EQ(start({"ada", "bob"}, TENURE_IF_OWNED_WAIT), TENURE_OK);
  EXPECT_EQ(game.next().kind, TENURE_EVENT_WANTED);
  EXPECT_EQ(tenure_destroy(std::exchange(game.client, 0), 5000), TENURE_OK);
  host.with_cluster([](ModelCluster& cluster) { EXPECT_FALSE(cluster.is_owned("ada")); });
}

TEST_F(Together, BadListsClaimNothing) {
  EXPECT_EQ(start({}, TENURE_IF_OWNED_FAIL), TENURE_INVALID);
  EXPECT_EQ(start({"ada", "bob", "ada"}, TENURE_IF_OWNED_FAIL), TENURE_INVALID);
  EXPECT_EQ(start({"ada", "\xff"}, TENURE_IF_OWNED_FAIL), TENURE_INVALID);
  EXPECT_EQ(start(std::vector<std::string>(101, "ada"), TENURE_IF_OWNED_FAIL), TENURE_TOO_LARGE);
  EXPECT_EQ(tenure_activate_together(game.client, nullptr, 2, nullptr, 0), TENURE_INVALID);
  game.own("ada");
  host.with_cluster([](ModelCluster& cluster) { EXPECT_EQ(cluster.objects["ada"].epoch, 1); });
}

}  // namespace tenure::test
