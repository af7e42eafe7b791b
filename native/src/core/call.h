#pragma once

#include <memory>

#include "core/session.h"

namespace tenure::core {

/// One request about one object under one session, repeated until there is a verdict. It is kept
/// alive by whatever it waits for: an attempt, a timer or the retry budget.
class Call : public std::enable_shared_from_this<Call> {
 public:
  Call(std::shared_ptr<Session> session, ObjectName name);
  virtual ~Call() = default;

  void start();
  /// Starts a call that repeats an earlier one, whose verdict was UNKNOWN.
  void start_again();
  /// Ends the call now, as unknown. Whatever its attempts are still told is ignored.
  void abandon(std::string why);
  /// For a save: the state that it follows, so that its first attempt may be a patch.
  void set_base(std::shared_ptr<const std::string> base) { base_ = std::move(base); }
  /// The latest attempt's failure, which the verdict hides if an earlier one was unknown.
  const Failure& last_failure() const { return last_; }

 protected:
  Session& session() const { return *session_; }
  Context& context() const { return session_->context(); }

  virtual std::shared_ptr<Request> request() = 0;
  /// When the call is given up.
  virtual Time deadline() const = 0;
  /// Whether there is still any point in a repeat, given that the session lives.
  virtual bool needed() = 0;
  /// The verdict: an answer, a refusal of every attempt, or UNKNOWN.
  virtual void finish(Response verdict) = 0;
  /// May turn an answer that cannot be used into a failure.
  virtual void vet(Response& /*answer*/) {}
  /// An attempt has failed, and its host was known to be alive until `heard_at`.
  virtual void attempt_failed(Time /*sent_at*/, Time /*heard_at*/) {}

 private:
  friend class RetryBudget;
  class Attempt;

  Urgency urgency() const;
  void attempt();
  void refused(Failure why, const Attempt& attempt);
  bool primary_failed() const { return last_.code() == UNKNOWN || last_.code() == UNAVAILABLE; }
  bool rules_may_mend();
  bool worth_repeating(Duration delay);
  void back_off(const Attempt& failed);
  void repeat(bool at_new_primary);
  void repeat_with_new_position();
  void give_up();
  void conclude(Response verdict);

  const std::shared_ptr<Session> session_;
  const ObjectName name_;
  std::shared_ptr<const std::string> base_;
  Failure last_;
  Request::CallCase kind_ = Request::CALL_NOT_SET;
  int attempts_ = 0;
  int rules_refusals_ = 0;
  /// Some attempt may have taken effect.
  bool unsure_ = false;
  bool concluded_ = false;
};

/// A call whose request and deadline never change.
class FixedCall final : public Call {
 public:
  /// Takes the verdict, and the latest attempt's failure.
  using Finish = std::function<void(Response, const Failure&)>;

  FixedCall(std::shared_ptr<Session> session, ObjectName name, std::shared_ptr<Request> request,
            Time deadline, Finish finish, std::function<bool()> needed)
      : Call(std::move(session), std::move(name)),
        request_(std::move(request)),
        deadline_(deadline),
        finish_(std::move(finish)),
        needed_(std::move(needed)) {}

 private:
  std::shared_ptr<Request> request() override { return request_; }
  Time deadline() const override { return deadline_; }
  bool needed() override { return needed_(); }
  void finish(Response verdict) override { finish_(std::move(verdict), last_failure()); }

  const std::shared_ptr<Request> request_;
  const Time deadline_;
  const Finish finish_;
  const std::function<bool()> needed_;
};

}  // namespace tenure::core
