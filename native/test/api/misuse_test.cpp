#include <array>
#include <atomic>
#include <thread>

#include "api/game.h"
#include "kit/stub_host.h"

namespace tenure::test {
namespace {

std::vector<tenure_code> use_as_object(uint64_t handle) {
  auto info = blank<tenure_object_info>();
  return {tenure_describe(handle, &info),
          tenure_write(handle, tenure_text("x"), 0),
          tenure_read(handle, 0),
          tenure_write_and_release(handle, {}, 0),
          tenure_release(handle, 0),
          tenure_delete(handle, 0),
          tenure_free(handle)};
}

std::vector<tenure_code> use_as_client(uint64_t handle) {
  const tenure_bytes name = tenure_text("x");
  auto event = blank<tenure_event>();
  return {tenure_activate(handle, name, name, nullptr, 0),
          tenure_mint(handle, name, nullptr, 0),
          tenure_prefetch(handle, name, name, 0, 0),
          tenure_cancel(handle, 0),
          tenure_poll(handle, 0, &event),
          tenure_close(handle, 0),
          tenure_destroy(handle, 0)};
}

}  // namespace

struct Misuse : testing::Test {
  StubHost host;
  Game game{host.address()};
  const std::vector<tenure_code> all_bad = std::vector<tenure_code>(7, TENURE_BAD_HANDLE);
};

TEST_F(Misuse, AHandleThatHasEndedOrIsOfAnotherKindIsRefused) {
  const tenure_object freed = game.own("ada");
  const tenure_object kept = game.own("bob");
  tenure_free(freed);
  for (const uint64_t handle : {uint64_t{0}, UINT64_MAX, freed, game.client}) {
    EXPECT_EQ(use_as_object(handle), all_bad);
    EXPECT_FALSE(tenure_is_owned(handle));
  }
  EXPECT_EQ(use_as_client(kept), all_bad);
  EXPECT_EQ(tenure_destroy(game.client, 0), TENURE_OK);
  EXPECT_EQ(use_as_object(kept), all_bad);
  EXPECT_EQ(use_as_client(game.client), all_bad);
}

TEST_F(Misuse, BadOptionsAreRefusedWithTheirReason) {
  for (const char* hosts :
       {"", ",", "eu-1", ":7400", "eu-1:", "eu-1:0", "eu-1:65536", "http://eu-1:7400"}) {
    EXPECT_EQ(Game(hosts).connected, TENURE_INVALID) << hosts;
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "host:port", tenure_last_error());
  }
  EXPECT_EQ(Game(host.address(), UINT32_MAX).connected, TENURE_INVALID);
  auto options = blank<tenure_options>();
  tenure_client client = 0;
  EXPECT_EQ(tenure_connect(nullptr, 0, &client), TENURE_INVALID);
  EXPECT_EQ(tenure_connect(&options, 0, &client), TENURE_INVALID);
  const std::string address = host.address();
  options.hosts = address.c_str();
  EXPECT_EQ(tenure_connect(&options, 0, nullptr), TENURE_INVALID);
  options.group = "Prod";
  EXPECT_EQ(tenure_connect(&options, 0, &client), TENURE_INVALID);
}

TEST_F(Misuse, AnIdMustBeWholeUnicode) {
  for (const char* id :
       {"", "\xff", "\x80", "a\xe2\x82", "\xc0\xaf", "\xed\xa0\xbd", "\xf4\x90\x80\x80"}) {
    EXPECT_EQ(game.start_activating(id), TENURE_INVALID);
  }
  EXPECT_EQ(game.start_activating(std::string(257, 'x')), TENURE_TOO_LARGE);
  EXPECT_TRUE(tenure_is_owned(game.own("\xc3\xa9\xe2\x82\xac\xf0\x9f\x97\xa1")));
}

TEST_F(Misuse, ABadClaimIsRefused) {
  constexpr uint32_t kSize = sizeof(tenure_claim);
  for (const tenure_claim claim : {tenure_claim{},
                                   {kSize, 3, 0, 0},
                                   {kSize, -1, 0, 0},
                                   {kSize, 0, 4, 0},
                                   {kSize, 1, 0, 60'001}}) {
    EXPECT_EQ(tenure_activate(game.client, tenure_text("bag"), tenure_text("ada"), &claim, 0),
              TENURE_INVALID);
  }
}

TEST_F(Misuse, AStructOfALaterReleaseWorksUnlessItsNewFieldIsSet) {
  struct Later {
    tenure_claim claim;
    uint32_t more;
  } later{{sizeof(Later), 0, 0, 0}, 0};
  const auto activate = [&] {
    return tenure_activate(game.client, tenure_text("bag"), tenure_text("ada"), &later.claim, 0);
  };
  EXPECT_EQ(activate(), TENURE_OK);
  later.more = 1;
  EXPECT_EQ(activate(), TENURE_INVALID);
}

TEST_F(Misuse, ABadStateIsRefusedAndOnlyALastSaveLetsGo) {
  const tenure_object bag = game.own("ada");
  EXPECT_EQ(tenure_write(bag, {nullptr, 1}, 0), TENURE_INVALID);
  EXPECT_EQ(tenure_write(bag, {"x", SIZE_MAX}, 0), TENURE_TOO_LARGE);
  EXPECT_EQ(game.outcome(tenure_write(bag, {nullptr, 0}, 0)), TENURE_OK);
  EXPECT_EQ(tenure_write_and_release(bag, {"x", TENURE_MAX_STATE_BYTES + 1}, 0), TENURE_TOO_LARGE);
  EXPECT_FALSE(tenure_is_owned(bag));
  EXPECT_TRUE(host.comes_true([](ModelCluster& cluster) { return !cluster.is_owned("ada"); }));
}

TEST_F(Misuse, ABadPollLosesNoEvent) {
  game.start_activating("ada");
  tenure_cancel(game.client, 0);
  tenure_event unsized{};
  EXPECT_EQ(tenure_poll(game.client, 0, &unsized), TENURE_INVALID);
  EXPECT_EQ(tenure_poll(game.client, 0, nullptr), TENURE_INVALID);
  EXPECT_EQ(game.next().code, TENURE_CANCELLED);
}

TEST_F(Misuse, EveryCodeHasAName) {
  EXPECT_STREQ(tenure_code_name(TENURE_STALE_EPOCH), "STALE_EPOCH");
  EXPECT_STREQ(tenure_code_name(INT32_MIN), "UNRECOGNIZED");
}

TEST_F(Misuse, ThreadsMayUseHandlesWhileOthersEndThem) {
  std::atomic<tenure_object> latest = 0;
  const auto play = [&](const std::string& id) {
    auto event = blank<tenure_event>();
    for (uint64_t turn = 0; game.start_activating(id, turn) == TENURE_OK; turn++) {
      if (turn % 3 == 0) tenure_cancel(game.client, turn);
      while (tenure_poll(game.client, 1, &event) == TENURE_OK && event.kind != TENURE_EVENT_NONE) {
        if (event.call == TENURE_CALL_ACTIVATE) use_as_object(latest = event.object);
        if (tenure_is_owned(latest) != 0) use_as_object(latest);
      }
    }
  };
  std::array threads{std::thread(play, "ada"), std::thread(play, "ada"), std::thread(play, "bob")};
  EXPECT_TRUE(
      host.comes_true([](ModelCluster& cluster) { return cluster.objects["ada"].epoch > 200; }));
  EXPECT_EQ(tenure_destroy(game.client, 0), TENURE_OK);
  for (std::thread& each : threads) each.join();
}

}  // namespace tenure::test
