// Messages as bytes: each behind its length, as four big-endian bytes.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "tenure/client.pb.h"

namespace tenure::core {

/// What a client sends first on each connection.
constexpr std::string_view kPreamble = "TNC1";

void append_frame(const google::protobuf::MessageLite& message, std::string& out);

/// Cuts a host's bytes into responses. Fill its room, then call `next` until it needs more.
class FrameReader {
 public:
  enum class Result { kResponse, kNeedsMore, kMalformed };

  struct Room {
    char* data;
    size_t size;
  };

  /// Where the next bytes go. It is never empty.
  Room room();
  void filled(size_t bytes) { end_ += bytes; }
  Result next(Response& response);
  /// Gives back what large frames have taken, unless part of one has come. Any room becomes void.
  void shrink();

 private:
  std::vector<char> buffer_;
  /// Unread bytes lie between these.
  size_t begin_ = 0;
  size_t end_ = 0;
  /// The whole size of the frame of which a part has come, if that is known.
  size_t awaited_ = 0;
};

}  // namespace tenure::core
