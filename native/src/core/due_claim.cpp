#include "core/due_claim.h"

#include <algorithm>
#include <utility>

#include "core/call.h"
#include "core/client.h"
#include "core/failures.h"

namespace tenure::core {
namespace {

/// The longest that one call waits. One whose claim has been cancelled wastes an offer.
constexpr Duration kPoll = 10s;
/// Offers gather at the shard of this id.
constexpr const char* kDesk = "due";

bool is_about_the_object(const Failure& why) {
  return why.code() == OWNED || why.code() == NOT_FOUND || why.code() == LOST ||
         why.code() == STRANDED;
}

}  // namespace

DueClaim::DueClaim(Client& client, Context& context, SessionKeeper& keeper, std::string class_name,
                   Duration wait, DueReply reply)
    : client_(client),
      context_(context),
      keeper_(keeper),
      class_name_(std::move(class_name)),
      wait_end_(context.now() + wait),
      reply_(std::move(reply)) {}

void DueClaim::ask() {
  if (!reply_) return;
  const auto self = shared_from_this();
  keeper_.with_session({context_.deadline(), [self](Session& session) { self->ask_in(session); },
                        [self](Failure why) { self->end(nullptr, std::move(why)); }});
}

void DueClaim::cancel() {
  end(nullptr, claim_cancelled());
  if (const auto open = claimant_.lock()) open->cancel();
}

Duration DueClaim::poll_time() const {
  return std::clamp<Duration>(wait_end_ - context_.now(), 0s, kPoll);
}

void DueClaim::ask_in(Session& session) {
  const auto request = std::make_shared<Request>();
  AskDue& call = *request->mutable_due();
  call.set_class_name(class_name_);
  call.set_session(session.id());
  call.set_most(1);
  call.set_wait_ms(static_cast<uint32_t>(poll_time() / 1ms));
  const auto self = shared_from_this();
  const auto in = session.shared_from_this();
  const auto finish = [self, in](const Response& verdict, const Failure&) {
    if (verdict.due().due_size() > 0) {
      self->claim(verdict.due().due(0));
    } else if (verdict.has_failure() && in->valid()) {
      self->end(nullptr, verdict.failure());
    } else if (self->poll_time() >= 1ms) {
      self->ask();
    } else {
      self->end(nullptr, std::nullopt);
    }
  };
  const auto needed = [self] { return static_cast<bool>(self->reply_); };
  // It may wait long at a host that then fails, and has the whole timeout after that.
  std::make_shared<FixedCall>(in, ObjectName(class_name_, kDesk), request,
                              context_.deadline() + poll_time(), finish, needed)
      ->start();
}

void DueClaim::claim(const Due& offer) {
  if (!reply_) return;
  Claim claim;
  claim.class_name = class_name_;
  claim.id = offer.id();
  const auto told = [self = shared_from_this(), due_at_ms = offer.due_at_ms()](
                        const std::shared_ptr<Holding>& holding, Failure why) {
    if (!holding && !is_about_the_object(why)) {
      self->end(nullptr, std::move(why));
    } else if (holding && self->reply_ && holding->ownership().saved().due_at_ms == due_at_ms) {
      self->end(holding, std::nullopt);
    } else {
      if (holding) holding->release([](const Response&) {});
      self->ask();
    }
  };
  claimant_ = client_.claim(std::move(claim), told);
}

void DueClaim::end(std::shared_ptr<Holding> holding, std::optional<Failure> why) {
  if (const DueReply told = std::exchange(reply_, nullptr))
    told(std::move(holding), std::move(why));
}

}  // namespace tenure::core
