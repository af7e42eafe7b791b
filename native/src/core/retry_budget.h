#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/ports.h"

namespace tenure::core {

class Call;

/// Whose repeat goes first. A write of unknown outcome holds up every later call on its object.
enum class Urgency { kUnsureWrite, kOwner, kClaim };

/// Keeps repeats to a fifth of first attempts, plus a trickle, so that a struggling cluster is
/// never offered much more than a healthy one. Calls that must not be dropped wait their turn here.
/// The most urgent go first, and owners' calls may overdraw by a burst.
class RetryBudget {
 public:
  explicit RetryBudget(Ports& ports);

  void note_first_attempt();
  /// Spends a token, if one is free and no earlier call waits for it.
  bool try_spend(Urgency urgency);
  /// Repeats the call once there is a token, or gives it up at its deadline.
  void enqueue(std::shared_ptr<Call> call);

 private:
  bool spend(Urgency urgency);
  void drain();

  Ports& ports_;
  std::map<Urgency, std::vector<std::shared_ptr<Call>>> waiting_;
  double tokens_;
  Time refilled_at_;
};

}  // namespace tenure::core
