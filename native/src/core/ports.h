// All that the client's logic knows of the world. Nothing under core/ touches a socket, a clock or
// a thread, so its tests run on simulated time.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "tenure/client.pb.h"

namespace tenure::core {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// A time for deadlines and back-off, which may stand still while the machine is suspended.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

struct BootClock {};
/// A time for leases, which run out during a suspension too. It cannot be mixed with a Time.
using LeaseTime = std::chrono::time_point<BootClock, Duration>;

using Task = std::function<void()>;
using Reply = std::function<void(Response)>;

/// Any thread may read it, and it outlives every client and grant.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual Time now() const = 0;
  virtual LeaseTime lease_now() const = 0;
};

/// A stream of requests to one host. It may stall or break, but repeats nothing.
class Connection {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void received(Response response) = 0;
    /// Part of a response came, so the host is not silent.
    virtual void receiving() = 0;
    /// `reached` is false only if no request can have reached the host.
    virtual void closed(const std::string& reason, bool reached) = 0;
  };

  virtual ~Connection() = default;
  /// False, with nothing sent, if too much is already waiting to go.
  virtual bool send(const Request& request) = 0;
  /// The listener hears nothing more.
  virtual void close() = 0;
  /// Whether the other machine has accepted it, though its host may have yet to say anything.
  virtual bool is_connected() const = 0;
  /// Whether its host's name has several addresses, so that the next connection may reach another.
  virtual bool is_one_of_several() const = 0;
};

/// One thread runs a client. Every callback arrives on it, never from inside the call that asked.
class Ports {
 public:
  virtual ~Ports() = default;
  virtual const Clock& clock() const = 0;
  virtual uint64_t random_below(uint64_t bound) = 0;
  virtual void after(Duration delay, Task task) = 0;
  /// Whether a connection reaches only hosts that the client's own authority has certified.
  virtual bool uses_tls() const = 0;
  /// Returns at once. Requests are held until the host accepts.
  virtual std::shared_ptr<Connection> connect(const std::string& address,
                                              Connection::Listener& listener) = 0;

  Time now() const { return clock().now(); }

  /// Between half and all of the span, so that clients that failed together try again apart.
  Duration jitter(Duration span) {
    return span / 2 + Duration(random_below(static_cast<uint64_t>(span.count()) / 2 + 1));
  }
};

}  // namespace tenure::core
