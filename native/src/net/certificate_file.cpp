#include "net/certificate_file.h"

#include <asio/ssl/context.hpp>
#include <asio/ssl/error.hpp>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <utility>

#include "net/names.h"

namespace tenure::net {
namespace {

constexpr uintmax_t kMaxFileBytes = uintmax_t{1} << 20;

// OpenSSL would free its state at exit, before a global client has made its last saves. Only its
// first use in a process can forbid that, so this runs when the library is loaded.
[[maybe_unused]] const int kKeptAtExit = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

std::string read_file(const std::filesystem::path& path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (error) throw std::runtime_error(error.message());
  if (size > kMaxFileBytes) throw std::runtime_error("it is too large");
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error("it cannot be read");
  std::string contents(std::istreambuf_iterator<char>(file), {});
  // An append to a file with no last newline leaves two markers on one line, which OpenSSL refuses.
  for (size_t at = 0; (at = contents.find("----------BEGIN", at)) != std::string::npos;)
    contents.insert(at + 5, "\n");
  return contents;
}

std::string read_folder(const std::filesystem::path& folder) {
  std::string all;
  for (const std::string name : {"tls.key", "tls.crt", "ca.crt"}) {
    try {
      all += read_file(folder / name) + "\n";
    } catch (const std::runtime_error& unreadable) {
      throw std::runtime_error(name + ": " + unreadable.what());
    }
  }
  return all;
}

std::string read_file_or_folder(const std::filesystem::path& path) {
  if (!std::filesystem::is_directory(path)) return read_file(path);
  // Kubernetes swaps all three with one link, which may happen between two of them.
  std::string found = read_folder(path);
  for (std::string earlier; found != earlier;) earlier = std::exchange(found, read_folder(path));
  return found;
}

std::string named_trust() {
  const char* named = std::getenv("TENURE_TRUST");  // NOLINT(concurrency-mt-unsafe)
  return named == nullptr ? "" : named;
}

std::string read_trust(const std::string& trust) {
  try {
    return trust.empty() ? "" : "\n" + read_file(std::filesystem::u8path(trust));
  } catch (const std::runtime_error& unreadable) {
    throw std::runtime_error("TENURE_TRUST names " + trust + ": " + unreadable.what());
  }
}

void note_revocations(const std::string& pem, std::set<std::string>& noted) {
  const std::string end = "-----END X509 CRL-----";
  for (size_t at = 0; (at = pem.find("-----BEGIN X509 CRL-----", at)) != std::string::npos; at++) {
    const size_t last = pem.find(end, at);
    if (last != std::string::npos) noted.insert(pem.substr(at, last + end.size() - at));
  }
}

// OpenSSL's own check wants exactly one list for each authority. A file has any number, even none.
int refuse_revoked(int fit, X509_STORE_CTX* check) {
  X509* certificate = X509_STORE_CTX_get_current_cert(check);
  if (fit == 0 || certificate == nullptr) return fit;
  const auto* known = X509_STORE_get0_objects(X509_STORE_CTX_get0_store(check));
  for (int i = 0; i < sk_X509_OBJECT_num(known); i++) {
    X509_CRL* list = X509_OBJECT_get0_X509_CRL(sk_X509_OBJECT_value(known, i));
    if (list != nullptr && X509_CRL_get0_by_cert(list, nullptr, certificate) == 1) {
      X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REVOKED);
      return 0;
    }
  }
  return 1;
}

size_t count(const std::string& pem, const char* marker) {
  size_t found = 0;
  for (size_t at = 0; (at = pem.find(marker, at)) != std::string::npos; at++) found++;
  return found;
}

void add_revocations(const std::string& pem, X509_STORE* store) {
  if (count(pem, "-----BEGIN") != count(pem, "-----END"))
    throw std::runtime_error("a revocation or certificate in it is cut short");
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  while (X509_CRL* list = PEM_read_bio_X509_CRL(text.get(), nullptr, nullptr, nullptr)) {
    const int added = X509_STORE_add_crl(store, list);
    X509_CRL_free(list);
    if (added != 1) break;
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE)
    throw std::runtime_error("one of its revocations is damaged");
}

std::shared_ptr<asio::ssl::context> context_from(const std::string& pem) {
  using asio::ssl::context;
  auto made = std::make_shared<context>(context::tlsv13_client);
  // OpenSSL would otherwise ask for an encrypted key's password at the terminal.
  made->set_password_callback([](size_t, context::password_purpose) { return std::string(); });
  SSL_CTX* native = made->native_handle();
  add_revocations(pem, SSL_CTX_get_cert_store(native));
  made->use_certificate(asio::buffer(pem), context::pem);
  made->use_private_key(asio::buffer(pem), context::pem);
  made->add_certificate_authority(asio::buffer(pem));
  SSL_CTX_set_verify(native, SSL_VERIFY_PEER, refuse_revoked);
  // Every authority in the file is trusted, whether or not it is a root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(native), X509_V_FLAG_PARTIAL_CHAIN);
  if (SSL_CTX_check_private_key(native) != 1)
    throw std::runtime_error("its key is not its certificate's");
  const X509* own = SSL_CTX_get0_certificate(native);
  if (X509_cmp_current_time(X509_get0_notAfter(own)) <= 0)
    throw std::runtime_error("its certificate has expired");
  if (X509_cmp_current_time(X509_get0_notBefore(own)) > 0)
    throw std::runtime_error("its certificate is not valid yet");
  return made;
}

}  // namespace

CertificateFile::CertificateFile(std::string path) : path_(std::move(path)), trust_(named_trust()) {
  load();
}

std::shared_ptr<asio::ssl::context> CertificateFile::context() {
  load();
  return context_;
}

void CertificateFile::watch() {
  if (found_.valid() && found_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return;
  try {
    if (found_.valid() && !is_in_use(found_.get())) load();
    found_ = std::async(std::launch::async, [path = path_, trust = trust_, last = contents_] {
      std::string unheeded;
      return read(path, trust, last, unheeded);
    });
  } catch (const std::runtime_error&) {
    // There is no thread to be had. The next call tries again.
  }
}

bool CertificateFile::vouches_for(SSL* connection) const {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  auto* shown = SSL_get_peer_cert_chain(connection);
  X509_STORE* store = SSL_CTX_get_cert_store(context_->native_handle());
  if (!check || X509_STORE_CTX_init(check.get(), store, sk_X509_value(shown, 0), shown) != 1)
    throw std::bad_alloc();
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_CTX_set_verify_cb(check.get(), refuse_revoked);
  const bool trusted = X509_verify_cert(check.get()) == 1;
  SSL_set_verify_result(connection, X509_STORE_CTX_get_error(check.get()));
  return trusted;
}

CertificateFile::Contents CertificateFile::read(const std::string& path, const std::string& trust,
                                                Contents last, std::string& fault) {
  try {
    last.trusted = read_trust(trust);
  } catch (const std::runtime_error& unreadable) {
    fault = unreadable.what();
  }
  try {
    last.own = read_file_or_folder(std::filesystem::u8path(path));
  } catch (const std::runtime_error& unreadable) {
    fault = unreadable.what();
  }
  return last;
}

bool CertificateFile::take_up(const Contents& found, std::string& fault) {
  if (is_in_use(found)) return true;
  // An error that an earlier try has left would be taken for this one's.
  ERR_clear_error();
  try {
    const bool is_folder = std::filesystem::is_directory(std::filesystem::u8path(path_));
    std::string all = found.own + found.trusted;
    for (const std::string& revocation : ever_in_folder_) all += "\n" + revocation + "\n";
    context_ = context_from(all);
    if (is_folder) note_revocations(found.own, ever_in_folder_);
    contents_ = found;
    reading_++;
    return true;
  } catch (const std::runtime_error& unfit) {
    fault = unfit.what();
    return false;
  }
}

void CertificateFile::load() {
  std::string fault;
  const Contents found = read(path_, trust_, contents_, fault);
  if (!context_) {
    if (fault.empty()) take_up(found, fault);
  } else if (!take_up(found, fault)) {
    // One unfit file holds up no change of the other.
    take_up({contents_.own, found.trusted}, fault);
    take_up({found.own, contents_.trusted}, fault);
  }
  // This may be the game's thread, whose own use of OpenSSL would trip over errors left here.
  ERR_clear_error();
  if (!context_) {
    throw std::invalid_argument("cannot use " + path_ + " for TLS (" + fault +
                                "); `tenure certs game-server` makes such a file");
  }
}

bool require_certificate_for(const std::string& host, SSL* connection) {
  X509_VERIFY_PARAM* rules = SSL_get0_param(connection);
  if (!Names::is_name(host)) return X509_VERIFY_PARAM_set1_ip_asc(rules, host.c_str()) == 1;
  // A name may end in a dot, to spare the resolver its search domains. Its certificate has none.
  return X509_VERIFY_PARAM_set1_host(rules, host.c_str(),
                                     host.size() - (host.back() == '.' ? 1 : 0)) == 1;
}

std::string explain_tls_failure(const std::error_code& error, const SSL* connection) {
  switch (const auto verdict = SSL_get_verify_result(connection)) {
    case X509_V_OK:
      break;
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return "its certificate has expired; renew it";
    case X509_V_ERR_CERT_REVOKED:
      return "its certificate was revoked; make another with `tenure certs host`";
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return "its certificate is not valid yet; check the clocks";
    case X509_V_ERR_HOSTNAME_MISMATCH:
    case X509_V_ERR_IP_ADDRESS_MISMATCH:
      return "its certificate is not for that address; see `tenure certs host --address`";
    default:
      return std::string(
                 "its certificate is not a host's from an authority that the file here holds: ") +
             X509_verify_cert_error_string(verdict);
  }
  if (error.category() == asio::error::get_ssl_category() &&
      ERR_GET_REASON(error.value()) >= SSL_AD_REASON_OFFSET) {
    return "it refused the certificate here, which may be out of date or from another authority: " +
           error.message();
  }
  if (SSL_is_init_finished(connection) != 1) return "it may not speak TLS: " + error.message();
  return error == asio::ssl::error::stream_truncated ? "the host closed the connection"
                                                     : error.message();
}

}  // namespace tenure::net
