#include "net/socket_connection.h"

#include <asio/ip/tcp.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/write.hpp>
#include <optional>
#include <utility>

#include "core/frames.h"

namespace tenure::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr size_t kMaxUnsentBytes = size_t{64} << 20;
constexpr size_t kLargeBytes = size_t{16} << 10;
/// For how long buffers stay large after their last use. Fresh pages cost more than sending does.
constexpr core::Duration kKeepLarge = 1s;
/// Allows for one lost packet, which TCP repeats after a second.
constexpr core::Duration kConnectTimeout = 1400ms;
/// How long a host may leave a request unanswered before its name is looked up again.
constexpr core::Duration kReviewAfter = 250ms;

/// Asio's own sockets stay open in the game's child processes, which would keep their places on
/// hosts. If this fails, Asio tries too, and reports why.
void open_for_this_process(tcp::socket& socket, const tcp& protocol) {
  std::error_code failed;
#if defined(SOCK_CLOEXEC)
  const int opened = ::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC, protocol.protocol());
  if (opened >= 0 && socket.assign(protocol, opened, failed)) ::close(opened);
#elif defined(_WIN32)
  if (!socket.open(protocol, failed))
    SetHandleInformation(reinterpret_cast<HANDLE>(SOCKET{socket.native_handle()}),
                         HANDLE_FLAG_INHERIT, 0);
#else
  if (!socket.open(protocol, failed)) fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
#endif
}

class SocketConnection final : public core::Connection,
                               public std::enable_shared_from_this<SocketConnection> {
 public:
  SocketConnection(EventLoop& loop, Listener& listener)
      : loop_(loop), listener_(listener), socket_(loop.io()) {}

  void open(const std::string& address);
  bool send(const Request& request) override;
  void close() override;
  bool is_connected() const override { return tls_ || reached_; }
  bool is_one_of_several() const override { return addresses_.size() > 1; }

 private:
  /// A callback that keeps this alive, and does nothing once it is closed.
  template <typename Callback>
  auto while_open(Callback callback) {
    return [self = shared_from_this(), callback](const auto&... results) {
      if (!self->closed_) callback(results...);
    };
  }

  template <typename Use>
  void with_stream(Use use) {
    tls_ ? use(*tls_) : use(socket_);
  }

  void dial_next(const std::string& last_fault);
  void connected();
  void start_talking();
  bool hang_up_if_distrusted();
  void flush();
  void read();
  void deliver(size_t bytes);
  bool may_shrink_after(size_t bytes);
  void review_name_soon();
  void review_name();
  void fail(const std::error_code& error);
  void fail(const std::string& reason);

  EventLoop& loop_;
  Listener& listener_;
  Address address_;
  IpAddresses addresses_;
  /// How many of them have been dialled.
  size_t dialled_ = 0;
  tcp::socket socket_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  /// The reading of the certificate file that vouched for the host.
  size_t vouched_by_ = 0;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  core::FrameReader reader_;
  std::string unsent_{core::kPreamble};
  std::string sending_;
  core::Time keep_large_until_;
  /// Whether a flush is sure to come: after connecting, after a write, or in a task of its own.
  bool flush_due_ = true;
  bool named_ = false;
  bool review_due_ = false;
  bool awaits_answer_ = false;
  bool reached_ = false;
  bool closed_ = false;
};

void SocketConnection::open(const std::string& address) {
  const std::optional<Address> parsed = Address::parse(address);
  if (!parsed) {
    loop_.post(while_open([this] { fail("that is not host:port"); }));
    return;
  }
  address_ = *parsed;
  loop_.names().look_up(address_.host, while_open([this](const IpAddresses& found) {
                          addresses_ = loop_.names().in_turn(address_, found);
                          named_ = Names::is_name(address_.host);
                          review_name_soon();
                          dial_next("unknown host");
                        }));
}

void SocketConnection::dial_next(const std::string& last_fault) {
  if (dialled_ == addresses_.size()) {
    fail(last_fault);
    return;
  }
  socket_ = tcp::socket(loop_.io());
  const tcp::endpoint endpoint(addresses_[dialled_++], address_.port);
  open_for_this_process(socket_, endpoint.protocol());
  socket_.async_connect(endpoint, while_open([this, dial = dialled_](const std::error_code& error) {
                          if (dial != dialled_) return;
                          error ? dial_next(error.message()) : connected();
                        }));
  loop_.after(kConnectTimeout, while_open([this, dial = dialled_] {
                // It may be this process that was paused, so it is the socket that is asked.
                std::error_code unconnected;
                socket_.remote_endpoint(unconnected);
                if (dial == dialled_ && unconnected && !is_connected())
                  dial_next("it accepted no connection");
              }));
}

void SocketConnection::connected() {
  std::error_code found_by_the_first_write;
  socket_.set_option(tcp::no_delay(true), found_by_the_first_write);
  if (!loop_.uses_tls()) {
    start_talking();
    return;
  }
  tls_context_ = loop_.certificate().context();
  vouched_by_ = loop_.certificate().reading();
  tls_.emplace(socket_, *tls_context_);
  if (!require_certificate_for(address_.host, tls_->native_handle())) {
    fail("no certificate can name that host");
    return;
  }
  tls_->async_handshake(
      asio::ssl::stream_base::client,
      while_open([this](const std::error_code& error) { error ? fail(error) : start_talking(); }));
}

void SocketConnection::start_talking() {
  reached_ = true;
  flush();
  read();
}

bool SocketConnection::send(const Request& request) {
  if (unsent_.size() + sending_.size() > kMaxUnsentBytes) return false;
  core::append_frame(request, unsent_);
  if (!std::exchange(flush_due_, true)) loop_.post(while_open([this] { flush(); }));
  awaits_answer_ = true;
  review_name_soon();
  return true;
}

bool SocketConnection::may_shrink_after(size_t bytes) {
  const core::Time now = loop_.now();
  if (bytes >= kLargeBytes) keep_large_until_ = now + kKeepLarge;
  return now > keep_large_until_;
}

// The host's certificate may have been revoked since the handshake, or its authority removed.
bool SocketConnection::hang_up_if_distrusted() {
  if (!tls_ || vouched_by_ == loop_.certificate().reading()) return false;
  vouched_by_ = loop_.certificate().reading();
  if (loop_.certificate().vouches_for(tls_->native_handle())) return false;
  fail(explain_tls_failure({}, tls_->native_handle()));
  return true;
}

void SocketConnection::flush() {
  if (hang_up_if_distrusted()) return;
  const bool shrink = may_shrink_after(sending_.size());
  sending_.clear();
  if (shrink && sending_.capacity() > kLargeBytes) sending_.shrink_to_fit();
  if (unsent_.empty()) {
    flush_due_ = false;
    return;
  }
  sending_.swap(unsent_);
  with_stream([this](auto& stream) {
    // Asio would otherwise make a system call for each 64 KiB.
    const auto all_at_once = [](const std::error_code& error, size_t) {
      return error ? 0 : kMaxUnsentBytes;
    };
    asio::async_write(stream, asio::buffer(sending_), all_at_once,
                      while_open([this](const std::error_code& error, size_t) {
                        error ? fail(error) : flush();
                      }));
  });
}

void SocketConnection::read() {
  const core::FrameReader::Room room = reader_.room();
  with_stream([&](auto& stream) {
    stream.async_read_some(asio::buffer(room.data, room.size),
                           while_open([this](const std::error_code& error, size_t bytes) {
                             error ? fail(error) : deliver(bytes);
                           }));
  });
}

void SocketConnection::deliver(size_t bytes) {
  if (hang_up_if_distrusted()) return;
  reader_.filled(bytes);
  awaits_answer_ = false;
  listener_.receiving();
  while (!closed_) {
    Response response;
    switch (reader_.next(response)) {
      case core::FrameReader::Result::kResponse:
        listener_.received(std::move(response));
        break;
      case core::FrameReader::Result::kMalformed:
        fail("it does not speak the client protocol; check the port, and TLS");
        break;
      case core::FrameReader::Result::kNeedsMore:
        if (may_shrink_after(bytes)) reader_.shrink();
        read();
        return;
    }
  }
}

void SocketConnection::review_name_soon() {
  if (named_ && !std::exchange(review_due_, true))
    loop_.after(kReviewAfter, while_open([this] { review_name(); }));
}

// A machine that is gone resets nothing, and silence alone is borne for seconds.
void SocketConnection::review_name() {
  review_due_ = false;
  if (!awaits_answer_) return;
  loop_.names().look_up(address_.host, while_open([this](const IpAddresses& current) {
                          if (awaits_answer_ && !std::binary_search(current.begin(), current.end(),
                                                                    addresses_[dialled_ - 1])) {
                            fail("its name has moved to another address");
                          } else {
                            review_name_soon();
                          }
                        }));
}

void SocketConnection::close() {
  closed_ = true;
  std::error_code freed_all_the_same;
  socket_.close(freed_all_the_same);
}

void SocketConnection::fail(const std::error_code& error) {
  if (error == asio::error::eof) {
    fail("the host closed the connection");
  } else {
    fail(tls_ ? explain_tls_failure(error, tls_->native_handle()) : error.message());
  }
}

void SocketConnection::fail(const std::string& reason) {
  close();
  listener_.closed(reason, reached_);
}

}  // namespace

std::shared_ptr<core::Connection> dial(EventLoop& loop, const std::string& address,
                                       core::Connection::Listener& listener) {
  auto connection = std::make_shared<SocketConnection>(loop, listener);
  connection->open(address);
  return connection;
}

}  // namespace tenure::net
