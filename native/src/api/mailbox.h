#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "api/event.h"

namespace tenure::api {

/// Carries calls from the game's threads to a client's, and events back. It sees to it that every
/// call has exactly one. Any thread may use it.
class Mailbox {
 public:
  /// A claim that was cancelled, and the handles of any grants that the game will never see.
  using Cancelled = std::pair<EventPtr, std::vector<tenure_object>>;

  /// Opens a call, or throws a Refusal. After TENURE_CALL_CLOSE it opens no other. True if the
  /// client's thread has to be told, which is once for all the calls that it will find together.
  bool begin(const EventPtr& call);
  /// The same for work that has no event of its own, and must keep its place among the calls.
  bool pass_on(const EventPtr& call);
  /// Fills an empty vector with the next few calls that have begun. True if there are more.
  bool collect(std::vector<EventPtr>& calls);

  /// The next two wake nobody, so that one `wake` can serve many events.
  void wake() { changed_.notify_all(); }
  /// False if the game will not see this outcome, because the call was cancelled.
  bool end(const EventPtr& call, Event::Outcome outcome);
  void notify(int32_t kind, tenure_object object, core::Loss loss);
  /// Cancels the claims with these tags, both included, whose events have not been taken.
  std::vector<Cancelled> cancel(uint64_t first_tag, uint64_t last_tag);
  /// The client's thread is over. Ends the calls that are still open, the closing one last.
  void finish(const std::string& why);

  /// Null if none comes in time. Throws a Refusal if none ever will.
  EventPtr take(core::Duration wait);
  void await_finish(core::Duration wait);
  bool is_closing() const { return closing_; }

 private:
  void deliver(const EventPtr& call, Event::Outcome outcome);

  std::mutex mutex_;
  std::condition_variable changed_;
  /// The calls whose events have not been taken, by tag and number.
  std::map<std::pair<uint64_t, uint64_t>, EventPtr> calls_;
  std::deque<EventPtr> begun_;
  std::deque<EventPtr> ready_;
  EventPtr close_;
  uint64_t last_number_ = 0;
  std::atomic<bool> closing_ = false;
  bool finished_ = false;
};

}  // namespace tenure::api
