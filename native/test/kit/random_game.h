#pragma once

#include <stdexcept>

#include "kit/rig.h"

namespace tenure::test {

/// Makes every kind of call on two objects, in whatever order `choose` gives.
class RandomGame {
 public:
  /// Gives a number below the bound.
  using Choose = std::function<uint64_t(uint64_t)>;

  RandomGame(Rig& rig, Choose choose) : rig_(rig), choose_(std::move(choose)) {}

  /// Throws if the client ever owns one object twice, or owns again what it had stopped owning.
  void step() {
    const uint64_t choice = choose_(12);
    if (choice < 3) {
      const auto id = choice == 0 ? std::nullopt : std::optional(std::to_string(choice));
      claims.push_back(&rig_.claim(Rig::creating(id, static_cast<IfOwned>(id ? choose_(3) : 0)),
                                   &last_claimant_));
    } else if (choice < 8) {
      use_a_grant();
    } else if (choice < 11) {
      rig_.run(std::chrono::milliseconds(1 << choose_(14)));
    } else if (choose_(4) == 0) {
      rig_.suspend(std::chrono::seconds(choose_(12)));
    } else if (const auto claimant = last_claimant_.lock()) {
      claimant->cancel();
    }
    check_owners();
  }

  std::vector<const Result*> claims;
  std::vector<const Result*> calls;
  /// Each write, by the state that only it carries.
  std::map<std::string, const Result*> writes;

 private:
  void use_a_grant() {
    if (claims.empty()) return;
    const auto holding =
        claims[claims.size() - 1 - choose_(std::min<size_t>(claims.size(), 4))]->holding;
    if (!holding) return;
    const std::string state = std::to_string(calls.size());
    const uint64_t choice = choose_(8);
    calls.push_back(&rig_.call([&](const core::Reply& reply) {
      if (choice < 4) holding->save(draft(state), reply);
      if (choice == 4) holding->save(draft(state, true), reply);
      if (choice == 5) holding->read(reply);
      if (choice == 6) holding->release(reply);
      if (choice == 7) holding->erase(reply);
    }));
    if (choice <= 4) writes[state] = calls.back();
  }

  void check_owners() {
    std::set<std::string> owned;
    for (const Result* claim : claims) {
      if (!claim->holding) continue;
      if (!claim->is_owned()) {
        ended_.insert(claim);
      } else if (ended_.count(claim) != 0 ||
                 !owned.insert(claim->holding->ownership().name.id()).second) {
        throw std::logic_error("an object is owned again, or twice");
      }
    }
  }

  Rig& rig_;
  const Choose choose_;
  std::weak_ptr<core::Claimant> last_claimant_;
  std::set<const Result*> ended_;
};

}  // namespace tenure::test
