// Times cycles of activate, write and release. JavaBench.java does the same with the Java client.
//
// `bench stub` prints the address of a host that answers from memory at once.
// `bench MODE HOSTS AT_ONCE BYTES [TLS]` times one of these:
//   wait  the C interface, sleeping in tenure_poll
//   spin  the C interface, polling without a pause
//   cpp   the C++ layer, sleeping
//   bare  a blocking socket with none of a client's duties, one call at a time
#include <asio/ip/tcp.hpp>
#include <ctime>
#include <deque>
#include <iostream>

#include "core/frames.h"
#include "kit/stub_host.h"
#include "net/address.h"
#include "tenure.hpp"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Collects the cycles that end in the four seconds after a warm-up.
class Meter {
 public:
  /// False once the time is up.
  bool note_cycle(Clock::time_point began) {
    const auto now = Clock::now();
    if (now < from_) return true;
    if (micros_.empty()) cpu_from_ = std::clock();
    micros_.push_back((now - began) / 1.0us);
    return now < from_ + 4s;
  }

  void report() {
    const double cpu_us = 1e6 * static_cast<double>(std::clock() - cpu_from_) / CLOCKS_PER_SEC;
    const size_t calls = 3 * micros_.size();
    std::sort(micros_.begin(), micros_.end());
    std::printf("%zu calls/s, median %.1f us a call, %.1f us of CPU a call\n", calls / 4,
                micros_[micros_.size() / 2] / 3, cpu_us / static_cast<double>(calls));
  }

 private:
  const Clock::time_point from_ = Clock::now() + 1s;
  std::clock_t cpu_from_ = 0;
  std::vector<double> micros_;
};

void check(tenure_code code) {
  if (code != TENURE_OK) throw std::runtime_error(tenure_last_error());
}

void through_library(const tenure_options& options, size_t at_once, const std::string& state,
                     uint32_t wait_ms) {
  tenure_client client = 0;
  check(tenure_connect(&options, 0, &client));
  std::vector<Clock::time_point> began(at_once);
  const auto activate = [&](size_t tag) {
    const tenure_claim claim{sizeof claim, TENURE_IF_OWNED_WAIT, TENURE_CREATE, 0};
    const std::string id = std::to_string(state.size()) + "-" + std::to_string(tag);
    began[tag] = Clock::now();
    check(tenure_activate(client, tenure_text("inventory"), tenure_text(id.c_str()), &claim, tag));
  };
  for (size_t tag = 0; tag < at_once; tag++) activate(tag);

  Meter meter;
  tenure_event event{};
  event.struct_size = sizeof event;
  while (true) {
    check(tenure_poll(client, wait_ms, &event));
    if (event.code != TENURE_OK) throw std::runtime_error(event.message.data);
    if (event.call == TENURE_CALL_ACTIVATE) {
      check(tenure_write(event.object, {state.data(), state.size()}, event.tag));
    } else if (event.call == TENURE_CALL_WRITE) {
      check(tenure_release(event.object, event.tag));
    } else if (event.call == TENURE_CALL_RELEASE) {
      check(tenure_free(event.object));
      if (!meter.note_cycle(began[event.tag])) break;
      activate(event.tag);
    }
  }
  meter.report();
  check(tenure_destroy(client, 10'000));
}

struct Player {
  void play() {
    began = Clock::now();
    client.activate("inventory", id, tenure::Claim::wait().or_create(), [this](auto granted) {
      require(granted);
      owned = std::move(*granted);
      owned->write(state, [this](const auto& saved) {
        require(saved);
        owned->release([this](const auto& released) {
          require(released);
          owned.reset();
          if (meter.note_cycle(began)) return play();
          playing--;
        });
      });
    });
  }

  template <typename Result>
  static void require(const Result& result) {
    if (!result) throw std::runtime_error(result.error().message);
  }

  tenure::Client& client;
  Meter& meter;
  size_t& playing;
  const std::string& state;
  std::string id;
  std::optional<tenure::Owned> owned{};
  Clock::time_point began{};
};

void through_cpp_layer(const tenure::Options& options, size_t playing, const std::string& state) {
  auto client = tenure::Client::connect(options);
  Player::require(client);
  Meter meter;
  std::deque<Player> players;
  while (players.size() < playing) {
    const std::string id = std::to_string(state.size()) + "-" + std::to_string(players.size());
    players.emplace_back(Player{*client, meter, playing, state, id}).play();
  }
  while (playing > 0) client->poll(1s);
  meter.report();
}

void on_bare_socket(const tenure::net::Address& address, const std::string& state) {
  asio::io_context io;
  asio::ip::tcp::socket socket(io);
  socket.connect({asio::ip::make_address(address.host), address.port});
  socket.set_option(asio::ip::tcp::no_delay(true));
  std::string out(tenure::core::kPreamble);
  tenure::core::FrameReader reader;
  tenure::Response response;
  const auto ask = [&](tenure::Request& request) -> const tenure::Response& {
    request.set_id(1);
    tenure::core::append_frame(request, out);
    for (size_t sent = 0; sent < out.size();) sent += socket.write_some(asio::buffer(out) + sent);
    out.clear();
    while (reader.next(response) == tenure::core::FrameReader::Result::kNeedsMore) {
      const auto room = reader.room();
      reader.filled(socket.read_some(asio::buffer(room.data, room.size)));
    }
    if (response.has_failure()) throw std::runtime_error(response.failure().message());
    return response;
  };

  std::array<tenure::Request, 4> requests;
  auto& [open, activate, write, release] = requests;
  open.mutable_open_session();
  tenure::Hold& hold = *release.mutable_release();
  hold.set_class_name("inventory");
  hold.set_session(ask(open).lease().session());
  hold.set_id("bare-" + std::to_string(hold.session()));
  tenure::Activate& claim = *activate.mutable_activate();
  claim.set_class_name(hold.class_name());
  claim.set_id(hold.id());
  claim.set_session(hold.session());
  claim.set_create(true);
  write.mutable_write()->set_state(state);

  Meter meter;
  for (bool more = true; more;) {
    const auto began = Clock::now();
    claim.set_request(claim.request() + 1);
    const tenure::Grant& grant = ask(activate).grant();
    hold.set_epoch(grant.epoch());
    *write.mutable_write()->mutable_hold() = hold;
    write.mutable_write()->set_version(grant.version() + 1);
    ask(write);
    ask(release);
    more = meter.note_cycle(began);
  }
  meter.report();
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string mode = argc > 1 ? argv[1] : "";
  if (mode == "stub") {
    const tenure::test::StubHost host;
    std::cout << host.address() << std::endl;
    std::cin.get();
  } else if (argc == 5 && mode == "bare") {
    on_bare_socket(tenure::net::Address::parse(argv[2]).value(),
                   std::string(std::stoul(argv[4]), 'x'));
  } else if (argc >= 5 && (mode == "wait" || mode == "spin")) {
    through_library({sizeof(tenure_options), 0, argv[2], nullptr, nullptr, argv[5]},
                    std::stoul(argv[3]), std::string(std::stoul(argv[4]), 'x'),
                    mode == "spin" ? 0 : 1000);
  } else if (argc >= 5 && mode == "cpp") {
    tenure::Options options(argv[2]);
    if (argc > 5) options.tls_file = argv[5];
    through_cpp_layer(options, std::stoul(argv[3]), std::string(std::stoul(argv[4]), 'x'));
  } else {
    throw std::runtime_error(
        "usage: bench stub, or bench wait|spin|cpp|bare HOSTS AT_ONCE BYTES [TLS]");
  }
} catch (const std::exception& failure) {
  std::cerr << failure.what() << "\n";
  return 1;
}
