#include "net/event_loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <utility>

#include "net/socket_connection.h"
#include "net/system_clock.h"

namespace tenure::net {

EventLoop::EventLoop(std::unique_ptr<CertificateFile> certificate, Names::Resolver resolver)
    : certificate_(std::move(certificate)), names_(io_, *this, std::move(resolver)) {
  // Asio opens its descriptors at the first timer. If there are none to be had, the caller hears.
  const asio::steady_timer first(io_);
}

void EventLoop::run() {
  const auto until_stopped = asio::make_work_guard(io_);
  if (certificate_) watch_certificate();
  io_.run();
}

void EventLoop::watch_certificate() {
  certificate_->watch();
  after(std::chrono::milliseconds(500), [this] { watch_certificate(); });
}

void EventLoop::post(core::Task task) { asio::post(io_, std::move(task)); }

const core::Clock& EventLoop::clock() const { return system_clock(); }

uint64_t EventLoop::random_below(uint64_t bound) {
  return std::uniform_int_distribution<uint64_t>(0, bound - 1)(random_);
}

void EventLoop::after(core::Duration delay, core::Task task) {
  if (delay <= core::Duration::zero()) {
    post(std::move(task));
    return;
  }
  const auto timer = std::make_shared<asio::steady_timer>(io_, delay);
  timer->async_wait([timer, task = std::move(task)](std::error_code) { task(); });
}

std::shared_ptr<core::Connection> EventLoop::connect(const std::string& address,
                                                     core::Connection::Listener& listener) {
  return dial(*this, address, listener);
}

}  // namespace tenure::net
