#pragma once

#include "core/ports.h"

namespace tenure::net {

/// The machine's clocks. They are never destroyed, so a grant may be tested while a process exits.
const core::Clock& system_clock();

}  // namespace tenure::net
