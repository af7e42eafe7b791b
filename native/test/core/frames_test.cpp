#include "core/frames.h"

#include <gtest/gtest.h>

#include "core/limits.h"
#include "kit/feed.h"

namespace tenure::test {

TEST(Frames, ComeOutWholeHoweverTheBytesAreCut) {
  std::string stream;
  std::vector<std::string> sent;
  for (const size_t size : {size_t{0}, size_t{70'000}, size_t{3}, size_t{32'760}}) {
    Response response;
    response.mutable_contents()->set_state(std::string(size, 'x'));
    core::append_frame(response, stream);
    sent.push_back(response.SerializeAsString());
  }
  for (const size_t piece : {1, 3, 4096, 1 << 20}) EXPECT_EQ(feed(stream, piece), sent);
}

TEST(Frames, TheLargestStateFits) {
  Response response;
  response.mutable_grant()->set_state(std::string(core::kMaxStateBytes, 'x'));
  std::string stream;
  core::append_frame(response, stream);
  EXPECT_TRUE(feed(stream, 1 << 16).at(0) == response.SerializeAsString());
}

TEST(Frames, AnotherProtocolAndBadProtobufAreMalformed) {
  const std::vector<std::string> malformed{kMalformed};
  EXPECT_EQ(feed("HTTP/1.1 400 Bad Request", 100), malformed);
  EXPECT_EQ(feed(std::string("\0\0\0\2\x12\x7f", 6), 100), malformed);
}

}  // namespace tenure::test
