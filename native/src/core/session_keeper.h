#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "core/session.h"

namespace tenure::core {

/// Keeps one session open: renews it, and when it ends, closes it and opens another. It has one
/// step under way at a time, outside the retry budget, and moves to another host after each
/// failure.
class SessionKeeper {
 public:
  /// Someone who needs a session by a deadline. Exactly one of its functions is called.
  struct Waiter {
    Time deadline;
    std::function<void(Session&)> opened;
    std::function<void(Failure)> failed;
  };

  explicit SessionKeeper(Context& context) : context_(context) { open(); }

  /// Null between sessions.
  std::shared_ptr<Session> current() const { return session_; }
  /// Opens a new session for claims. The old one lasts, so that its objects can still be saved.
  void supersede(const Session& old);
  /// The current session, and any that it has superseded.
  std::vector<std::shared_ptr<Session>> sessions() const;
  void with_session(Waiter waiter);
  /// Renews ahead of time, to learn of standing that the cluster has regained.
  void renew_now();
  /// Ends the session and opens no other, without a word to the cluster.
  void stop();
  /// The same, and then tells the cluster, which frees the session's objects at once.
  void close(Task done);

 private:
  class Errand;

  SessionKeeper(Context& context, std::shared_ptr<Session> superseded)
      : context_(context), session_(std::move(superseded)) {}

  void open();
  void ended(uint64_t session);
  void opened(const Lease& lease, LeaseTime sent_at);
  void renew(const std::shared_ptr<Session>& session);
  void renew_later(const Lease& lease, LeaseTime sent_at);
  void retire(uint64_t session);
  void say_goodbye(uint64_t session, int attempts_left, Task done);
  void disappoint(const Failure& cause);
  void ask(std::shared_ptr<Request> request, Reply then);
  void send(Outgoing call);
  void note_outcome(bool succeeded);
  void retry(const Response& failed, Task again);
  /// Begins a step that ends with the task, unless another step begins first. Returns its number.
  uint64_t later(Duration delay, Task task);

  Context& context_;
  std::shared_ptr<Session> session_;
  std::vector<Waiter> waiters_;
  /// Each renews a session that can no longer claim, until that ends. Timers may outlast that.
  std::vector<std::unique_ptr<SessionKeeper>> superseded_;
  /// Rises with each step, so that the answers and timers of earlier ones are ignored.
  uint64_t step_ = 0;
  /// Rises whenever an opening or a closing is over. Until then any of its attempts may succeed.
  uint64_t errand_ = 0;
  int failures_ = 0;
  bool asking_ = false;
  bool stopped_ = false;
};

}  // namespace tenure::core
