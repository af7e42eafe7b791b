#include <optional>

#include "api/game.h"
#include "core/frames.h"
#include "kit/stub_host.h"

namespace tenure::test {

struct DueClaims : testing::Test {
  /// The host keeps every call for due objects waiting.
  DueClaims() {
    host.handle(Request::kDue, [this](ModelCluster&, const Request&, std::string&) { asked++; });
    const auto lease = [](ModelCluster& cluster, const Request& request, std::string& out) {
      Response answer = cluster.answer(request);
      answer.mutable_lease()->set_api_level(4);
      core::append_frame(answer, out);
    };
    host.handle(Request::kOpenSession, lease);
    host.handle(Request::kRenew, lease);
    game.emplace(host.address());
  }

  void start_waiting(uint64_t tag) {
    ASSERT_EQ(tenure_claim_due(game->client, tenure_text("bag"), 60'000, tag), TENURE_OK);
    ASSERT_TRUE(host.comes_true([this](ModelCluster&) { return asked > 0; }));
  }

  int asked = 0;
  StubHost host;
  std::optional<Game> game;
};

TEST_F(DueClaims, AWaitCanBeCancelled) {
  start_waiting(7);
  EXPECT_EQ(game->outcome(tenure_cancel(game->client, 7)), TENURE_CANCELLED);
  EXPECT_EQ(game->event.call, TENURE_CALL_CLAIM_DUE);
}

TEST_F(DueClaims, AWaitFailsWhenItsClientCloses) {
  start_waiting(7);
  EXPECT_EQ(game->outcome(tenure_close(game->client, 8)), TENURE_CLOSED);
  EXPECT_EQ(game->event.tag, 7);
}

}  // namespace tenure::test
