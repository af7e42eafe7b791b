#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "core/lease_terms.h"
#include "core/object_name.h"

namespace tenure::core {

/// Why a client stopped owning an object that it had not let go. The numbers are those of tenure.h.
enum class Loss {
  kNone,
  kSessionEnded,
  kClientClosed,
  kStandingEnded,
  kTaken,
  kTakenHere,
  kWriteUnknown
};

/// The strongest claim that is known to stand behind a grant.
enum class Demand { kNone, kWait, kTake };

/// A state, its version and its due time. The bytes never change, so threads share them.
struct Saved {
  uint64_t version = 0;
  std::shared_ptr<const std::string> state;
  uint64_t due_at_ms = 0;
};

/// What any thread may know of one grant. Its Holding keeps it up to date.
class Ownership {
 public:
  Ownership(const LeaseTerms& terms, const ObjectName& its_name, uint64_t its_session, Grant grant)
      : name(its_name),
        session(its_session),
        epoch(grant.epoch()),
        created(grant.created()),
        roamed(grant.roamed()),
        contended(grant.contended()),
        taken_over(grant.taken_over()),
        terms_(terms),
        needs_standing_(grant.needs_standing()),
        saved_{grant.version(), std::make_shared<std::string>(std::move(*grant.mutable_state())),
               grant.due_at_ms()} {}

  /// The lease is read first, since a renewal records its revocations before it extends the lease.
  bool is_owned() const { return is_covered() && loss == Loss::kNone && !letting_go; }
  bool is_wanted() const { return demand != Demand::kNone; }
  bool is_covered() const { return terms_.covers(name.class_name(), needs_standing_); }

  /// As granted or last acknowledged.
  Saved saved() const {
    const std::lock_guard lock(mutex_);
    return saved_;
  }

  void set_saved(Saved saved) {
    const std::lock_guard lock(mutex_);
    std::swap(saved_, saved);
  }

  const ObjectName& name;
  const uint64_t session;
  const uint64_t epoch;
  const bool created;
  const bool roamed;
  const bool contended;
  const bool taken_over;
  std::atomic<Loss> loss = Loss::kNone;
  /// The game has asked to let go. Its own thread sets this, so that it holds from that call on.
  std::atomic<bool> letting_go = false;
  std::atomic<Demand> demand = Demand::kNone;
  /// There may be a letter that the game has not heard of. Whoever tells it clears this.
  std::atomic<bool> mail = false;

 private:
  const LeaseTerms& terms_;
  const bool needs_standing_;
  mutable std::mutex mutex_;
  Saved saved_;
};

}  // namespace tenure::core
