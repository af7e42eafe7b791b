#include "core/session.h"

#include <utility>

#include "core/slot.h"

namespace tenure::core {
namespace {

/// Request numbers begin anywhere below this. A cluster whose disks were put back deals out session
/// ids again, and a minted id is made of the two.
constexpr uint64_t kFirstRequestBound = uint64_t{1} << 52;

}  // namespace

Session::Session(Context& context, const Lease& lease, LeaseTime sent_at, Task on_end)
    : context_(context),
      id_(lease.session()),
      mint_prefix_(lease.mint_prefix()),
      on_end_(std::move(on_end)),
      terms_(context.ports.clock(), lease, sent_at),
      last_request_(context.ports.random_below(kFirstRequestBound)),
      position_(lease.position()),
      api_level_(lease.api_level()),
      ttl_(lease.ttl_ms() * 1ms),
      extended_from_(sent_at) {}

std::shared_ptr<Slot> Session::slot(const ObjectName& name) {
  std::shared_ptr<Slot>& slot = slots_[name];
  if (!slot) slot = std::make_shared<Slot>(shared_from_this(), name);
  return slot;
}

void Session::name_successor(const ObjectName& name, Request& request) const {
  request.clear_successor();
  const auto found = slots_.find(name);
  if (found == slots_.end() || !found->second->has_queue()) return;
  const auto next = found->second->queued().front();
  if (!next->waits()) return;
  request.mutable_successor()->set_if_owned(next->claim().if_owned);
  request.mutable_successor()->set_queued_ms(next->queued_ms());
}

void Session::renewed(const Lease& lease, LeaseTime sent_at) {
  // Revocations first: no thread may see the longer lease and still own what it revokes.
  notice_lapse();
  for (const Tenancy& grant : lease.revoked()) {
    if (!ended_) slot_of(grant)->revoked(grant.epoch());
  }
  // A lapse up to the very moment of extending is acted on first. The cover can shrink only twice.
  while (!terms_.extend(lease, sent_at, notice_lapse())) {
    if (ended_) return;
  }
  ttl_ = lease.ttl_ms() * 1ms;
  extended_from_ = sent_at;
  note_position(lease.position());
  api_level_ = std::max(api_level_, lease.api_level());
  watch_for_lapse();
  notice_lapse();
  for (const Tenancy& grant : lease.wanted()) wanted(grant);
  for (const Tenancy& grant : lease.mail()) mail(grant);
  for (const Tenancy& grant : lease.doubted()) {
    if (!ended_) slot_of(grant)->release_if_stray(grant.epoch());
  }
}

void Session::watch_for_lapse() {
  context_.ports.after(terms_.time_to_lapse(), [self = shared_from_this(), watch = ++last_watch_] {
    if (self->ended_ || watch != self->last_watch_) return;
    self->watch_for_lapse();
    self->notice_lapse();
  });
}

void Session::wanted(const Tenancy& grant) {
  if (!ended_ && grant.session() == id_)
    slot_of(grant)->wanted(grant.epoch(), grant.waits() ? Demand::kWait : Demand::kTake);
}

void Session::mail(const Tenancy& grant) {
  const auto found = slots_.find(ObjectName(grant.class_name(), grant.id()));
  if (found != slots_.end()) found->second->mail();
}

void Session::end(Loss why) {
  if (std::exchange(ended_, true)) return;
  const auto alive = shared_from_this();
  terms_.end();
  on_end_();
  for (const auto& [name, slot] : std::exchange(slots_, {})) slot->session_ended(why);
}

std::shared_ptr<Slot> Session::slot_of(const Tenancy& grant) {
  return slot(ObjectName(grant.class_name(), grant.id()));
}

Cover Session::notice_lapse() {
  const Cover cover = terms_.cover();
  if (cover == Cover::kNone) {
    end();
  } else if (cover == Cover::kWithoutStanding) {
    const auto slots = slots_;
    for (const auto& [name, slot] : slots) slot->check_cover();
  }
  return cover;
}

}  // namespace tenure::core
