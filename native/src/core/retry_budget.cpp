#include "core/retry_budget.h"

#include <algorithm>
#include <utility>

#include "core/call.h"

namespace tenure::core {
namespace {

constexpr double kBurst = 5000;
constexpr double kPerFirstAttempt = 0.2;
constexpr double kPerSecond = 500;
constexpr Duration kDrainEvery = 50ms;

}  // namespace

RetryBudget::RetryBudget(Ports& ports)
    : ports_(ports), tokens_(kBurst), refilled_at_(ports.now()) {}

void RetryBudget::note_first_attempt() { tokens_ = std::min(kBurst, tokens_ + kPerFirstAttempt); }

bool RetryBudget::try_spend(Urgency urgency) {
  return waiting_.count(urgency) == 0 && spend(urgency);
}

void RetryBudget::enqueue(std::shared_ptr<Call> call) {
  if (waiting_.empty()) ports_.after(kDrainEvery, [this] { drain(); });
  const Urgency urgency = call->urgency();
  waiting_[urgency].push_back(std::move(call));
}

bool RetryBudget::spend(Urgency urgency) {
  const Time now = ports_.now();
  tokens_ = std::min(
      kBurst, tokens_ + std::chrono::duration<double>(now - refilled_at_).count() * kPerSecond);
  refilled_at_ = now;
  if (tokens_ < (urgency == Urgency::kClaim ? 1 : 1 - kBurst)) return false;
  tokens_--;
  return true;
}

void RetryBudget::drain() {
  for (const auto& [urgency, calls] : std::exchange(waiting_, {})) {
    for (const auto& call : calls) {
      if (!call->worth_repeating(0s)) {
        call->give_up();
      } else if (spend(urgency)) {
        call->attempt();
      } else {
        enqueue(call);
      }
    }
  }
}

}  // namespace tenure::core
