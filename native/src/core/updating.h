#pragma once

#include <string>
#include <vector>

#include "core/ports.h"

namespace tenure::core {

/// Gives each update a key of its own, and a caller that has no other under way.
class Updating {
 public:
  explicit Updating(Ports& ports) : ports_(ports) {}

  /// Fills the update in. Its verdict must go to the reply that is returned.
  Reply begin(Update& update, Reply reply);

 private:
  std::string random();

  Ports& ports_;
  /// The latest is used first, so that an object need remember few of them.
  std::vector<std::string> idle_callers_;
};

}  // namespace tenure::core
