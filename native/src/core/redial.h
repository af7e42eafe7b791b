#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/probes.h"
#include "core/vetted_connection.h"

namespace tenure::core {

/// Dials a silent host again, beside the connection that it has. A firewall may have forgotten that
/// one, or TCP may be backing off after an outage. Hanging up instead would cost a host that has
/// only stalled every open call.
///
/// The connection that is overtaken may only be slow, so it is listened to for a while. If it
/// answers, none is overtaken for some time, or its calls might never finish. An outage explains a
/// silence, and lifts that.
class Redial {
 public:
  /// Takes the first connection that answers.
  using TakeOver = std::function<void(std::shared_ptr<VettedConnection>)>;

  /// `late` hears what the overtaken connection says.
  Redial(Ports& ports, Home& home, const Probes& probes, std::string address, TakeOver take_over,
         Reply late);

  /// Does nothing once a dial has been accepted, since then it is the host that is slow.
  void dial(bool beside_another);
  /// The link's connection has spoken. After an outage its other direction may still be backing
  /// off, so it is replaced all the same.
  void heard();
  void cancel();
  /// For `take_over`.
  void listen_to(std::shared_ptr<VettedConnection> silent, bool had_calls);
  /// A call has got through on the link's connection.
  void served() { in_doubt_ = false; }
  void stop_listening() { overtaken_.reset(); }

 private:
  struct Dial;
  struct Overtaken;

  void open(bool beside_another);
  void drop(const Dial* dial);
  /// Not while it is open whether the last one was dead, nor soon after one that was not.
  bool may_overtake() const;

  Ports& ports_;
  Home& home_;
  const Probes& probes_;
  const std::string address_;
  const TakeOver take_over_;
  const Reply late_;
  std::vector<std::shared_ptr<Dial>> dials_;
  /// A dial has gone unanswered since the last connection was overtaken.
  bool saw_outage_ = false;
  /// One has answered in this silence, and was not allowed to take over.
  bool sounded_ = false;
  std::weak_ptr<Dial> replacement_;
  std::shared_ptr<Overtaken> overtaken_;
  bool in_doubt_ = false;
  Time slow_until_ = Time::min();
};

}  // namespace tenure::core
