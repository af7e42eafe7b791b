// A game server on which one player finds a coin each second, for ten seconds.
// Start a second one meanwhile, and it takes the player over with every coin that was saved.
#include <chrono>
#include <cstdlib>
#include <iostream>
#include <optional>
#include <string>
#include <tenure.hpp>
#include <thread>

namespace {

constexpr int kFramesPerSecond = 50;
constexpr int kFramesOfPlay = 10 * kFramesPerSecond;

/// An inventory whose state is a number of coins, in decimal.
class Player {
 public:
  Player(tenure::Client& client, const std::string& id) {
    client.activate("inventory", id, tenure::Claim::take().or_create(),
                    [this](tenure::Result<tenure::Owned> granted) { join(std::move(granted)); });
  }

  void play_frame() {
    if (!inventory_ || !inventory_->is_owned() || saving_) return;
    if (inventory_->is_wanted() || ++frames_ > kFramesOfPlay) {
      leave();
    } else if (frames_ % kFramesPerSecond == 0) {
      save(coins_ + 1);
    }
  }

  std::optional<int> exit_status() const { return exit_status_; }

 private:
  void join(tenure::Result<tenure::Owned> granted) {
    if (!granted) return fail(granted.error().message);
    inventory_ = std::move(*granted);
    inventory_->on_lost([this](int32_t) { fail("the inventory is no longer this server's"); });
    const std::string state = inventory_->snapshot().state;
    coins_ = state.empty() ? 0 : std::stoi(state);
    std::cout << "Joined with " << coins_ << " coins" << std::endl;
  }

  // The player is shown a coin only once it is saved.
  void save(int coins) {
    saving_ = true;
    inventory_->write(std::to_string(coins), [this, coins](tenure::Result<tenure::Saved> saved) {
      // Writing the same bytes repeats an unknown write, so the coin is saved once.
      if (saved.code() == TENURE_UNKNOWN) return save(coins);
      if (!saved) return fail(saved.error().message);
      saving_ = false;
      coins_ = coins;
      std::cout << "Saved " << coins_ << " coins" << std::endl;
    });
  }

  void leave() {
    std::cout << (inventory_->is_wanted() ? "Left for another server" : "Left") << std::endl;
    inventory_.reset();
    exit_status_ = EXIT_SUCCESS;
  }

  void fail(const std::string& why) {
    std::cerr << "Disconnected: " << why << '\n';
    exit_status_ = EXIT_FAILURE;
  }

  std::optional<tenure::Owned> inventory_;
  int coins_ = 0;
  int frames_ = 0;
  bool saving_ = false;
  std::optional<int> exit_status_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3 && argc != 4) {
    std::cerr << "Usage: game_server HOST:PORT,HOST:PORT,... PLAYER [TLS_FILE]\n";
    return EXIT_FAILURE;
  }
  tenure::Options options(argv[1]);
  if (argc == 4) options.tls_file = argv[3];
  auto client = tenure::Client::connect(options);
  if (!client) {
    std::cerr << client.error().message << '\n';
    return EXIT_FAILURE;
  }

  Player player(*client, argv[2]);
  while (!player.exit_status()) {
    client->poll();
    player.play_frame();
    std::this_thread::sleep_for(std::chrono::milliseconds(1000 / kFramesPerSecond));
  }
  return *player.exit_status();
}
