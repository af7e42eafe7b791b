#pragma once

#include "core/open_saves.h"
#include "core/options.h"
#include "core/retry_budget.h"
#include "core/router.h"

namespace tenure::core {

/// The parts that all of one client's calls share. Timers and grants may outlive the client, so no
/// destructor may touch it.
struct Context {
  Context(Ports& its_ports, Options its_options, Reply on_notice)
      : ports(its_ports),
        options(std::move(its_options)),
        router(ports, options, std::move(on_notice)),
        budget(ports) {}

  Time now() const { return ports.now(); }
  LeaseTime lease_now() const { return ports.clock().lease_now(); }
  /// When a call that starts now is given up.
  Time deadline() const { return now() + options.timeout; }

  Ports& ports;
  const Options options;
  Router router;
  RetryBudget budget;
  OpenSaves saves;
};

}  // namespace tenure::core
