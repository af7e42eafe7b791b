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
  struct Contents {
    std::string own;
    std::string trusted;
  };

  /// In place of a file that cannot be read, it gives the last contents and notes the fault.
  static Contents read(const std::string& path, const std::string& trust, Contents last,
                       std::string& fault);
  bool is_in_use(const Contents& found) const {
    return context_ && found.own == contents_.own && found.trusted == contents_.trusted;
  }
  void load();
  /// Whether they are in use now. If not, the fault is noted.
  bool take_up(const Contents& found, std::string& fault);

  const std::string path_;
  /// Empty if there is none.
  const std::string trust_;
  Contents contents_;
  /// A folder is rewritten by its issuer, which knows of no revocation. So none of those ends.
  std::set<std::string> ever_in_folder_;
  std::shared_ptr<asio::ssl::context> context_;
  size_t reading_ = 0;
  std::future<Contents> found_;
};

/// Makes a handshake fail unless the host's certificate names this host. False if it cannot.
bool require_certificate_for(const std::string& host, ssl_st* connection);

/// Says what to do about a failure of TLS, which OpenSSL's own messages do not.
std::string explain_tls_failure(const std::error_code& error, const ssl_st* connection);

}  // namespace tenure::net
