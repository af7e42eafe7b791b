// The same search as in BlockMatcher.java. What the two states begin and end with is copied.
// Between that, the base's blocks are looked up by their hashes, and each match is extended.
#include "core/patch.h"

#include <zlib.h>

#include <cstring>
#include <string>
#include <vector>

#include "core/saves.h"

namespace tenure::core {
namespace {

constexpr size_t kLeastStateBytes = size_t{4} << 10;
constexpr size_t kBlock = 16;
/// A change this short is not worth an index.
constexpr size_t kShortBytes = 256;
/// Compressed or encrypted states match nowhere, which a few places show.
constexpr size_t kProbes = 32;
constexpr size_t kLeastHits = 8;

uint64_t word(std::string_view bytes, size_t at) {
  uint64_t value = 0;
  std::memcpy(&value, bytes.data() + at, sizeof value);
  return value;
}

class BlockMatcher {
 public:
  BlockMatcher(std::string_view base, std::string_view next) : base_(base), next_(next) {}

  std::optional<std::string> ops(size_t most_bytes) {
    copy(0, 0, match_after(0, 0, next_.size()));
    const size_t tail = match_before(base_.size(), next_.size());
    const size_t end = next_.size() - tail;
    if (end - made_ > kShortBytes) {
      index();
      if ((end - made_ > most_bytes && !seems_alike(end)) || !match_up_to(end, most_bytes))
        return std::nullopt;
    }
    copy(end, base_.size() - tail, tail);
    if (ops_.size() > most_bytes) return std::nullopt;
    return std::move(ops_);
  }

 private:
  void index() {
    size_t slots = 1;
    while (slots <= base_.size() / kBlock) slots *= 2;
    blocks_.resize(slots);
    for (size_t block = base_.size() / kBlock; block-- > 0;)
      blocks_[slot(base_, block * kBlock)] = static_cast<uint32_t>(block * kBlock);
  }

  bool seems_alike(size_t end) const {
    const size_t step = (end - made_) / kProbes;
    size_t hits = 0;
    for (size_t probe = 0; probe < kProbes; probe++) {
      size_t at = made_ + probe * step;
      const size_t last = at + kBlock;
      while (at < last && !find(at)) at++;
      hits += at < last ? 1 : 0;
    }
    return hits >= kLeastHits;
  }

  bool match_up_to(size_t end, size_t most_bytes) {
    size_t at = made_;
    const auto fits = [&] { return ops_.size() + at - made_ <= most_bytes; };
    while (at + kBlock <= end && fits()) {
      if (const auto from = find(at)) {
        const size_t before = match_before(*from, at);
        copy(at - before, *from - before, before + match_after(*from, at, end));
        at = made_;
      } else {
        at++;
      }
    }
    return fits();
  }

  /// Where the base has the block at this place. An edit in place shifts nothing.
  std::optional<size_t> find(size_t at) const {
    const size_t in_place = copied_to_ + (at - made_);
    if (is_same_block(in_place, at)) return in_place;
    const size_t from = blocks_[slot(next_, at)];
    return is_same_block(from, at) ? std::optional(from) : std::nullopt;
  }

  bool is_same_block(size_t from, size_t at) const {
    return from + kBlock <= base_.size() && word(base_, from) == word(next_, at) &&
           word(base_, from + 8) == word(next_, at + 8);
  }

  size_t slot(std::string_view bytes, size_t at) const {
    const uint64_t mixed = word(bytes, at) * 0x9E3779B97F4A7C15 + word(bytes, at + 8);
    return ((mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 >> 40) & (blocks_.size() - 1);
  }

  size_t match_after(size_t from, size_t at, size_t end) const {
    const size_t most = std::min(base_.size() - from, end - at);
    size_t same = 0;
    while (same + 8 <= most && word(base_, from + same) == word(next_, at + same)) same += 8;
    while (same < most && base_[from + same] == next_[at + same]) same++;
    return same;
  }

  size_t match_before(size_t from, size_t at) const {
    const size_t most = std::min(from, at - made_);
    size_t same = 0;
    while (same + 8 <= most && word(base_, from - same - 8) == word(next_, at - same - 8))
      same += 8;
    while (same < most && base_[from - same - 1] == next_[at - same - 1]) same++;
    return same;
  }

  /// Whatever lies before `at`, and is not yet made, goes as it is.
  void copy(size_t at, size_t from, size_t length) {
    varint(at - made_);
    ops_.append(next_.substr(made_, at - made_));
    varint(from);
    varint(length);
    made_ = at + length;
    copied_to_ = from + length;
  }

  void varint(size_t value) {
    for (; value >= 0x80; value >>= 7) ops_.push_back(static_cast<char>(value | 0x80));
    ops_.push_back(static_cast<char>(value));
  }

  const std::string_view base_;
  const std::string_view next_;
  std::string ops_;
  /// By hash, the offset of the first such block.
  std::vector<uint32_t> blocks_;
  /// The ops so far make this much of the next state.
  size_t made_ = 0;
  /// Where the last copy ended in the base.
  size_t copied_to_ = 0;
};

}  // namespace

std::optional<Patch> patch_between(std::string_view base, std::string_view next) {
  if (std::min(base.size(), next.size()) < kLeastStateBytes) return std::nullopt;
  std::optional<std::string> ops = BlockMatcher(base, next).ops(next.size() / 2);
  if (!ops) return std::nullopt;
  Patch patch;
  patch.set_ops(std::move(*ops));
  patch.set_length(static_cast<uint32_t>(next.size()));
  patch.set_crc32(
      static_cast<uint32_t>(crc32_z(0, reinterpret_cast<const Bytef*>(next.data()), next.size())));
  return patch;
}

std::shared_ptr<Request> shrunk(std::shared_ptr<Request> request, std::string_view base) {
  if (!request->has_write() && request->transact().parts_size() != 1) return request;
  std::optional<Patch> patch = patch_between(base, write_of(*request).state());
  if (!patch) return request;
  // The state steps aside, so that it is not copied.
  std::string state = std::move(*write_in(*request).mutable_state());
  write_in(*request).clear_state();
  auto copy = std::make_shared<Request>(*request);
  write_in(*request).set_state(std::move(state));
  *write_in(*copy).mutable_patch() = std::move(*patch);
  return copy;
}

}  // namespace tenure::core
