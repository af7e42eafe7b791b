#include "core/session_keeper.h"

#include <algorithm>
#include <utility>

#include "core/failures.h"

namespace tenure::core {
namespace {

constexpr Duration kStepTimeout = 2s;
constexpr Duration kSlowRenewal = 1250ms;
constexpr Duration kFirstRetry = 40ms;
constexpr int kMaxDoublings = 4;
constexpr int kGoodbyeAttempts = 3;

std::shared_ptr<Request> closing(uint64_t session) {
  auto request = std::make_shared<Request>();
  request->mutable_close_session()->set_session(session);
  return request;
}

}  // namespace

/// Takes the answer to one attempt at opening or closing a session.
class SessionKeeper::Errand final : public Recipient {
 public:
  Errand(SessionKeeper& keeper, Reply then)
      : keeper_(keeper), step_(++keeper.step_), errand_(keeper.errand_), then_(std::move(then)) {}

  void answered(Response response) override {
    if (keeper_.step_ == step_) take(std::move(response));
  }
  bool listening() const override { return keeper_.errand_ == errand_; }
  void succeeded_late(Response&& response) override { take(std::move(response)); }

 private:
  void take(Response response) {
    keeper_.step_++;
    if (!failed_in_passing(response)) keeper_.errand_++;
    keeper_.note_outcome(!response.has_failure());
    then_(std::move(response));
  }

  SessionKeeper& keeper_;
  const uint64_t step_;
  const uint64_t errand_;
  const Reply then_;
};

void SessionKeeper::with_session(Waiter waiter) {
  if (session_ && !session_->valid()) session_->end();
  if (stopped_) {
    waiter.failed(client_closed());
  } else if (const auto session = session_) {
    waiter.opened(*session);
  } else {
    waiters_.push_back(std::move(waiter));
  }
}

void SessionKeeper::supersede(const Session& old) {
  if (session_.get() != &old) return;
  auto& keeper = superseded_.emplace_back(new SessionKeeper(context_, std::move(session_)));
  keeper->renew_now();
  open();
}

std::vector<std::shared_ptr<Session>> SessionKeeper::sessions() const {
  std::vector<std::shared_ptr<Session>> all;
  for (const auto& keeper : superseded_) {
    if (keeper->session_) all.push_back(keeper->session_);
  }
  if (session_) all.push_back(session_);
  return all;
}

void SessionKeeper::ended(uint64_t session) {
  for (const auto& keeper : superseded_) {
    if (keeper->session_ && keeper->session_->id() == session) {
      keeper->session_.reset();
      if (!stopped_) keeper->say_goodbye(session, kGoodbyeAttempts, [] {});
      return;
    }
  }
  session_.reset();
  if (!stopped_) retire(session);
}

void SessionKeeper::renew_now() {
  if (session_ && !asking_) renew(current());
}

void SessionKeeper::stop() {
  stopped_ = true;
  step_++;
  errand_++;
  disappoint(client_closed());
  for (const auto& keeper : superseded_) keeper->stop();
  if (session_) session_->end(Loss::kClientClosed);
}

void SessionKeeper::close(Task done) {
  const auto all = sessions();
  stop();
  for (const auto& session : all) {
    done = [this, id = session->id(), next = std::move(done)] {
      say_goodbye(id, kGoodbyeAttempts, next);
    };
  }
  done();
}

void SessionKeeper::open() {
  auto request = std::make_shared<Request>();
  request->mutable_open_session()->set_label(context_.options.label);
  ask(request, [this, sent_at = context_.lease_now()](const Response& response) {
    if (response.has_lease()) {
      opened(response.lease(), sent_at);
      return;
    }
    if (failed_with(response, UNAVAILABLE)) context_.router.try_next_addresses();
    retry(response, [this] { open(); });
    disappoint(response.failure());
  });
}

void SessionKeeper::opened(const Lease& lease, LeaseTime sent_at) {
  session_ = std::make_shared<Session>(context_, lease, sent_at,
                                       [this, id = lease.session()] { ended(id); });
  session_->watch_for_lapse();
  renew_later(lease, sent_at);
  context_.router.refresh();
  for (Waiter& waiter : std::exchange(waiters_, {})) with_session(std::move(waiter));
  // Otherwise those who wait would never hear, if every lease came too late.
  if (!session_) disappoint(failure(UNAVAILABLE, "its lease ran out on the way"));
}

// A slow renewal is joined by another, but its answer still counts: all hosts may be slow.
void SessionKeeper::renew(const std::shared_ptr<Session>& session) {
  const LeaseTime sent_at = context_.lease_now();
  const Task again = [this, session] { renew(session); };
  const uint64_t step = later(kSlowRenewal, [this, again] {
    note_outcome(false);
    again();
  });
  const auto recipient =
      recipient_of([this, session, sent_at, again, step](const Response& response) {
        if (session != session_) return;
        if (response.has_lease() && session->is_newest(sent_at)) {
          note_outcome(true);
          renew_later(response.lease(), sent_at);
          session->renewed(response.lease(), sent_at);
        } else if (failed_with(response, SESSION_EXPIRED)) {
          session->end();
        } else if (step_ == step) {
          note_outcome(false);
          retry(response, again);
        }
      });
  auto request = std::make_shared<Request>();
  request->mutable_renew()->set_session(session->id());
  send({request, std::max(kStepTimeout, session->ttl()), recipient});
}

void SessionKeeper::renew_later(const Lease& lease, LeaseTime sent_at) {
  const Duration ttl = lease.ttl_ms() * 1ms;
  const Duration standing = lease.standing_ms() * 1ms;
  const Duration span = standing == 0s ? ttl : std::clamp(standing, ttl / 5, ttl);
  const LeaseTime due = sent_at + context_.ports.jitter(span / 4);
  later(due - context_.lease_now(), [this, session = session_] { renew(session); });
}

// The cluster may think the old session alive. Until it is told, its objects stay owned.
void SessionKeeper::retire(uint64_t session) {
  ask(closing(session), [this, session](const Response& response) {
    if (failed_in_passing(response)) {
      retry(response, [this, session] { retire(session); });
      disappoint(response.failure());
    } else {
      open();
    }
  });
}

void SessionKeeper::say_goodbye(uint64_t session, int attempts_left, Task done) {
  ask(closing(session),
      [this, session, attempts_left, done = std::move(done)](const Response& response) {
        if (attempts_left > 1 && failed_in_passing(response)) {
          retry(response, [this, session, attempts_left, done] {
            say_goodbye(session, attempts_left - 1, done);
          });
        } else {
          errand_++;
          done();
        }
      });
}

// Fails the waiters that are out of time, or all of them if waiting will not help.
void SessionKeeper::disappoint(const Failure& cause) {
  const bool passing = is_passing(cause);
  // The last attempt may have gone to a silent seed, which says little.
  const std::string why = context_.router.home().doubt().value_or(cause.message());
  const ErrorCode code = context_.router.home().code_for_no_session();
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (passing && context_.now() < waiter.deadline) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.failed(passing ? failure(code, "no session could be opened: " + why) : cause);
    }
  }
}

void SessionKeeper::ask(std::shared_ptr<Request> request, Reply then) {
  send({std::move(request), kStepTimeout, std::make_shared<Errand>(*this, std::move(then))});
}

void SessionKeeper::send(Outgoing call) {
  asking_ = true;
  Link& link = failures_ == 0 ? context_.router.any() : context_.router.another();
  link.send_ahead(std::move(call));
}

void SessionKeeper::note_outcome(bool succeeded) {
  asking_ = false;
  failures_ = succeeded ? 0 : std::min(failures_ + 1, kMaxDoublings);
}

void SessionKeeper::retry(const Response& failed, Task again) {
  // Waiters are failed only when a step ends, so no host may put the next one off for long.
  const Duration asked =
      std::min<Duration>(failed.failure().retry_after_ms() * 1ms, kAttemptTimeout);
  later(std::max(asked, context_.ports.jitter(kFirstRetry * (1 << failures_))), std::move(again));
}

uint64_t SessionKeeper::later(Duration delay, Task task) {
  context_.ports.after(delay, [this, step = ++step_, task = std::move(task)] {
    if (step_ == step) task();
  });
  return step_;
}

}  // namespace tenure::core
