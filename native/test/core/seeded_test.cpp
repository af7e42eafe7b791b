// Random calls against hosts that lose, delay and refuse at random. A seed repeats its run.
#include <gtest/gtest.h>

#include "kit/random_game.h"

namespace tenure::test {
namespace {

/// Notes in `saved` each state that the cluster accepts.
void misbehave(Rig& rig, const Rig::Sent& sent, uint64_t one_in, std::set<std::string>& saved) {
  const uint64_t fault = one_in == 0 ? UINT64_MAX : rig.random_below(6 * one_in);
  if (fault == 0) return;
  if (fault == 1) {
    Rig::answer(sent, failed(rig.random_below(2) == 0 ? OVERLOADED : UNAVAILABLE, "not now"));
    return;
  }
  const Response answer = rig.cluster.answer(sent.request);
  if (answer.has_written()) saved.insert(sent.request.write().state());
  if (fault == 2) {
    Rig::hang_up(sent);
  } else if (fault == 3) {
    Rig::answer(sent, failed(UNKNOWN, "the primary went away"));
  } else if (fault == 4) {
    rig.after(std::chrono::milliseconds(rig.random_below(20'000)),
              [sent, answer] { Rig::answer(sent, answer); });
  } else {
    Rig::answer(sent, answer);
  }
}

void check_writes(const RandomGame& game, const std::set<std::string>& saved) {
  for (const auto& [state, write] : game.writes) {
    if (write->code() == "UNKNOWN") continue;
    EXPECT_EQ(saved.count(state) != 0, write->code() == "OK") << write->code();
  }
}

void run_seed(uint64_t seed, std::map<std::string, int>& outcomes) {
  std::set<std::string> saved;
  uint64_t one_in = 1 + seed % 3;
  Rig rig(seed);
  for (int kind = Request::kActivate; kind <= Request::kCloseSession; kind++) {
    rig.handlers[static_cast<Request::CallCase>(kind)] = [&](const Rig::Sent& sent) {
      misbehave(rig, sent, one_in, saved);
    };
  }
  RandomGame game(rig, [&](uint64_t bound) { return rig.random_below(bound); });
  for (int step = 0; step < 300; step++) game.step();
  one_in = 0;
  rig.run(2min);

  check_writes(game, saved);
  for (const Result* call : game.calls) outcomes[call->code()]++;
  std::map<std::string, uint64_t> believed;
  for (const Result* claim : game.claims) {
    outcomes[claim->code()]++;
    if (claim->is_owned())
      believed[claim->holding->ownership().name.id()] = claim->holding->ownership().epoch;
  }
  std::map<std::string, uint64_t> granted;
  for (const auto& [id, record] : rig.cluster.objects) {
    if (rig.cluster.is_owned(id)) granted[id] = record.epoch;
  }
  EXPECT_EQ(believed, granted) << "the client holds just what it was granted";
  EXPECT_EQ(outcomes["PENDING"], 0);
}

}  // namespace

TEST(Seeded, EveryCallGetsOneTrueVerdictAndNoGrantIsLeftBehind) {
  std::map<std::string, int> outcomes;
  // With --gtest_shuffle, each repeat has other seeds.
  const uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 100 : 0;
  for (uint64_t seed = first; seed < first + 100 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    run_seed(seed, outcomes);
  }
  for (const char* code : {"OK", "UNKNOWN", "OWNED", "SESSION_EXPIRED", "UNAVAILABLE"}) {
    EXPECT_GT(outcomes[code], 0) << code << " was never reached";
  }
}

}  // namespace tenure::test
