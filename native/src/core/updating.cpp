#include "core/updating.h"

#include <utility>

#include "core/failures.h"

namespace tenure::core {

Reply Updating::begin(Update& update, Reply reply) {
  if (idle_callers_.empty()) idle_callers_.push_back(random());
  update.set_caller(idle_callers_.back());
  idle_callers_.pop_back();
  update.set_key(random());
  return [this, caller = update.caller(), reply = std::move(reply)](Response verdict) {
    idle_callers_.push_back(caller);
    // The two differ only after an unknown attempt, and the verdict is then UNKNOWN.
    if (failed_with(verdict, WRONG_VERSION)) verdict.mutable_failure()->set_code(CONFLICT);
    reply(std::move(verdict));
  };
}

std::string Updating::random() { return std::to_string(ports_.random_below(UINT64_MAX)); }

}  // namespace tenure::core
