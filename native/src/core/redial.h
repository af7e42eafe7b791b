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
///
/// The connection that is overtaken may only be slow, so it is listened to for a while. If it
/// answers, none is overtaken for some time, or its calls might never finish.
class Redial {
 public:
  /// Takes the first connection that answers.
  using TakeOver = std::function<void(std::shared_ptr<VettedConnection>)>;

  /// `late` hears what the overtaken connection says.
  Redial(Ports& ports, Home& home, std::string address, TakeOver take_over, Reply late);

  /// Does nothing once a dial has been accepted, since then it is the host that is slow.
  void dial();
  void cancel();
  /// Not while it is open whether the last one was dead, nor soon after one that was not.
  bool may_overtake() const;
  /// For `take_over`.
  void listen_to(std::shared_ptr<VettedConnection> silent, bool had_calls);
  /// A call has got through on the link's connection.
  void served() { in_doubt_ = false; }
  void stop_listening() { overtaken_.reset(); }

 private:
  struct Dial;
  struct Overtaken;

  void drop(const Dial* dial);

  Ports& ports_;
  Home& home_;
  const std::string address_;
  const TakeOver take_over_;
  const Reply late_;
  std::vector<std::shared_ptr<Dial>> dials_;
  int dialled_ = 0;
  std::shared_ptr<Overtaken> overtaken_;
  bool in_doubt_ = false;
  Time slow_until_ = Time::min();
};

}  // namespace tenure::core
