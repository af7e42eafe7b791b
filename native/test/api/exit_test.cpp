#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>

#include "kit/await.h"
#include "kit/stub_host.h"
#include "tenure.hpp"

namespace tenure::test {

/// Saves from the destructor of a static, which runs after those of the thread's own variables.
class StaticGame {
 public:
  ~StaticGame() {
    bag_.write(bag_.id(), [](const Result<Saved>& saved) {
      std::fprintf(stderr, "last save: %s\n", tenure_code_name(saved.code()));
    });
    client_.close();
    while (client_.poll(std::chrono::seconds(1))) {
    }
  }

  void play() const { EXPECT_TRUE(bag_.created()); }

 private:
  StubHost host_;
  Client client_ = *Client::connect(Options(host_.address()));
  Owned bag_ = *await<Owned>(client_, [this](auto done) {
    client_.activate("bag", "an id that needs memory of its own", Claim::fail().or_create(), done);
  });
};

TEST(ExitDeathTest, AGameSavesAndPollsWhileItsProcessExits) {
  const auto run = [] {
    static StaticGame game;
    game.play();
    std::exit(0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "last save: OK");
}

}  // namespace tenure::test
