#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/home.h"
#include "core/ports.h"

namespace tenure::core {

/// A connection that carries only pings until its host has shown itself to be of the client's Home.
/// So no call reaches a stranger, and no stranger's answer is believed.
class VettedConnection final : public Connection::Listener,
                               public std::enable_shared_from_this<VettedConnection> {
 public:
  VettedConnection(Ports& ports, Home& home, std::string address, Connection::Listener& listener);
  VettedConnection(const VettedConnection&) = delete;
  VettedConnection& operator=(const VettedConnection&) = delete;
  ~VettedConnection() override { socket_->close(); }

  bool is_admitted() const { return admitted_; }
  bool is_connected() const { return socket_->is_connected(); }
  bool is_one_of_several() const { return socket_->is_one_of_several(); }
  void hand_to(Connection::Listener& next) { listener_ = &next; }
  bool send(const Request& request);
  /// Its listener hears nothing more.
  void close();
  /// Closes the connection, and tells its listener.
  void hang_up(const std::string& reason) { closed(reason, true); }

 private:
  void received(Response response) override;
  void receiving() override { listener_->receiving(); }
  void closed(const std::string& reason, bool reached) override;
  void received_unvetted(Response response);
  void greeted(const Response& answer);
  void judge();

  Home& home_;
  const std::string address_;
  Connection::Listener* listener_;
  const std::shared_ptr<Connection> socket_;
  std::vector<Request> held_back_;
  std::optional<ClusterId> origin_;
  bool admitted_ = false;
  bool closed_ = false;
};

}  // namespace tenure::core
