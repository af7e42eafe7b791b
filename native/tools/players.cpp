// players HOSTS TLS_FILE SECONDS: a game server whose players compete for a few objects with those
// of other such processes. It prints all that it saw as a history for `tenure check`.
#include <algorithm>
#include <array>
#include <chrono>
#include <iostream>
#include <random>
#include <string>
#include <string_view>

#include "tenure.h"

namespace {

constexpr size_t kPlayers = 40;
constexpr uint64_t kObjectsInAClass = 100;

int64_t now_us() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

uint64_t below(uint64_t bound) {
  static std::mt19937_64 random(std::random_device{}());
  return random() % bound;
}

/// The checker only compares digests, and takes 0 for the empty state.
int64_t digest(tenure_bytes state) {
  return state.size == 0
             ? 0
             : static_cast<int64_t>(std::hash<std::string_view>()({state.data, state.size}));
}

/// Claims an object, uses it for a while, lets go, and begins again.
class Player {
 public:
  bool is_resting() const { return op_ == nullptr && object_ == 0; }

  void frame(tenure_client client, uint64_t tag, bool stopping) {
    // The time is read first, so that the object is known to have been owned at least until then.
    const int64_t now = now_us();
    const bool owned = tenure_is_owned(object_) != 0;
    if (owned) held_until_ = now;
    if (op_ != nullptr || (now < resume_at_ && !stopping)) return;
    if (owned) {
      use(tag, stopping);
    } else if (object_ != 0) {
      print("held", held_from_, held_until_,
            describe().loss == TENURE_LOSS_NONE ? "OK" : "EVICTED");
      tenure_free(object_);
      object_ = 0;
    } else if (!stopping) {
      activate(client, tag);
    }
  }

  void done(const tenure_event& event) {
    const int64_t now = now_us();
    if (event.code == TENURE_OK &&
        (event.call == TENURE_CALL_ACTIVATE || event.call == TENURE_CALL_READ)) {
      note_state(event.version, event.state);
    } else if (event.call == TENURE_CALL_WRITE || event.call == TENURE_CALL_WRITE_AND_RELEASE) {
      note_state(event.code == TENURE_OK ? event.version : describe().version + 1,
                 {state_.data(), state_.size()});
    }
    if (event.call == TENURE_CALL_ACTIVATE) {
      object_ = event.object;
      held_from_ = held_until_ = now;
    }
    print(op_, began_, now,
          event.code == TENURE_CANCELLED ? "UNKNOWN" : tenure_code_name(event.code));
    op_ = nullptr;
    repeat_ = event.call == TENURE_CALL_WRITE && event.code == TENURE_UNKNOWN && below(2) == 0;
    // Now and then an owner ignores those who wait, so that it is evicted.
    resume_at_ = now + static_cast<int64_t>(below(below(1000) == 0 ? 20'000'000 : 10'000));
  }

 private:
  tenure_object_info describe() const {
    tenure_object_info info{};
    info.struct_size = sizeof info;
    tenure_describe(object_, &info);
    return info;
  }

  void activate(tenure_client client, uint64_t tag) {
    const std::string class_name = below(2) == 0 ? "inventory" : "escrow";
    const std::string id = "p" + std::to_string(below(kObjectsInAClass));
    const tenure_claim claim{sizeof claim, static_cast<int32_t>(below(3)), TENURE_CREATE,
                             below(10) == 0 ? 20'000U : 300U};
    name_ = class_name + "/" + id;
    fields_ = claim.if_owned == TENURE_IF_OWNED_TAKE ? R"(,"create":true,"take":true)"
                                                     : R"(,"create":true)";
    began_ = now_us();
    started("activate", tenure_activate(client, tenure_text(class_name.c_str()),
                                        tenure_text(id.c_str()), &claim, tag));
    if (below(20) == 0) tenure_cancel(client, tag);
  }

  void use(uint64_t tag, bool stopping) {
    if (!repeat_)
      state_ =
          std::to_string(below(UINT64_MAX)) + std::string(below(100) == 0 ? 200'000 : 500, '.');
    const tenure_bytes state{state_.data(), state_.size()};
    const uint64_t choice = stopping ? 0 : below(100);
    began_ = now_us();
    if (choice < 15) {
      started("release", tenure_release(object_, tag));
    } else if (choice < 30) {
      fields_ = R"(,"release":true)";
      started("write", tenure_write_and_release(object_, state, tag));
    } else if (choice < 31) {
      started("delete", tenure_delete(object_, tag));
    } else if (choice < 50) {
      started("read", tenure_read(object_, tag));
    } else {
      started("write", tenure_write(object_, state, tag));
    }
  }

  void started(const char* op, tenure_code code) {
    if (code != TENURE_OK) throw std::runtime_error(tenure_last_error());
    op_ = op;
  }

  void note_state(uint64_t version, tenure_bytes state) {
    fields_ += R"(,"version":)" + std::to_string(version) + R"(,"state":")" +
               std::to_string(digest(state)) + '"';
  }

  void print(const char* op, int64_t from, int64_t to, const char* outcome) {
    const tenure_object_info info = describe();
    std::cout << R"({"op":")" << op << R"(","object":")" << name_ << R"(","session":")"
              << info.session << R"(","epoch":")" << info.epoch << R"(","startUs":)" << from
              << R"(,"endUs":)" << to << R"(,"outcome":")" << outcome << '"' << fields_ << "}\n";
    fields_.clear();
  }

  tenure_object object_ = 0;
  std::string name_;
  std::string state_;
  bool repeat_ = false;
  /// The call under way, and what more its line is to say.
  const char* op_ = nullptr;
  std::string fields_;
  int64_t began_ = 0;
  int64_t resume_at_ = 0;
  int64_t held_from_ = 0;
  int64_t held_until_ = 0;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: players HOSTS TLS_FILE SECONDS");
  // The timeout is shorter than a failover, so that many calls end unknown.
  const tenure_options options{sizeof options, 2000, argv[1], nullptr, nullptr, argv[2]};
  tenure_client client = 0;
  if (tenure_connect(&options, kPlayers, &client) != TENURE_OK)
    throw std::runtime_error(tenure_last_error());

  std::cout << "{\"tenureHistory\":1}\n";
  const int64_t end = now_us() + std::stoll(argv[3]) * 1'000'000;
  std::array<Player, kPlayers> players;
  tenure_event event{};
  event.struct_size = sizeof event;
  while (now_us() < end || !std::all_of(players.begin(), players.end(),
                                        [](const Player& each) { return each.is_resting(); })) {
    for (size_t tag = 0; tag < kPlayers; tag++) players[tag].frame(client, tag, now_us() >= end);
    tenure_poll(client, 2, &event);
    if (event.kind == TENURE_EVENT_DONE && event.tag < kPlayers) players[event.tag].done(event);
  }
  return tenure_destroy(client, 5000);
} catch (const std::exception& failure) {
  std::cerr << failure.what() << "\n";
  return 1;
}
