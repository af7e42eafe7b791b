#include "core/patch.h"

#include <google/protobuf/io/coded_stream.h>
#include <gtest/gtest.h>

#include <random>

namespace tenure::test {
namespace {

std::string noise(std::mt19937& random, size_t size, unsigned letters = 256) {
  std::string bytes(size, 0);
  for (char& each : bytes) each = static_cast<char>(random() % letters);
  return bytes;
}

std::string applied(const std::string& base, const Patch& patch) {
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(patch.ops().data()),
                                            static_cast<int>(patch.ops().size()));
  std::string result;
  std::string literal;
  for (uint32_t size = 0, from = 0; in.ReadVarint32(&size);) {
    EXPECT_TRUE(in.ReadString(&literal, static_cast<int>(size)) && in.ReadVarint32(&from) &&
                in.ReadVarint32(&size));
    result += literal + base.substr(from, size);
  }
  return result;
}

}  // namespace

TEST(Patches, AreSmallAndGiveTheNextStateAfterAnyEdits) {
  std::mt19937 random(1);
  for (unsigned round = 0; round < 200; round++) {
    const std::string base = noise(random, 8000 + random() % 9000, 1U << round % 9);
    std::string next = base;
    for (unsigned edit = round % 12; edit > 0; edit--)
      next.replace(random() % (next.size() + 1), random() % 60, noise(random, random() % 60));
    const std::optional<Patch> patch = core::patch_between(base, next);
    ASSERT_TRUE(patch) << round;
    EXPECT_LT(patch->ops().size(), 1500) << round;
    EXPECT_TRUE(applied(base, *patch) == next) << round;
  }
}

TEST(Patches, AreNotMadeOfSmallOrUnlikeStates) {
  std::mt19937 random(1);
  EXPECT_FALSE(core::patch_between(std::string(4095, 'x'), std::string(4095, 'x')));
  EXPECT_FALSE(core::patch_between(noise(random, 4096), noise(random, 4096)));
  EXPECT_FALSE(core::patch_between(noise(random, 4096), noise(random, 200'000)));
}

}  // namespace tenure::test
