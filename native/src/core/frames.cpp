#include "core/frames.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "core/limits.h"

namespace tenure::core {
namespace {

constexpr size_t kLengthBytes = 4;
constexpr size_t kUsualBytes = size_t{32} << 10;

}  // namespace

void append_frame(const google::protobuf::MessageLite& message, std::string& out) {
  const size_t size = message.ByteSizeLong();
  for (int shift = 24; shift >= 0; shift -= 8) out.push_back(static_cast<char>(size >> shift));
  message.AppendToString(&out);
}

FrameReader::Room FrameReader::room() {
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= begin_;
    begin_ = 0;
  }
  buffer_.resize(std::max({buffer_.size(), kUsualBytes, awaited_}));
  return {buffer_.data() + end_, buffer_.size() - end_};
}

void FrameReader::shrink() {
  if (begin_ == end_ && buffer_.size() > kUsualBytes) *this = FrameReader();
}

FrameReader::Result FrameReader::next(Response& response) {
  awaited_ = 0;
  if (end_ - begin_ < kLengthBytes) return Result::kNeedsMore;
  size_t size = 0;
  for (size_t at = 0; at < kLengthBytes; at++) {
    size = size << 8 | static_cast<uint8_t>(buffer_[begin_ + at]);
  }
  if (size > kMaxFrameBytes) return Result::kMalformed;
  if (end_ - begin_ < kLengthBytes + size) {
    awaited_ = kLengthBytes + size;
    return Result::kNeedsMore;
  }
  if (!response.ParseFromArray(buffer_.data() + begin_ + kLengthBytes, static_cast<int>(size))) {
    return Result::kMalformed;
  }
  begin_ += kLengthBytes + size;
  return Result::kResponse;
}

}  // namespace tenure::core
