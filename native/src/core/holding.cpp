#include "core/holding.h"

#include <utility>

#include "core/failures.h"
#include "core/saves.h"
#include "core/slot.h"

namespace tenure::core {
namespace {

constexpr size_t kMaxQueuedCalls = 1024;
/// How long a game has to answer an unknown write with another call, while someone waits.
constexpr Duration kTimeToAttend = 1s;

}  // namespace

Response no_longer_owned(const Ownership& ownership) {
  const auto as = [&](ErrorCode code, const char* cause) {
    return failed(
        code, ownership.name.text() + " is no longer owned, as " + cause + "; activate it again");
  };
  switch (ownership.loss.load()) {
    case Loss::kSessionEnded:
      return as(SESSION_EXPIRED, "its session ended");
    case Loss::kClientClosed:
      return as(SESSION_EXPIRED, "the client was closed");
    case Loss::kStandingEnded:
      return as(STALE_EPOCH, "its cluster was cut off or retired");
    case Loss::kTaken:
      return as(STALE_EPOCH, "another claimant took it");
    case Loss::kTakenHere:
      return as(STALE_EPOCH, "another claimant on this same client took it");
    case Loss::kWriteUnknown:
      return as(STALE_EPOCH, "it was given up while the outcome of a write was unknown");
    case Loss::kNone:
      break;
  }
  return as(STALE_EPOCH, "it was released or deleted");
}

Holding::Holding(std::shared_ptr<Slot> slot, Grant grant)
    : slot_(std::move(slot)),
      letters_(grant.letters()),
      ownership_(slot_->session()->terms(), slot_->name(), slot_->session()->id(),
                 std::move(grant)) {
  ownership_.mail = letters_ > 0;
}

Context& Holding::context() const { return slot_->session()->context(); }

void Holding::listen(std::function<void(Demand)> on_wanted, std::function<void(Loss)> on_lost,
                     Task on_mail) {
  const auto alive = shared_from_this();
  on_mail_ = std::move(on_mail);
  on_wanted_ = std::move(on_wanted);
  on_lost_ = std::move(on_lost);
  announce_demand(Demand::kNone);
  if (ownership_.mail && on_mail_) on_mail_();
  if (ownership_.loss != Loss::kNone) on_lost_(ownership_.loss);
}

void Holding::save(Part draft, Reply reply) {
  auto request = std::make_shared<Request>();
  if (draft.send().empty() && draft.consume().empty() && !draft.has_due_at_ms()) {
    request->set_allocated_write(draft.release_write());
  } else {
    *request->mutable_transact()->add_parts() = std::move(draft);
  }
  slot_->prove(ownership_.epoch, *write_in(*request).mutable_hold());
  enqueue({std::move(request), context().saves.track(std::move(reply))});
}

void Holding::read(Reply reply) {
  auto request = std::make_shared<Request>();
  slot_->prove(ownership_.epoch, *request->mutable_read());
  enqueue({std::move(request), std::move(reply)});
}

void Holding::inbox(Reply reply) {
  auto request = std::make_shared<Request>();
  slot_->prove(ownership_.epoch, *request->mutable_inbox());
  enqueue({std::move(request), std::move(reply)});
}

void Holding::release(Reply reply) { enqueue(release_order(std::move(reply))); }

void Holding::erase(Reply reply, bool with_letters) {
  auto request = std::make_shared<Request>();
  slot_->prove(ownership_.epoch, *request->mutable_delete_());
  request->mutable_delete_()->set_discard(with_letters);
  enqueue({std::move(request), context().saves.track(std::move(reply))});
}

const ObjectName& Holding::name() const { return slot_->name(); }

void Holding::await_turn(Reply reply) { enqueue({std::make_shared<Request>(), std::move(reply)}); }

Holding::Order Holding::release_order(Reply reply) const {
  auto request = std::make_shared<Request>();
  slot_->prove(ownership_.epoch, *request->mutable_release());
  return {std::move(request), std::move(reply)};
}

void Holding::wanted(Demand demand) {
  const auto alive = shared_from_this();
  if (demand > ownership_.demand) announce_demand(ownership_.demand.exchange(demand));
  give_way_if_unattended();
}

void Holding::mail() {
  const auto alive = shared_from_this();
  if (ownership_.is_owned() && !ownership_.mail.exchange(true) && on_mail_) on_mail_();
}

void Holding::announce_demand(Demand told) {
  if (!on_wanted_ || !ownership_.is_wanted() || !ownership_.is_owned()) return;
  if (told == Demand::kNone) {
    in_time_to_save_ = true;
    context().ports.after(kTimeToSave, [weak = weak_from_this()] {
      if (const auto self = weak.lock()) {
        self->in_time_to_save_ = false;
        self->give_way_if_unattended();
      }
    });
    on_wanted_(Demand::kWait);
  }
  if (ownership_.demand == Demand::kTake) on_wanted_(Demand::kTake);
}

void Holding::give_way_if_unattended() {
  if (unattended_ && !in_time_to_save_) lose(Loss::kWriteUnknown);
}

void Holding::lose(Loss why) {
  if (std::exchange(ceased_, true)) return;
  const auto alive = shared_from_this();
  ownership_.loss = why;
  if (on_lost_ && !ownership_.letting_go) on_lost_(why);
  advance();
}

bool Holding::check_cover() {
  if (ownership_.is_covered()) return ownership_.loss == Loss::kNone;
  lose(slot_->session()->valid() ? Loss::kStandingEnded : Loss::kSessionEnded);
  return false;
}

void Holding::enqueue(Order order) {
  const bool parting = lets_go(*order.request);
  if (parting) ownership_.letting_go = true;
  unattended_ = false;
  if (queued_.size() >= kMaxQueuedCalls && !order.request->has_release()) {
    if (parting) release([](const Response&) {});
    order.reply(failed(OVERLOADED, "too many calls wait on " + ownership_.name.text()));
    return;
  }
  queued_.push_back(std::move(order));
  advance();
}

// Starts the next call. A lost grant is released once no call is left that it could outrun.
void Holding::advance() {
  if (std::exchange(advancing_, true)) return;
  const auto alive = shared_from_this();
  while (!busy_ && !queued_.empty()) {
    busy_ = true;
    Order next = std::move(queued_.front());
    queued_.pop_front();
    run(std::move(next));
  }
  advancing_ = false;
  if (!busy_ && ownership_.loss != Loss::kNone && !std::exchange(left_slot_, true)) {
    slot_->release(ownership_.epoch);
  }
}

void Holding::run(Order order) {
  Request& request = *order.request;
  if (!check_cover() || ceased_) {
    end_call(order.reply, request.has_release() ? succeeded() : no_longer_owned(ownership_));
    return;
  }
  // An unknown write leaves in doubt the version that a delete may have to name.
  if (unsettled_ && !request.has_release() && (!request.has_delete_() || saved_together_)) {
    settle_then_run(std::move(order));
    return;
  }
  if (settled_ && are_alike(request, *settled_->write)) {
    release_separately(order);
    const auto repeated = std::exchange(settled_, nullptr);
    end_call(order.reply, std::move(repeated->result));
    return;
  }
  const uint64_t version = ownership_.saved().version;
  if (is_save(request.call_case())) write_in(request).set_version(version + 1);
  if (request.has_delete_() && saved_together_) request.mutable_delete_()->set_version(version);
  if (request.call_case() == Request::CALL_NOT_SET) {
    order.reply(succeeded());
  } else if (lets_go(request)) {
    part(std::move(order));
  } else {
    use(order.request, telling(std::move(order.reply)));
  }
}

// The save may be a repeat, which must not change, so its release is a call of its own. The game
// hears how the save went once both are over.
void Holding::release_separately(Order& order) {
  if (!write_of(*order.request).release()) return;
  write_in(*order.request).set_release(false);
  auto saved = std::make_shared<Response>();
  queued_.push_front(
      release_order([saved, reply = order.reply](const Response&) { reply(*saved); }));
  order.reply = [saved](Response verdict) { *saved = std::move(verdict); };
}

void Holding::settle_then_run(Order order) {
  release_separately(order);
  if (are_alike(*order.request, *unsettled_)) {
    use(unsettled_, telling(std::move(order.reply)));
    return;
  }
  use(unsettled_, [this, order, write = unsettled_](const Response& verdict, const Failure& last) {
    if (verdict.has_failure()) {
      if (order.request->has_delete_()) queued_.push_front(release_order([](const Response&) {}));
      end_call(order.reply, failed(behind_unknown_write(last)));
    } else {
      if (!settled_) settled_ = std::make_unique<Settled>(Settled{write, verdict});
      run(order);
    }
  });
}

// Makes a write or read, and draws what follows for the grant from its verdict.
void Holding::use(const std::shared_ptr<Request>& request, Then then) {
  auto finish = [this, alive = shared_from_this(), request, then = std::move(then)](
                    Response verdict, const Failure& last) {
    const bool unknown = failed_with(verdict, UNKNOWN);
    if (!verdict.has_failure()) {
      note_answer(request, verdict);
    } else if (ends_grant(last)) {
      lose(Loss::kTaken);
    } else if (unknown && (is_passing(last) || is_mending(last))) {
      unsettled_ = request;
      supersede_settled(*request);
    } else if (unknown || failed_with(verdict, WRONG_VERSION)) {
      lose(Loss::kWriteUnknown);
    }
    then(std::move(verdict), last);
  };
  const auto call = slot_->call(request, context().deadline(), std::move(finish),
                                [this] { return check_cover(); });
  call->set_base(ownership_.saved().state);
  if (request == unsettled_) {
    call->start_again();
  } else {
    call->start();
  }
}

// Sends a release, a delete, or a write that also releases.
void Holding::part(Order order) {
  ceased_ = true;
  const auto request = order.request;
  auto finish = [this, alive = shared_from_this(), order = std::move(order)](Response verdict,
                                                                             const Failure& last) {
    const bool freed = !verdict.has_failure() || ends_grant(last);
    if (freed) {
      slot_->vacate();
    } else {
      slot_->release(ownership_.epoch);
    }
    note_answer(order.request, verdict);
    // A grant that has ended is all that a release asks for. It proves no write or delete.
    end_call(order.reply, freed && order.request->has_release() ? succeeded() : std::move(verdict));
  };
  const auto call = slot_->call(request, context().deadline(), std::move(finish));
  call->set_base(ownership_.saved().state);
  call->start();
}

Holding::Then Holding::telling(Reply reply) {
  return [this, reply = std::move(reply)](Response verdict, const Failure&) {
    unattended_ = failed_with(verdict, UNKNOWN);
    if (unattended_ && ownership_.is_wanted()) {
      // The cluster repeats its notice while a claimant waits. One on this client asks only once.
      context().ports.after(kTimeToAttend, [self = shared_from_this()] {
        if (self->slot_->has_queue()) self->give_way_if_unattended();
      });
    }
    end_call(reply, std::move(verdict));
  };
}

void Holding::end_call(const Reply& reply, Response verdict) {
  reply(std::move(verdict));
  end_turn();
}

void Holding::end_turn() {
  busy_ = false;
  advance();
}

void Holding::note_answer(const std::shared_ptr<Request>& request, const Response& answer) {
  if (answer.has_inbox()) letters_ = static_cast<uint32_t>(answer.inbox().letters_size());
  if (!answer.has_written()) return;
  supersede_settled(*request);
  note_saved({request, &write_of(*request)},
             request->has_write() ? Part::default_instance() : request->transact().parts(0));
  // A notice can be lost, so a count that has risen tells of mail too.
  const uint32_t known = answer.written().has_inbox() ? 0 : letters_;
  letters_ = answer.written().letters();
  if (letters_ > known) mail();
}

// A plain save of the same state, as by an autosave, does not make a send's repeat a new one.
void Holding::supersede_settled(const Request& save) {
  const bool stays = settled_ && settled_->write->has_transact() && save.has_write() &&
                     save.write().state() == write_of(*settled_->write).state();
  if (!stays) settled_.reset();
}

void Holding::note_saved(const std::shared_ptr<const Write>& write, const Part& with) {
  const uint64_t due_at_ms = with.has_due_at_ms() ? with.due_at_ms() : ownership_.saved().due_at_ms;
  ownership_.set_saved({write->version(), {write, &write->state()}, due_at_ms});
  unsettled_.reset();
  unattended_ = false;
  saved_together_ = false;
}

void Holding::saved_together(const std::shared_ptr<const Part>& part) {
  note_saved({part, &part->write()}, *part);
  settled_.reset();
  saved_together_ = true;
  letters_ = 0;
}

}  // namespace tenure::core
