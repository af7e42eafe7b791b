#pragma once

#include <string>
#include <vector>

#include "core/ports.h"

namespace tenure::core {

/// How a client reaches its cluster. tenure.h says what each means.
struct Options {
  std::vector<std::string> seeds;
  /// Empty if none is named.
  std::string group;
  std::string label = "game server";
  Duration timeout = 15s;
};

}  // namespace tenure::core
