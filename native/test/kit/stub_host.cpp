#include "kit/stub_host.h"

#include <asio/ip/tcp.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "core/frames.h"

namespace tenure::test {

using asio::ip::tcp;

struct StubHost::Server {
  void accept_all() {
    std::vector<std::thread> connections;
    for (tcp::socket socket = acceptor.accept(); !stopping; socket = acceptor.accept()) {
      connections.emplace_back(&Server::talk, this, std::move(socket));
    }
    for (std::thread& each : connections) each.join();
  }

  void talk(tcp::socket socket) {
    try {
      socket.set_option(tcp::no_delay(true));
      if (!tls) answer_all(socket);
      asio::ssl::stream<tcp::socket&> secured(socket, *tls);
      secured.handshake(asio::ssl::stream_base::server);
      answer_all(secured);
    } catch (const std::system_error&) {
      // The client has hung up, or was refused.
    }
  }

  template <typename Stream>
  [[noreturn]] void answer_all(Stream& stream) {
    std::vector<char> chunk(size_t{256} << 10);
    std::string in;
    std::string out;
    for (size_t at = core::kPreamble.size();; out.clear()) {
      in.append(chunk.data(), stream.read_some(asio::buffer(chunk)));
      while (answer_one(in, at, out)) changed.notify_all();
      if (at <= in.size()) in.erase(0, std::exchange(at, 0));
      asio::write(stream, asio::buffer(out));
    }
  }

  bool answer_one(const std::string& in, size_t& at, std::string& out) {
    if (in.size() < at + 4) return false;
    size_t size = 0;
    for (size_t i = at; i < at + 4; i++) size = size << 8 | static_cast<uint8_t>(in[i]);
    if (in.size() < at + 4 + size) return false;
    Request request;
    if (!request.ParseFromArray(&in[at + 4], static_cast<int>(size))) std::abort();
    at += 4 + size;
    const std::lock_guard lock(mutex);
    if (const Handler& handler = handlers[request.call_case()]) {
      handler(cluster, request, out);
    } else {
      core::append_frame(cluster.answer(request), out);
    }
    return true;
  }

  asio::io_context io;
  tcp::acceptor acceptor{io, {asio::ip::address_v4::loopback(), 0}};
  const tcp::endpoint endpoint = acceptor.local_endpoint();
  std::optional<asio::ssl::context> tls;
  std::atomic<bool> stopping = false;
  std::thread thread;

  std::mutex mutex;
  std::condition_variable changed;
  ModelCluster cluster;
  std::map<Request::CallCase, Handler> handlers;
};

StubHost::StubHost(const std::string& pem) : server_(std::make_unique<Server>()) {
  if (!pem.empty()) {
    asio::ssl::context& tls = server_->tls.emplace(asio::ssl::context::tlsv13_server);
    tls.use_certificate(asio::buffer(pem), asio::ssl::context::pem);
    tls.use_private_key(asio::buffer(pem), asio::ssl::context::pem);
    tls.add_certificate_authority(asio::buffer(pem));
    tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  }
  server_->thread = std::thread(&Server::accept_all, server_.get());
}

StubHost::~StubHost() {
  server_->stopping = true;
  tcp::socket(server_->io).connect(server_->endpoint);
  server_->thread.join();
}

std::string StubHost::address(const std::string& host) const {
  return host + ":" + std::to_string(server_->endpoint.port());
}

void StubHost::handle(Request::CallCase kind, Handler handler) {
  const std::lock_guard lock(server_->mutex);
  server_->handlers[kind] = std::move(handler);
}

void StubHost::with_cluster(const std::function<void(ModelCluster&)>& use) {
  const std::lock_guard lock(server_->mutex);
  use(server_->cluster);
}

bool StubHost::comes_true(const std::function<bool(ModelCluster&)>& condition) {
  std::unique_lock lock(server_->mutex);
  return server_->changed.wait_for(lock, std::chrono::seconds(20),
                                   [&] { return condition(server_->cluster); });
}

}  // namespace tenure::test
