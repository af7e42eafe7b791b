#pragma once

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "core/client.h"
#include "core/failures.h"
#include "kit/model_cluster.h"

namespace tenure::test {

using namespace std::chrono_literals;
using core::failed;
using core::Loss;

inline Part draft(const std::string& state, bool release = false) {
  Part part;
  part.mutable_write()->set_state(state);
  part.mutable_write()->set_release(release);
  return part;
}

/// Where a test finds what became of a call.
struct Result {
  /// "PENDING", "OK", or the name of a code.
  std::string code() const;

  std::optional<Response> verdict;
  /// The rest are for a claim that was granted.
  std::shared_ptr<core::Holding> holding;
  int times_wanted = 0;
  int times_taking = 0;
  Loss told_loss = Loss::kNone;

  bool is_owned() const { return holding && holding->ownership().is_owned(); }
};

/// A client on simulated time, and the hosts a:1, b:1 and c:1, which answer from one model in 1 ms.
class Rig final : public core::Ports, private core::Clock {
 public:
  struct Socket;

  /// A request as a host received it.
  struct Sent {
    std::string host;
    Request request;
    std::shared_ptr<Socket> socket;
  };

  /// Deals with a request, in place of the model.
  using Handler = std::function<void(const Sent&)>;

  explicit Rig(uint64_t seed = 1) : random_(seed) {}
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig() override;

  /// Starts the client, if that has not been done.
  core::Client& client();
  void run(core::Duration span = 10ms);
  /// Only the leases' clock moves, and nothing runs.
  void suspend(core::Duration span) { slept_ += span; }

  // The game's side. Each makes a call, and runs for a moment.
  Result& claim(core::Claim claim, std::weak_ptr<core::Claimant>* claimant = nullptr);
  Result& activate(const std::string& id, IfOwned if_owned = FAIL) {
    return claim(creating(id, if_owned));
  }
  Result& write(const Result& held, const std::string& state);
  Result& call(const std::function<void(core::Reply)>& start);
  static core::Claim creating(std::optional<std::string> id, IfOwned if_owned = FAIL);

  // The hosts' side.
  std::vector<Sent> sent(Request::CallCase kind) const;
  void serve(const Sent& sent) { answer(sent, cluster_at(sent.host).answer(sent.request)); }
  static void answer(const Sent& sent, Response response);
  /// Sends a response as it is, whatever its id.
  static void push(const Sent& on, Response response);
  static void hang_up(const Sent& on);
  void tell_wanted(const std::string& id, bool waits = false) const;
  Tenancy tenancy(const std::string& id) const;
  /// From now on such requests go unanswered: unseen by the model, or after it has acted on them.
  void ignore(Request::CallCase kind);
  void lose_answers(Request::CallCase kind);
  void always_answer(Request::CallCase kind, const Response& response);

  const core::Clock& clock() const override { return *this; }
  uint64_t random_below(uint64_t bound) override { return random_() % bound; }
  void after(core::Duration delay, core::Task task) override;
  bool uses_tls() const override { return false; }
  std::shared_ptr<core::Connection> connect(const std::string& address,
                                            core::Connection::Listener& listener) override;

  core::Options options{{"a:1", "b:1", "c:1"}, ""};
  ModelCluster cluster;
  /// Hosts that answer from another model, and hosts that answer nothing.
  std::map<std::string, ModelCluster> strangers;
  std::set<std::string> silent;
  /// A request of over 1,300 bytes to one of these hosts stops its connection for good.
  std::set<std::string> narrow;
  /// Connections that were made before this lead nowhere, and nobody is told.
  core::Time forgotten_before = core::Time::min();
  std::map<Request::CallCase, Handler> handlers;

 private:
  core::Time now() const override { return now_; }
  core::LeaseTime lease_now() const override {
    return core::LeaseTime(now_.time_since_epoch() + slept_);
  }
  ModelCluster& cluster_at(const std::string& host);
  void arrive(const Sent& sent);

  std::mt19937_64 random_;
  core::Time now_{1h};
  core::Duration slept_{};
  std::multimap<core::Time, core::Task> timers_;
  std::vector<Sent> sent_;
  std::list<Result> results_;
  std::optional<core::Client> client_;
};

}  // namespace tenure::test
