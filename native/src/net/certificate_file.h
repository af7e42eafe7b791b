#pragma once

#include <future>
#include <memory>
#include <set>
#include <string>
#include <system_error>

struct ssl_st;
namespace asio::ssl {
class context;
}

namespace tenure::net {

/// A game server's key, its certificate and the authorities that it trusts: one PEM file, or a
/// folder of tls.key, tls.crt and ca.crt. The environment's TENURE_TRUST may name a file of further
/// authorities and revocations.
class CertificateFile {
 public:
  /// Throws std::invalid_argument if the file is unfit.
  explicit CertificateFile(std::string path);

  /// For a new connection. It takes up a replaced file, or keeps the last good one if that is
  /// unfit.
  std::shared_ptr<asio::ssl::context> context();

  /// Takes up a change that the last call found, and looks again. It looks on another thread, so
  /// that a slow disk holds up no renewal.
  void watch();

  /// Counts the good readings of the file.
  size_t reading() const { return reading_; }

  /// Whether the last good reading trusts a connected host. If not, explain_tls_failure says why.
  bool vouches_for(ssl_st* connection) const;

 private:
  void load();

  const std::string path_;
  /// Empty if there is none.
  const std::string trust_;
  std::string contents_;
  /// A folder is rewritten by its issuer, which knows of no revocation. So none of those ends.
  std::set<std::string> ever_in_folder_;
  std::shared_ptr<asio::ssl::context> context_;
  size_t reading_ = 0;
  std::future<std::string> found_;
};

/// Makes a handshake fail unless the host's certificate names this host. False if it cannot.
bool require_certificate_for(const std::string& host, ssl_st* connection);

/// Says what to do about a failure of TLS, which OpenSSL's own messages do not.
std::string explain_tls_failure(const std::error_code& error, const ssl_st* connection);

}  // namespace tenure::net
