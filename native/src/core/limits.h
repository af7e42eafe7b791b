// The protocol's limits, as in Limits.java.
#pragma once

#include <chrono>
#include <cstddef>

namespace tenure::core {

constexpr size_t kMaxStateBytes = size_t{4} << 20;
constexpr size_t kMaxFrameBytes = kMaxStateBytes + (size_t{64} << 10);
constexpr size_t kMaxIdBytes = 256;
constexpr size_t kMaxLabelBytes = 256;
constexpr size_t kMaxAtomicObjects = 8;
constexpr size_t kMaxJointObjects = 100;
constexpr size_t kMaxTransactionBytes = kMaxStateBytes + (size_t{32} << 10);
constexpr size_t kMaxLetterBytes = size_t{16} << 10;
constexpr size_t kMaxInboxLetters = 2048;
constexpr size_t kMaxOutboxLetters = 128;
/// Claimants queued for one object.
constexpr size_t kMaxWaiters = 256;
/// The longest wait for an owner.
constexpr std::chrono::nanoseconds kMaxWait = std::chrono::seconds(60);
/// How long the answer to one attempt is awaited, beside that.
constexpr std::chrono::nanoseconds kAttemptTimeout = std::chrono::seconds(5);
/// What an owner is given to save and release before a take evicts it.
constexpr std::chrono::nanoseconds kTimeToSave = std::chrono::seconds(2);

}  // namespace tenure::core
