#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "net/event_loop.h"

namespace tenure::net {
namespace {

using namespace std::chrono_literals;

IpAddresses two_addresses() {
  return {asio::ip::make_address("127.0.0.1"), asio::ip::make_address("127.0.0.2")};
}

}  // namespace

TEST(LookUps, ANameKeepsItsAddressesWhileTheResolverIsSilentAndNobodyWaitsForThat) {
  std::promise<void> speak;
  const auto answers_once = [calls = std::make_shared<std::atomic<int>>(0),
                             silence = speak.get_future().share()](const std::string&) {
    if (++*calls > 1) silence.wait();
    return two_addresses();
  };
  IpAddresses found;
  EventLoop loop(nullptr, answers_once);
  loop.names().look_up("eu-1", [&](const IpAddresses&) {
    loop.after(600ms, [&] {
      loop.names().look_up("eu-1", [&](const IpAddresses& again) {
        found = again;
        loop.stop();
      });
    });
  });
  loop.run();
  EXPECT_EQ(found, two_addresses());
}

TEST(LookUps, EachDialBeginsAtAnotherAddress) {
  EventLoop loop(nullptr);
  const IpAddresses first = loop.names().in_turn({"eu", 7400}, two_addresses());
  const IpAddresses second = loop.names().in_turn({"eu", 7400}, two_addresses());
  EXPECT_EQ(second, (IpAddresses{first[1], first[0]}));
  EXPECT_EQ(loop.names().in_turn({"eu", 7400}, two_addresses()), first);
}

}  // namespace tenure::net
