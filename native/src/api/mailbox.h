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

/// Carries events from a client's thread to the game's, and sees to it that every call that was
/// started has exactly one. Any thread may use it.
class Mailbox {
 public:
  /// A claim that was cancelled, and the handle of a grant that the game will never see, or 0.
  using Cancelled = std::pair<EventPtr, tenure_object>;

  /// Opens a call, or throws a Refusal. After TENURE_CALL_CLOSE it opens no other.
  EventPtr begin(int32_t call, uint64_t tag, tenure_object object = 0);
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
  std::deque<EventPtr> ready_;
  EventPtr close_;
  uint64_t last_number_ = 0;
  std::atomic<bool> closing_ = false;
  bool finished_ = false;
};

}  // namespace tenure::api
