// What calls take, and what they give.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "tenure.h"

namespace tenure {

/// When an object falls due; nothing for never.
using DueTime = std::optional<std::chrono::system_clock::time_point>;

namespace detail {

/// A time that is not after 1970 has passed, and is taken for neither never nor TENURE_KEEP_DUE.
inline uint64_t ms_of(DueTime when) {
  if (!when) return 0;
  return static_cast<uint64_t>(
      std::max<int64_t>(1, when->time_since_epoch() / std::chrono::milliseconds(1)));
}

inline DueTime due_time_of(uint64_t ms) {
  return ms == 0 ? DueTime() : std::chrono::system_clock::time_point(std::chrono::milliseconds(ms));
}

inline tenure_bytes bytes_of(std::string_view text) { return {text.data(), text.size()}; }

inline std::string copy_of(tenure_bytes bytes) { return {bytes.data, bytes.data + bytes.size}; }

/// A span that does not fit becomes the nearest that does, and never wraps round.
inline uint32_t ms_of(std::chrono::milliseconds span, int64_t least) {
  return static_cast<uint32_t>(std::clamp<int64_t>(span.count(), least, UINT32_MAX));
}

/// A struct of tenure.h as a caller begins it.
template <typename Struct>
Struct blank() {
  Struct made{};
  made.struct_size = sizeof made;
  return made;
}

}  // namespace detail

/// See tenure_options. An empty string gives the default.
struct Options {
  explicit Options(std::string its_hosts) : hosts(std::move(its_hosts)) {}

  std::string hosts;
  std::string group;
  std::string label;
  std::string tls_file;
  std::chrono::milliseconds timeout = std::chrono::seconds(15);
};

/// An object's class and id. It refers to text that need only outlast the call.
struct Name {
  std::string_view class_name;
  std::string_view id;
};

/// What an activation does if the object has an owner, is absent, or is lost.
class Claim {
 public:
  static Claim fail() { return Claim(TENURE_IF_OWNED_FAIL); }
  static Claim wait() { return Claim(TENURE_IF_OWNED_WAIT); }
  static Claim take() { return Claim(TENURE_IF_OWNED_TAKE); }

  [[nodiscard]] Claim or_create() const { return with(TENURE_CREATE); }
  [[nodiscard]] Claim accepting_loss() const { return with(TENURE_ACCEPT_LOSS); }

  /// Bounds the wait for an owner: 30 s by default, and a minute at most.
  [[nodiscard]] Claim up_to(std::chrono::milliseconds patience) const {
    Claim changed = *this;
    changed.raw_.wait_ms = detail::ms_of(patience, 1);
    return changed;
  }

 private:
  friend class Client;

  explicit Claim(int32_t if_owned) { raw_.if_owned = if_owned; }

  Claim with(uint32_t flag) const {
    Claim changed = *this;
    changed.raw_.flags |= flag;
    return changed;
  }

  tenure_claim raw_ = detail::blank<tenure_claim>();
};

/// Every code but TENURE_UNKNOWN and TENURE_CANCELLED says that the call granted and saved nothing.
struct Error {
  tenure_code code = TENURE_OK;
  std::string message;
  /// With TENURE_OWNED.
  std::string owner_label;
  std::string owner_cluster;
  /// When to try again, if the host said.
  std::chrono::milliseconds retry_after{0};
  /// Of a call on several objects: the index of the one that it came from.
  size_t part = 0;

  const char* name() const { return tenure_code_name(code); }
};

/// A value or an Error. Asking for the one that it lacks throws std::bad_variant_access.
template <typename Value = std::monostate>
class [[nodiscard]] Result {
 public:
  Result(Value value) : held_(std::move(value)) {}
  Result(Error error) : held_(std::move(error)) {}

  explicit operator bool() const { return held_.index() == 0; }
  tenure_code code() const { return *this ? TENURE_OK : error().code; }
  const Error& error() const { return std::get<Error>(held_); }

  Value& operator*() & { return std::get<Value>(held_); }
  const Value& operator*() const& { return std::get<Value>(held_); }
  Value operator*() && { return std::get<Value>(std::move(held_)); }
  Value* operator->() { return &**this; }
  const Value* operator->() const { return &**this; }

 private:
  std::variant<Value, Error> held_;
};

/// Takes a call's outcome. It may be empty.
template <typename Value = std::monostate>
using Callback = std::function<void(Result<Value>)>;

/// The outcome of a write.
struct Saved {
  uint64_t version = 0;
  /// Its replicas bend a `prefer` rule.
  bool relaxed = false;
};

/// The outcome of a prefetch.
struct Prefetched {
  /// False if the cluster turned it away.
  bool accepted = false;
};

/// A state and its version.
struct Snapshot {
  uint64_t version = 0;
  std::string state;
  /// Only from a look: names what was seen, for Client::update.
  std::string tag;
  DueTime due_at;
};

/// What an update made.
struct Revision {
  uint64_t version = 0;
  std::string tag;
};

/// A letter in an inbox.
struct ReceivedLetter {
  uint64_t id = 0;
  /// The sender; empty for a post. Of a returned letter, the object that it was meant for.
  std::string from_class;
  std::string from_id;
  std::string body;
  /// Unless TENURE_OK, this object sent it, and it could not be delivered for this reason.
  tenure_code returned = TENURE_OK;
};

/// The outcome of a post.
struct Delivered {
  /// It had been delivered before.
  bool repeat = false;
};

namespace detail {

inline Snapshot snapshot_of(const tenure_event& event) {
  return {event.version, copy_of(event.state), copy_of(event.state_tag),
          due_time_of(event.due_at_ms)};
}

}  // namespace detail

/// Names an activation or a mint, for Client::cancel.
enum class Ticket : uint64_t {};

}  // namespace tenure
