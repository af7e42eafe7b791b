#include <openssl/crypto.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>
#include <utility>

#include "api/game.h"
#include "kit/stub_host.h"
#include "net/event_loop.h"

namespace tenure::test {

/// Makes certificates with the openssl command, under the authorities "ours" and "theirs".
struct Tls : testing::Test {
  Tls() {
    std::filesystem::create_directory(folder);
    for (const std::string name : {"ours", "theirs"}) make(name, "-subj /CN=" + name);
  }
  ~Tls() override { std::filesystem::remove_all(folder); }

  std::string path(const std::string& name) const { return (folder / name).string(); }

  std::string contents(const std::string& name) const {
    std::ostringstream text;
    text << std::ifstream(path(name)).rdbuf();
    return text.str();
  }

  void make(const std::string& name, const std::string& options) const {
    const std::string command =
        "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout " +
        path(name + ".key") + " -out " + path(name) + " " + options + " 2>" + path("log");
    ASSERT_EQ(std::system(command.c_str()), 0) << contents("log");
  }

  /// A holder's file, which trusts "ours" whoever signed it.
  std::string issue(const std::string& authority, const std::string& usage,
                    const std::string& names = "IP:127.0.0.1") const {
    make("leaf", "-subj /CN=leaf -CA " + path(authority) + " -CAkey " + path(authority + ".key") +
                     " -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=" + usage +
                     " -addext subjectAltName=" + names);
    return contents("leaf.key") + contents("leaf") + contents("ours");
  }

  void install(const std::string& pem) const { std::ofstream(file) << pem; }

  /// Why no session could be opened.
  std::string refusal(const std::string& address) const {
    const Game game(address, 200, file.c_str());
    EXPECT_EQ(game.connected, TENURE_UNAVAILABLE);
    return text_of(game.event.message);
  }

  const std::filesystem::path folder = std::filesystem::temp_directory_path() /
                                       ("tenure-tls-" + std::to_string(std::random_device()()));
  const std::string file = path("game.pem");
};

TEST_F(Tls, CarriesALargeStateBothWays) {
  const StubHost host(issue("ours", "serverAuth", "DNS:localhost"));
  install(issue("ours", "clientAuth"));
  Game game(host.address("localhost"), 0, file.c_str());
  const std::string state(1 << 20, 'x');
  EXPECT_EQ(
      game.outcome(tenure_write_and_release(game.own("ada"), {state.data(), state.size()}, 0)),
      TENURE_OK);
  game.own("ada");
  EXPECT_TRUE(text_of(game.event.state) == state);
}

TEST_F(Tls, RefusesAHostWithAnotherAddressAuthorityOrRole) {
  install(issue("ours", "clientAuth"));
  const StubHost elsewhere(issue("ours", "serverAuth", "DNS:elsewhere.invalid"));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "not for that address", refusal(elsewhere.address()));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "not for that address",
                      refusal(elsewhere.address("localhost")));
  for (const std::string& pem : {issue("theirs", "serverAuth"), issue("ours", "clientAuth")}) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "not a host's", refusal(StubHost(pem).address()));
  }
}

TEST_F(Tls, AReplacedFileIsUsedForTheNextConnection) {
  const StubHost host(issue("ours", "serverAuth"));
  install(issue("theirs", "clientAuth"));
  Game game(host.address(), 2000, file.c_str());
  EXPECT_EQ(game.connected, TENURE_UNAVAILABLE);
  install(issue("ours", "clientAuth"));
  EXPECT_TRUE(tenure_is_owned(game.own("ada")));
}

TEST_F(Tls, AFolderIsFollowedAsKubernetesSwapsIt) {
  const StubHost host(issue("ours", "serverAuth"));
  const auto secret = folder / "secret";
  const auto swap_to = [&](const std::string& authority) {
    issue(authority, "clientAuth");
    const auto version = secret / (".." + authority);
    std::filesystem::create_directories(version);
    const std::string to_sec1 = "openssl ec -in " + path("leaf.key") + " -out " +
                                (version / "tls.key").string() + " 2>" + path("log");
    ASSERT_EQ(std::system(to_sec1.c_str()), 0) << contents("log");
    std::filesystem::copy(path("leaf"), version / "tls.crt");
    std::filesystem::copy(path("ours"), version / "ca.crt");
    std::filesystem::create_directory_symlink(version, secret / "..next");
    std::filesystem::rename(secret / "..next", secret / "..data");
  };
  swap_to("theirs");
  for (const std::string name : {"tls.key", "tls.crt", "ca.crt"})
    std::filesystem::create_symlink("..data/" + name, secret / name);
  Game game(host.address(), 2000, secret.c_str());
  EXPECT_EQ(game.connected, TENURE_UNAVAILABLE);
  swap_to("ours");
  EXPECT_TRUE(tenure_is_owned(game.own("ada")));
}

TEST_F(Tls, AnAuthorityMayBeAppendedToAFileWithNoLastNewline) {
  const StubHost host(issue("theirs", "serverAuth"));
  std::string own = issue("ours", "clientAuth");
  own.pop_back();
  install(own + contents("theirs"));
  EXPECT_EQ(Game(host.address(), 0, file.c_str()).connected, TENURE_OK);
}

/// Keeps asking on one connection. A client would dial others, and each dial rereads the file.
struct Asker : core::Connection::Listener {
  Asker(const std::string& address, const std::string& file)
      : loop(std::make_unique<net::CertificateFile>(file)),
        connection(loop.connect(address, *this)) {}

  void ask() const {
    Request request;
    request.mutable_routes();
    EXPECT_TRUE(connection->send(request));
  }

  void received(Response) override {
    if (on_first_answer) std::exchange(on_first_answer, nullptr)();
    loop.after(std::chrono::milliseconds(10), [this] { ask(); });
  }
  void receiving() override {}
  void closed(const std::string& reason, bool) override {
    why_closed = reason;
    loop.stop();
  }

  net::EventLoop loop;
  const std::shared_ptr<core::Connection> connection;
  core::Task on_first_answer;
  std::string why_closed;
};

TEST_F(Tls, AnOpenConnectionIsLeftOnceTheFileNoLongerTrustsItsHost) {
  const StubHost host(issue("theirs", "serverAuth"));
  const std::string own = issue("ours", "clientAuth");
  install(own + contents("theirs"));
  Asker asker(host.address(), file);
  asker.on_first_answer = [&] {
    install(own);
    asker.loop.after(std::chrono::seconds(4), [&] { asker.loop.stop(); });
  };
  asker.ask();
  asker.loop.run();
  EXPECT_FALSE(asker.on_first_answer) << "the host was never trusted";
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "not a host's", asker.why_closed);
}

TEST_F(Tls, AGameStopsSavingToAHostThatItsFileNoLongerTrusts) {
  const StubHost host(issue("theirs", "serverAuth"));
  const std::string own = issue("ours", "clientAuth");
  install(own + contents("theirs"));
  Game game(host.address(), 2000, file.c_str());
  const tenure_object ada = game.own("ada");
  const auto write = [&] { return game.outcome(tenure_write(ada, tenure_text("state"), 0)); };
  ASSERT_EQ(write(), TENURE_OK);
  install(own);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(4);
  while (write() == TENURE_OK) ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "not a host's", text_of(game.event.message));
}

using TlsDeathTest = Tls;

TEST_F(TlsDeathTest, AHostIsDialledWhileTheProcessExits) {
  const auto run = [this] {
    // It comes before OpenSSL's first use, and so runs as late as a global's destructor.
    static std::function<void()> at_exit;
    std::atexit([] { at_exit(); });
    const auto host = std::make_shared<StubHost>(issue("ours", "serverAuth"));
    install(issue("ours", "clientAuth"));
    at_exit = [this, host] {
      const tenure_code connected = Game(host->address(), 0, file.c_str()).connected;
      std::filesystem::remove_all(folder);
      std::_Exit(connected);
    };
    std::exit(EXIT_FAILURE);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run(), testing::ExitedWithCode(TENURE_OK), "");
}

TEST_F(TlsDeathTest, TheEndOfTheGamesOwnOpenSslLeavesTheLibrarysAlone) {
  const auto run = [this] {
    const StubHost plain;
    install(issue("ours", "clientAuth"));
    OPENSSL_init_crypto(0, nullptr);
    OPENSSL_cleanup();
    std::fputs(refusal(plain.address()).c_str(), stderr);
    std::filesystem::remove_all(folder);
    std::_Exit(0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "no session could be opened");
}

TEST_F(Tls, AnUnfitFileIsRefusedAtOnce) {
  const StubHost host;
  for (const std::string& unfit :
       {path("absent"), path("ours"), path("ours.key"), path(""), std::string()}) {
    EXPECT_EQ(Game(host.address(), 0, unfit.c_str()).connected, TENURE_INVALID) << unfit;
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "tenure certs game-server", tenure_last_error());
  }
}

}  // namespace tenure::test
