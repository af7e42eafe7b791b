#pragma once

#include <memory>
#include <string>
#include <unordered_map>

#include "core/context.h"
#include "core/lease_terms.h"
#include "core/ownership.h"

namespace tenure::core {

class Slot;

/// One session: its lease, and the objects that it holds or awaits. A lease that has lapsed is
/// never extended, since revocations may have come and gone unseen; the client opens a new session.
///
/// It and its slots keep each other alive until it ends.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Context& context, const Lease& lease, LeaseTime sent_at, Task on_end);

  Context& context() const { return context_; }
  uint64_t id() const { return id_; }
  const LeaseTerms& terms() const { return terms_; }
  bool valid() const { return terms_.cover() != Cover::kNone; }

  /// The highest that a lease has stated.
  uint32_t api_level() const { return api_level_; }
  uint64_t next_request() { return ++last_request_; }
  std::string minted_id(uint64_t request) const { return mint_prefix_ + std::to_string(request); }
  /// The latest position of the cluster's log that the session has heard of. It dates claims.
  uint64_t position() const { return position_; }
  void note_position(uint64_t heard) { position_ = std::max(position_, heard); }

  std::shared_ptr<Slot> slot(const ObjectName& name);
  void forget(const ObjectName& name) { slots_.erase(name); }
  /// For a call that lets the object go: tells of the claimant that waits to have it next, if any.
  void name_successor(const ObjectName& name, Request& request) const;

  /// How long the last lease was for, and so how long a renewal's answer is worth waiting for.
  Duration ttl() const { return ttl_; }
  /// Whether a renewal sent then has not been overtaken by a later one.
  bool is_newest(LeaseTime sent_at) const { return sent_at >= extended_from_; }
  void renewed(const Lease& lease, LeaseTime sent_at);
  /// Sets a timer to give objects up when the lease, as it stands, no longer covers them.
  void watch_for_lapse();
  void wanted(const Tenancy& grant);
  void mail(const Tenancy& grant);
  void end(Loss why = Loss::kSessionEnded);

 private:
  std::shared_ptr<Slot> slot_of(const Tenancy& grant);
  /// Gives up whatever the lease does not cover, and returns what it does.
  Cover notice_lapse();

  Context& context_;
  const uint64_t id_;
  const std::string mint_prefix_;
  const Task on_end_;
  LeaseTerms terms_;
  std::unordered_map<ObjectName, std::shared_ptr<Slot>, ObjectName::Hash> slots_;
  uint64_t last_request_;
  uint64_t position_;
  uint32_t api_level_;
  uint64_t last_watch_ = 0;
  Duration ttl_;
  LeaseTime extended_from_;
  bool ended_ = false;
};

}  // namespace tenure::core
