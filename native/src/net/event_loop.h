#pragma once

#include <asio/io_context.hpp>
#include <memory>
#include <random>

#include "core/ports.h"
#include "net/certificate_file.h"
#include "net/names.h"

namespace tenure::net {

/// Real time and real sockets, for one client on one thread.
class EventLoop final : public core::Ports {
 public:
  /// With no certificate it uses no TLS.
  explicit EventLoop(std::unique_ptr<CertificateFile> certificate,
                     Names::Resolver resolver = resolve);

  /// Runs tasks until it is stopped. What a task throws ends it.
  void run();
  /// Any thread may call these two.
  void post(core::Task task);
  void stop() { io_.stop(); }

  const core::Clock& clock() const override;
  uint64_t random_below(uint64_t bound) override;
  void after(core::Duration delay, core::Task task) override;
  bool uses_tls() const override { return certificate_ != nullptr; }
  std::shared_ptr<core::Connection> connect(const std::string& address,
                                            core::Connection::Listener& listener) override;

  asio::io_context& io() { return io_; }
  Names& names() { return names_; }
  CertificateFile& certificate() { return *certificate_; }

 private:
  void watch_certificate();

  asio::io_context io_{1};
  const std::unique_ptr<CertificateFile> certificate_;
  Names names_;
  /// Keys of updates come from it, so 32 bits of seed would be too few for a large fleet.
  std::mt19937_64 random_{uint64_t{std::random_device()()} << 32 | std::random_device()()};
};

}  // namespace tenure::net
