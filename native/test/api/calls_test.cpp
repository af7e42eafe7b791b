#include <thread>

#include "api/game.h"
#include "core/failures.h"
#include "core/frames.h"
#include "kit/stub_host.h"

namespace tenure::test {

struct Calls : testing::Test {
  void leave_unanswered(Request::CallCase kind) {
    host.handle(kind, [](ModelCluster&, const Request&, std::string&) {});
  }

  StubHost host;
  Game game{host.address("localhost")};
};

TEST_F(Calls, AnObjectIsCreatedSavedReadAndFoundAgain) {
  const std::string state("a\0\xff", 3);
  const tenure_object bag = game.own("ada");
  EXPECT_TRUE(tenure_is_owned(bag));
  EXPECT_EQ(game.outcome(tenure_write(bag, {state.data(), state.size()}, 42)), TENURE_OK);
  EXPECT_EQ(game.event.tag, 42);
  EXPECT_EQ(game.event.call, TENURE_CALL_WRITE);
  EXPECT_EQ(game.event.object, bag);
  EXPECT_EQ(game.event.version, 1);
  EXPECT_EQ(game.outcome(tenure_read(bag, 0)), TENURE_OK);
  EXPECT_EQ(text_of(game.event.state), state);

  auto info = blank<tenure_object_info>();
  ASSERT_EQ(tenure_describe(bag, &info), TENURE_OK);
  EXPECT_EQ(tenure_free(bag), TENURE_OK);
  game.own("ada");
  EXPECT_EQ(text_of(game.event.state), state);
  EXPECT_EQ(info.flags, TENURE_CREATED);
  EXPECT_EQ(text_of(info.id), "ada") << "what was shown outlasts the handle";
  EXPECT_EQ(text_of(info.state), state);
}

TEST_F(Calls, TheLargestStateIsMintedReadAndDeleted) {
  const std::string state(TENURE_MAX_STATE_BYTES, 'x');
  const tenure_bytes bytes{state.data(), state.size()};
  ASSERT_EQ(game.outcome(tenure_mint(game.client, tenure_text("bag"), &bytes, 0)), TENURE_OK);
  EXPECT_EQ(game.outcome(tenure_read(game.event.object, 0)), TENURE_OK);
  EXPECT_TRUE(text_of(game.event.state) == state);
  EXPECT_EQ(game.outcome(tenure_delete(game.event.object, 0)), TENURE_OK);
  host.with_cluster(
      [](ModelCluster& cluster) { EXPECT_FALSE(cluster.objects.at(cluster.first_minted).exists); });
}

TEST_F(Calls, APrefetchThatIsTurnedAwayIsNoFailure) {
  const auto prefetch = [&] {
    EXPECT_EQ(
        game.outcome(tenure_prefetch(game.client, tenure_text("bag"), tenure_text("ada"), 0, 0)),
        TENURE_OK);
    return game.event.flags;
  };
  EXPECT_EQ(prefetch(), TENURE_ACCEPTED);
  host.handle(Request::kPrefetch, [](ModelCluster&, const Request& request, std::string& out) {
    Response busy = core::failed(OVERLOADED, "busy");
    busy.set_id(request.id());
    core::append_frame(busy, out);
  });
  EXPECT_EQ(prefetch(), 0);
}

TEST_F(Calls, OwnershipEndsBeforeALastSaveReturns) {
  const tenure_object bag = game.own("ada");
  leave_unanswered(Request::kWrite);
  EXPECT_EQ(tenure_write_and_release(bag, tenure_text("sword"), 0), TENURE_OK);
  EXPECT_FALSE(tenure_is_owned(bag));
}

TEST_F(Calls, TheLeaseIsRenewedWhileNobodyPolls) {
  const tenure_object bag = game.own("ada");
  host.handle(Request::kRenew, [](ModelCluster& cluster, const Request& request, std::string& out) {
    cluster.lease.set_position(1);
    core::append_frame(cluster.answer(request), out);
  });
  EXPECT_TRUE(host.comes_true([](ModelCluster& cluster) { return cluster.lease.position() == 1; }));
  EXPECT_TRUE(tenure_is_owned(bag));
}

TEST_F(Calls, WantedAndLostAreEvents) {
  const tenure_object bag = game.own("ada");
  game.start_activating("ada", 0, TENURE_IF_OWNED_TAKE);
  EXPECT_EQ(game.next().kind, TENURE_EVENT_WANTED);
  EXPECT_EQ(game.next().kind, TENURE_EVENT_TAKING);
  EXPECT_EQ(game.next().kind, TENURE_EVENT_LOST);
  EXPECT_EQ(game.event.object, bag);
  EXPECT_EQ(game.event.loss, TENURE_LOSS_TAKEN_HERE);
  EXPECT_TRUE(tenure_is_owned(game.next().object));
  EXPECT_EQ(game.outcome(tenure_write(bag, tenure_text("late"), 0)), TENURE_STALE_EPOCH);
}

TEST_F(Calls, AClaimCancelledAtAnyMomentLeavesNothingOwnedOrMinted) {
  for (uint64_t tag = 0; tag < 200; tag++) {
    tag % 2 == 0 ? game.start_activating("ada", tag)
                 : tenure_mint(game.client, tenure_text("bag"), nullptr, tag);
    std::this_thread::sleep_for(std::chrono::microseconds(tag * tag / 20));
    ASSERT_EQ(game.outcome(tenure_cancel(game.client, tag)), TENURE_CANCELLED);
    EXPECT_EQ(game.event.object, 0);
    EXPECT_EQ(tenure_cancel(game.client, tag), TENURE_NOT_FOUND);
  }
  tenure_free(game.own("ada"));
  EXPECT_TRUE(host.comes_true([](ModelCluster& cluster) {
    return std::none_of(cluster.objects.begin(), cluster.objects.end(), [](const auto& each) {
      return each.second.owner != 0 || (each.second.exists && each.first != "ada");
    });
  }));
}

TEST_F(Calls, AMintThatIsCancelledAtAnyMomentOfClosingIsDeleted) {
  size_t kept = 0;
  for (uint64_t round = 0; round < 60; round++) {
    Game leaving(host.address());
    tenure_mint(leaving.client, tenure_text("bag"), nullptr, 1);
    std::this_thread::sleep_for(std::chrono::microseconds(round * round / 4));
    if (round % 3 == 0) tenure_close(leaving.client, 2);
    if (tenure_cancel(leaving.client, 1) != TENURE_OK) kept++;
    tenure_destroy(std::exchange(leaving.client, 0), 20'000);
  }
  EXPECT_EQ(kept, 20);
  host.with_cluster([&](ModelCluster& cluster) {
    const auto exists = [](const auto& each) { return each.second.exists; };
    EXPECT_EQ(std::count_if(cluster.objects.begin(), cluster.objects.end(), exists), kept);
  });
}

/// The grant of a cancelled mint can delete nothing, but a later one can.
struct LateGrants : Calls, testing::WithParamInterface<ErrorCode> {
  void SetUp() override {
    host.handle(Request::kDelete, [code = GetParam()](ModelCluster& cluster, const Request& request,
                                                      std::string& out) {
      const bool first = request.delete_().epoch() == 1;
      if (first && code == SESSION_EXPIRED) cluster.sessions.erase(request.delete_().session());
      Response answer = first ? core::failed(code, "refused") : cluster.answer(request);
      answer.set_id(request.id());
      core::append_frame(answer, out);
    });
  }

  void expect_no_object_after_closing() {
    tenure_destroy(std::exchange(game.client, 0), 20'000);
    host.with_cluster([](ModelCluster& cluster) {
      EXPECT_FALSE(cluster.objects.at(cluster.first_minted).exists);
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Refused, LateGrants, testing::Values(RULES_UNMET, SESSION_EXPIRED));

TEST_P(LateGrants, OneThatArrivesAfterTheCancelIsDeleted) {
  host.handle(Request::kMint, [client = game.client](ModelCluster& cluster, const Request& request,
                                                     std::string& out) {
    tenure_cancel(client, 1);
    core::append_frame(cluster.answer(request), out);
  });
  ASSERT_EQ(game.outcome(tenure_mint(game.client, tenure_text("bag"), nullptr, 1)),
            TENURE_CANCELLED);
  expect_no_object_after_closing();
}

TEST_P(LateGrants, SoIsOneThatWasYetToBePolled) {
  tenure_mint(game.client, tenure_text("bag"), nullptr, 1);
  // The second claim is sent only once the first is granted, and so after the mint is.
  game.start_activating("ada", 2);
  game.start_activating("ada", 3, TENURE_IF_OWNED_TAKE);
  ASSERT_TRUE(host.comes_true([](ModelCluster& cluster) {
    return cluster.objects[cluster.first_minted].exists && cluster.objects["ada"].epoch > 1;
  }));
  ASSERT_EQ(tenure_cancel(game.client, 1), TENURE_OK);
  expect_no_object_after_closing();
}

TEST_F(Calls, APostIsNotDeniedForTheNumberOfOtherCalls) {
  const tenure_object bag = game.own("ada");
  EXPECT_EQ(game.outcome(tenure_release(bag, 0)), TENURE_OK);
  while (tenure_read(bag, 0) != TENURE_OVERLOADED) {
  }
  const tenure_bytes word = tenure_text("bag");
  EXPECT_EQ(tenure_post(game.client, word, word, word, 1, word, 0), TENURE_UNKNOWN);
}

TEST_F(Calls, ClosingSavesWhatWasWrittenAndEndsEveryOtherCallFirst) {
  const tenure_object bag = game.own("ada");
  leave_unanswered(Request::kActivate);
  game.start_activating("bob", 1);
  tenure_write(bag, tenure_text("one"), 2);
  tenure_write(bag, tenure_text("two"), 3);
  EXPECT_EQ(tenure_close(game.client, 0), TENURE_OK);
  EXPECT_FALSE(tenure_is_owned(bag));
  EXPECT_EQ(tenure_read(bag, 4), TENURE_CLOSED);

  std::vector<std::pair<uint64_t, tenure_code>> ended;
  while (tenure_poll(game.client, 20'000, &game.event) == TENURE_OK) {
    if (game.event.kind == TENURE_EVENT_DONE) ended.emplace_back(game.event.tag, game.event.code);
  }
  EXPECT_EQ(ended,
            (decltype(ended){{2, TENURE_OK}, {3, TENURE_OK}, {1, TENURE_UNKNOWN}, {0, TENURE_OK}}));
  host.with_cluster([](ModelCluster& cluster) { EXPECT_TRUE(cluster.sessions.empty()); });
}

TEST_F(Calls, AMalformedAnswerIsNeverSuccess) {
  // A code of -1 would be TENURE_OK, and a failure with id 0 turns the connection away.
  const auto nonsense = [](const Request& request, int kind) {
    Response response = core::failed(static_cast<ErrorCode>(-1), "nonsense");
    response.set_id(kind == 0 ? request.id() : 0);
    std::string bytes = kind == 2 ? "HTTP/1.1 400" : "";
    core::append_frame(response, bytes);
    return bytes;
  };
  for (int kind = 0; kind < 3; kind++) {
    Game brief(host.address(), 1000);
    const tenure_object bag = brief.own(std::to_string(kind));
    host.handle(Request::kWrite, [=](ModelCluster&, const Request& request, std::string& out) {
      out += nonsense(request, kind);
    });
    EXPECT_EQ(brief.outcome(tenure_write(bag, tenure_text("sword"), 0)), TENURE_UNKNOWN);
  }
}

}  // namespace tenure::test
