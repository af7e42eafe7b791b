#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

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

TEST(Sockets, NoneStaysOpenInAChildProcess) {
  const StubHost host;
  Client client = *Client::connect(Options(host.address()));
  ASSERT_TRUE(await<Owned>(
      client, [&](auto done) { client.activate("bag", "ada", Claim::fail().or_create(), done); }));

  int found = 0;
  for (int descriptor = 0; descriptor < 1024; descriptor++) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
        host.address() == "127.0.0.1:" + std::to_string(ntohs(peer.sin_port))) {
      found++;
      EXPECT_NE(fcntl(descriptor, F_GETFD) & FD_CLOEXEC, 0);
    }
  }
  EXPECT_GT(found, 0);
}

}  // namespace tenure::test
