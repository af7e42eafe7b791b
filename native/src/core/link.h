#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/expectation.h"
#include "core/host_health.h"
#include "core/redial.h"
#include "core/uploads.h"
#include "core/vetted_connection.h"

namespace tenure::core {

/// One host: pairs requests with responses, and when it falls silent dials again, and then gives it
/// up. A call may rightly take a minute, so silence is judged by pings.
class Link final : public Connection::Listener, public std::enable_shared_from_this<Link> {
 public:
  Link(Ports& ports, Home& home, Probes& probes, std::string address, Reply on_notice,
       Task on_quiet);

  /// False from a failure until the host answers a ping, which asking now and then sends.
  bool healthy();
  const HostHealth& health() const { return health_; }
  bool idle() const;
  bool watching() const { return watching_; }

  /// A host that shows itself alive is allowed an activation's wait on top of the timeout.
  void send(Outgoing call);
  /// For the session's own calls. They take a second connection while megabytes may be ahead of
  /// them on this one, either way.
  void send_ahead(Outgoing call);
  void ping(Reply reply = [](const Response&) {});
  /// Asks for the routes, now and whenever they change while this connection lasts.
  void watch_routes();
  /// Stops waiting for the calls whose shard has moved on. Those that were sent end as UNKNOWN.
  void drop_overtaken();
  /// Hangs up if no call is lost by that, and the next connection would go to another address.
  void try_next_address();
  void close(const std::string& reason);
  /// Closes an idle link, and holds that against nobody.
  void rest();

 private:
  friend class Uploads;

  struct Attempt {
    Expectation expectation;
    Time sent_at;
    Time expiry;
    /// How long the request lets the host wait for an owner.
    Duration wait;
    size_t state_bytes;
    /// It carries a state, or its answer may.
    bool bulky;
    bool is_ping;
    /// Null for any other call.
    std::shared_ptr<const Request> renewal;
    std::shared_ptr<Recipient> recipient;
  };
  using Recipients = std::vector<std::shared_ptr<Recipient>>;

  void received(Response response) override;
  void receiving() override;
  void closed(const std::string& reason, bool reached) override;

  void hang_up(const std::string& reason);
  void take_over(std::shared_ptr<VettedConnection> fresh);
  void go_on_with(std::shared_ptr<VettedConnection> next, const std::string& reason, bool reached);
  void transmit(Outgoing call);
  Response too_much_waits() const;
  /// Runs the task later, unless the link is gone by then.
  void after(Duration delay, Task task);
  void drop_bypass_when_unused();
  void keep_ticking();
  void tick();
  void give_up();
  void drop(const std::function<bool(const Recipient&)>& which, const std::string& reason);
  void fail(const Recipients& recipients, ErrorCode code, const std::string& reason) const;

  Ports& ports_;
  Home& home_;
  Probes& probes_;
  const std::string address_;
  const Reply on_notice_;
  const Task on_quiet_;
  HostHealth health_;
  Uploads uploads_;
  Redial redial_;
  std::shared_ptr<VettedConnection> connection_;
  std::shared_ptr<Link> bypass_;
  std::map<uint64_t, Attempt> attempts_;
  /// Attempts that ran out of time on this connection. Their repeats may be no quicker.
  std::map<uint64_t, Attempt> overdue_;
  /// On this connection, counting those that have been given up.
  size_t bulky_unanswered_ = 0;

  uint64_t last_id_ = 0;
  bool ticking_ = false;
  bool watching_ = false;
};

}  // namespace tenure::core
