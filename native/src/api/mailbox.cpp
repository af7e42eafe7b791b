#include "api/mailbox.h"

#include "api/refusal.h"
#include "core/failures.h"

namespace tenure::api {
namespace {

constexpr size_t kMaxOpenCalls = 200'000;
/// Between turns the calls are sent and renewals are made, so a burst holds neither up.
constexpr size_t kCallsInATurn = 64;

}  // namespace

bool Mailbox::begin(const EventPtr& call) {
  const std::lock_guard lock(mutex_);
  if (closing_) throw Refusal(TENURE_CLOSED, core::client_closed().message());
  if (calls_.size() >= kMaxOpenCalls && !call->lets_go()) {
    // A post may repeat one that was delivered.
    throw Refusal(call->call == TENURE_CALL_POST ? TENURE_UNKNOWN : TENURE_OVERLOADED,
                  "too many calls are under way or unpolled; call tenure_poll");
  }
  call->number = ++last_number_;
  calls_.emplace(std::pair(call->tag, call->number), call);
  begun_.push_back(call);
  if (call->call == TENURE_CALL_CLOSE) {
    closing_ = true;
    close_ = call;
  }
  return begun_.size() == 1;
}

bool Mailbox::pass_on(const EventPtr& call) {
  const std::lock_guard lock(mutex_);
  begun_.push_back(call);
  return begun_.size() == 1;
}

bool Mailbox::collect(std::vector<EventPtr>& calls) {
  const std::lock_guard lock(mutex_);
  for (; !begun_.empty() && calls.size() < kCallsInATurn; begun_.pop_front())
    calls.push_back(std::move(begun_.front()));
  return !begun_.empty();
}

bool Mailbox::end(const EventPtr& call, Event::Outcome outcome) {
  const std::lock_guard lock(mutex_);
  const bool seen = !call->ended;
  deliver(call, std::move(outcome));
  return seen;
}

void Mailbox::deliver(const EventPtr& call, Event::Outcome outcome) {
  if (std::exchange(call->ended, true)) return;
  call->outcome = std::move(outcome);
  ready_.push_back(call);
}

void Mailbox::notify(int32_t kind, tenure_object object, core::Loss loss) {
  auto event = std::make_shared<Event>();
  event->kind = kind;
  event->object = object;
  event->loss = loss;
  const std::lock_guard lock(mutex_);
  ready_.push_back(std::move(event));
}

std::vector<Mailbox::Cancelled> Mailbox::cancel(uint64_t first_tag, uint64_t last_tag) {
  std::vector<Cancelled> cancelled;
  const std::lock_guard lock(mutex_);
  const auto end = calls_.upper_bound({last_tag, UINT64_MAX});
  const auto first = calls_.lower_bound({first_tag, 0});
  const auto mints = [](const auto& each) { return each.second->call == TENURE_CALL_MINT; };
  if (closing_ && std::any_of(first, end, mints))
    throw Refusal(TENURE_CLOSED, "a closing client can delete nothing; poll for the mint's event");
  for (auto each = first; each != end; ++each) {
    const EventPtr& call = each->second;
    if (!call->is_claim()) continue;
    cancelled.emplace_back(call, call->outcome.granted);
    deliver(call, {});
    call->outcome = Event::Outcome::of(core::claim_cancelled());
  }
  changed_.notify_all();
  return cancelled;
}

void Mailbox::finish(const std::string& why) {
  const std::lock_guard lock(mutex_);
  closing_ = true;
  finished_ = true;
  changed_.notify_all();
  for (const auto& [key, call] : calls_) {
    if (call != close_) deliver(call, Event::Outcome::of(core::failure(UNKNOWN, why)));
  }
  if (close_) deliver(close_, {});
}

EventPtr Mailbox::take(core::Duration wait) {
  std::unique_lock lock(mutex_);
  if (wait > core::Duration::zero())
    changed_.wait_for(lock, wait, [this] { return !ready_.empty() || finished_; });
  if (ready_.empty()) {
    if (finished_) throw Refusal(TENURE_CLOSED, core::client_closed().message());
    return nullptr;
  }
  EventPtr event = std::move(ready_.front());
  ready_.pop_front();
  calls_.erase({event->tag, event->number});
  return event;
}

void Mailbox::await_finish(core::Duration wait) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, wait, [this] { return finished_; });
}

}  // namespace tenure::api
