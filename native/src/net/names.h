#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "core/ports.h"
#include "net/address.h"

namespace tenure::net {

using IpAddresses = std::vector<asio::ip::address>;

/// Asks the system's resolver, which may block for many seconds. Empty if the name has no address.
IpAddresses resolve(const std::string& name);

/// Looks names up without blocking the client's thread. Each look-up has a thread that nobody waits
/// for, and all who ask for that name meanwhile share it. While the resolver is silent or fails, a
/// name keeps its last addresses; whoever answers there must still show who it is.
class Names {
 public:
  using Resolver = std::function<IpAddresses(const std::string&)>;
  using Then = std::function<void(const IpAddresses&)>;

  Names(asio::io_context& io, core::Ports& timers, Resolver resolver);
  Names(const Names&) = delete;
  Names& operator=(const Names&) = delete;
  ~Names();

  static bool is_name(const std::string& host);
  /// Gives `then` the host's addresses, sorted and perhaps none, in a later task.
  void look_up(const std::string& host, Then then);
  /// The order in which to dial them. It goes on from the one at which the last dial began, so that
  /// one sick address keeps no client out.
  IpAddresses in_turn(const Address& address, IpAddresses sorted);

 private:
  struct Name {
    IpAddresses last;
    core::Time fresh_until = core::Time::min();
    bool resolving = false;
    std::vector<Then> waiting;
    std::map<uint16_t, asio::ip::address> last_dialled;
  };

  /// How a look-up's thread reaches the client, for as long as that exists.
  struct Return {
    std::mutex mutex;
    Names* names = nullptr;
  };

  void start_resolving(const std::string& host);
  void resolved(const std::string& host, IpAddresses found);
  void answer(const std::string& host);

  asio::io_context& io_;
  core::Ports& timers_;
  const Resolver resolver_;
  const std::shared_ptr<Return> return_ = std::make_shared<Return>();
  std::map<std::string, Name> names_;
};

}  // namespace tenure::net
