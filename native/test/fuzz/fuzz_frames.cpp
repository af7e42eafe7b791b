// Any bytes give the same responses, or the same refusal, however they are cut into reads.
#include <cstdint>
#include <cstdlib>

#include "kit/feed.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view stream(reinterpret_cast<const char*>(data) + 1, size - 1);
  if (tenure::test::feed(stream, size) != tenure::test::feed(stream, data[0] + 1)) std::abort();
  return 0;
}
