#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include "core/call.h"
#include "core/claimant.h"
#include "core/ownership.h"

namespace tenure::core {

/// A claimant's call under one request number. Notices may overtake its grant, so it keeps them.
class Activation final : public Call {
 public:
  Activation(std::shared_ptr<Slot> slot, std::shared_ptr<Claimant> claimant, uint64_t number);

  const std::shared_ptr<Claimant>& claimant() const { return claimant_; }
  /// Makes way for a taker. The slot has put the claimant back in its queue.
  void yield_to_taker();
  /// Finds out, once, whether an owner is in the way of one that queues behind this wait.
  void inquire_for(const std::shared_ptr<Claimant>& asker);
  void note_wanted(uint64_t epoch, Demand demand) {
    std::tie(wanted_epoch_, demand_) = std::max(std::pair(wanted_epoch_, demand_), {epoch, demand});
  }
  void note_revoked(uint64_t epoch) { revoked_epoch_ = std::max(revoked_epoch_, epoch); }

 private:
  std::shared_ptr<Request> request() override;
  Time deadline() const override { return claimant_->deadline(); }
  bool needed() override { return !revoked_; }
  void vet(Response& answer) override;
  void attempt_failed(Time sent_at, Time heard_at) override;
  void finish(Response verdict) override;

  /// A copy of this activation that neither waits nor creates.
  std::shared_ptr<Request> plain() const;
  void finish_without_grant(const Failure& why);
  void share(const Failure& refusal);
  void withdraw();

  const std::shared_ptr<Slot> slot_;
  const std::shared_ptr<Claimant> claimant_;
  const uint64_t number_;
  const uint32_t queued_ms_;
  /// Those that queued before this was sent, so that its answer is from within their calls too.
  const std::vector<std::shared_ptr<Claimant>> behind_;
  /// Those in the queue for whom an inquiry has been made.
  std::vector<std::shared_ptr<Claimant>> askers_;
  uint64_t wanted_epoch_ = 0;
  Demand demand_ = Demand::kNone;
  uint64_t revoked_epoch_ = 0;
  /// Inquiries of which an attempt may yet reach a host, and be granted there.
  int unsettled_inquiries_ = 0;
  bool revoked_ = false;
  bool yielding_ = false;
};

}  // namespace tenure::core
