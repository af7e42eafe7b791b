#include "net/system_clock.h"

#ifdef _WIN32
#include <windows.h>
#else
#include <ctime>
#endif

namespace tenure::net {
namespace {

/// The time since the machine started, with the time for which it was suspended.
core::Duration time_since_boot() {
#ifdef _WIN32
  // Its grain of 16 ms is well within the tenth by which hosts outwait a lease.
  return std::chrono::milliseconds(GetTickCount64());
#else
  timespec now{};
#ifdef __APPLE__
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
#else
  clock_gettime(CLOCK_BOOTTIME, &now);
#endif
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
#endif
}

class SystemClock final : public core::Clock {
 public:
  core::Time now() const override { return std::chrono::steady_clock::now(); }
  core::LeaseTime lease_now() const override { return core::LeaseTime(time_since_boot()); }
};

}  // namespace

const core::Clock& system_clock() {
  static const auto* const clock = new SystemClock();
  return *clock;
}

}  // namespace tenure::net
