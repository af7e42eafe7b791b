#pragma once

#include <algorithm>

#include "core/limits.h"
#include "core/ports.h"

namespace tenure::core {

/// What a link has seen of its host, and so how long to bear with it. Silence is counted in ticks
/// and not by the clock, so that a pause of this process is not blamed on the host.
class HostHealth {
 public:
  static constexpr Duration kTick = 250ms;

  /// What a tick of silence calls for.
  enum class Step { kWait, kPing, kScout, kGiveUp };

  /// False from a failure until the host answers again.
  bool is_good() const { return strikes_ == 0; }
  bool is_due_a_probe(Time now) const { return strikes_ > 0 && now >= next_probe_; }
  bool is_suspect() const { return silent_ticks_ >= kSilentTicks - 1; }
  Time heard_at() const { return heard_at_; }

  /// A slow host must serve each repeat too, ahead of the object's next call.
  Duration attempt_timeout(Time now) const {
    return now < slow_answer_until_ ? 2 * slow_answer_ : kAttemptTimeout;
  }

  /// Giving up a busy host makes it redo every open call, so one that was slow is given longer.
  void silence_ended(Time now) {
    if (out_) {
      slow_ticks_ = 0;
    } else if (is_suspect()) {
      slow_ticks_ = std::max(silent_ticks_, slow_ticks(now));
      slow_ticks_until_ = now + kSlowMemory;
    }
    silent_ticks_ = 0;
  }

  /// Twice in a row is an outage, which says nothing of the host's speed.
  void given_up(Time now) {
    out_ = strikes_ > 0;
    silence_ended(now);
  }

  void answered(Time now) {
    silence_ended(now);
    out_ = false;
    strikes_ = 0;
    heard_at_ = now;
  }

  void served_call_in(Duration took) {
    if (2 * took <= kAttemptTimeout) return;
    slow_answer_ = took;
    slow_answer_until_ = heard_at_ + kSlowMemory;
  }

  void disconnected(Time now) {
    silent_ticks_ = 0;
    strikes_ = std::min(strikes_ + 1, kMaxDoublings);
    next_probe_ = now + kTick * (1 << strikes_);
  }

  /// The silence was a connection's, and another has taken over. Nothing is held against the host.
  void redialled(Time now) {
    silent_ticks_ = 0;
    answered(now);
  }

  /// At every second tick, for a connection that no machine has accepted.
  bool is_due_another_dial() const { return silent_ticks_ % 2 == 0; }

  /// The same for one in use.
  bool is_due_a_redial(size_t largest_upload) const {
    const int late =
        silent_ticks_ - kSilentTicks - static_cast<int>(largest_upload / kUploadBytesPerTick);
    return late >= 0 && late % 2 == 0;
  }

  /// Holds its silence against the host, and doubles the patience. False if that is used up.
  bool reprieve() {
    if (strikes_ >= kMaxDoublings - 1) return false;
    strikes_++;
    return true;
  }

  /// A tick has passed in which the host owed an answer.
  Step tick(Time now, size_t largest_upload) {
    silent_ticks_++;
    const int patience =
        std::min((kSilentTicks << strikes_) + 2 * slow_ticks(now), kSilentTicks << kMaxDoublings);
    if (silent_ticks_ > patience + static_cast<int>(largest_upload / kUploadBytesPerTick)) {
      return Step::kGiveUp;
    }
    if (silent_ticks_ == 2) return Step::kPing;
    return silent_ticks_ == 3 && is_good() ? Step::kScout : Step::kWait;
  }

 private:
  static constexpr int kSilentTicks = 4;
  static constexpr int kMaxDoublings = 3;
  static constexpr size_t kUploadBytesPerTick = size_t{256} << 10;

  static constexpr Duration kSlowMemory = 15s;

  int slow_ticks(Time now) const { return now < slow_ticks_until_ ? slow_ticks_ : 0; }

  int silent_ticks_ = 0;
  int strikes_ = 0;
  int slow_ticks_ = 0;
  bool out_ = false;

  Duration slow_answer_{};
  Time slow_ticks_until_ = Time::min();
  Time slow_answer_until_ = Time::min();
  Time next_probe_ = Time::min();
  Time heard_at_ = Time::min();
};

}  // namespace tenure::core
