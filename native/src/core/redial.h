#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/vetted_connection.h"

namespace tenure::core {

/// Dials a silent host again, beside the connection that it has. A firewall may have forgotten that
/// one, or TCP may be backing off after an outage. Hanging up instead would cost a host that has
/// only stalled every open call.
class Redial {
 public:
  /// Takes the first connection that answers.
  using TakeOver = std::function<void(std::shared_ptr<VettedConnection>)>;

  Redial(Ports& ports, Home& home, std::string address, TakeOver take_over);

  /// Does nothing once a dial has been accepted, since then it is the host that is slow.
  void dial();
  void cancel() { dials_.clear(); }

 private:
  struct Dial;

  void drop(const Dial* dial);

  Ports& ports_;
  Home& home_;
  const std::string address_;
  const TakeOver take_over_;
  std::vector<std::shared_ptr<Dial>> dials_;
};

}  // namespace tenure::core
