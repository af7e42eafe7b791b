#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "core/frames.h"

namespace tenure::test {

constexpr const char* kMalformed = "malformed";

/// Gives a reader the stream, so many bytes at a time. Returns each response's bytes, and last
/// kMalformed if the reader said so.
inline std::vector<std::string> feed(std::string_view stream, size_t piece) {
  using Result = core::FrameReader::Result;
  core::FrameReader reader;
  std::vector<std::string> read;
  while (!stream.empty()) {
    reader.shrink();
    const core::FrameReader::Room room = reader.room();
    const size_t bytes = stream.copy(room.data, std::min(room.size, piece));
    stream.remove_prefix(bytes);
    reader.filled(bytes);
    Response response;
    Result result = reader.next(response);
    for (; result == Result::kResponse; result = reader.next(response))
      read.push_back(response.SerializeAsString());
    if (result == Result::kMalformed) {
      read.emplace_back(kMalformed);
      break;
    }
  }
  return read;
}

}  // namespace tenure::test
