#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/recipient.h"

namespace tenure::core {

class Link;

/// The states on their way to one host. Past a window they wait here and not in the socket, where
/// their time would run out with the outcome unknown. One that has arrived and then waits there, as
/// for a dark standby, gives its place up.
class Uploads {
 public:
  Uploads(Ports& ports, Link& link) : ports_(ports), link_(link) {}

  bool none_waits() const { return small_.empty() && large_.empty(); }
  void add(Outgoing call);
  /// Takes out the waiting calls whose recipients match.
  std::vector<std::shared_ptr<Recipient>> remove(
      const std::function<bool(const Recipient&)>& which);

 private:
  class Sent;
  struct Waiting {
    Outgoing call;
    Time expiry;
  };

  void send(Outgoing call);
  void send_more();
  Waiting take_next();
  void leave_window(uint64_t number);
  void probe_soon();
  void probe();

  Ports& ports_;
  Link& link_;
  std::deque<Waiting> small_;
  std::deque<Waiting> large_;
  /// The size of each state in the window, by the order of sending.
  std::map<uint64_t, size_t> window_;
  size_t window_bytes_ = 0;
  uint64_t last_number_ = 0;
  size_t bytes_let_ahead_ = 0;
  bool probing_ = false;
};

}  // namespace tenure::core
