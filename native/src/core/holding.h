#pragma once

#include <list>
#include <memory>
#include <string>

#include "core/ownership.h"

namespace tenure::core {

class Slot;
struct Context;

/// One grant of one object. Its calls run one at a time, in the order made. Any thread may use its
/// Ownership; the rest belongs to the client's thread.
class Holding : public std::enable_shared_from_this<Holding> {
 public:
  Holding(std::shared_ptr<Slot> slot, Grant grant);

  Ownership& ownership() { return ownership_; }

  /// Each runs at most once: when someone waits for the object, and if ownership ends unasked. It
  /// runs at once if that has happened already.
  void listen(Task on_wanted, std::function<void(Loss)> on_lost);

  /// If the outcome is UNKNOWN, the next write or read repeats this one first.
  void write(std::string state, Reply reply);
  void read(Reply reply);
  /// This and the two below end ownership even if they fail.
  void write_and_release(std::string state, Reply reply);
  void release(Reply reply);
  void erase(Reply reply);

  void wanted();
  void lose(Loss why);
  /// Gives the object up if the lease does not cover it. Returns whether it is not lost.
  bool check_cover();
  /// A game may take an unknown write for the end of its hold, and never release. So the object is
  /// kept from others only while there is a sign that the game still uses it.
  void give_way_if_unattended();

 private:
  /// A call that the game made. A write's version is filled in when its turn comes.
  struct Order {
    std::shared_ptr<Request> request;
    Reply reply;
  };
  using Then = std::function<void(Response, const Failure&)>;

  Context& context() const;
  Order write_order(std::string state, Reply reply) const;
  Order release_order(Reply reply) const;
  void announce_wanted();
  void enqueue(Order order);
  void advance();
  void run(Order order);
  void settle_then_run(Order order);
  void use(const std::shared_ptr<Request>& request, Then then);
  void part(Order order);
  /// What ends a write or read: it tells the game, and starts the next call.
  Then telling(Reply reply);
  void end_call(const Reply& reply, Response verdict);
  void note_saved(const std::shared_ptr<Request>& write);

  const std::shared_ptr<Slot> slot_;
  Ownership ownership_;
  std::list<Order> queued_;
  Task on_wanted_;
  std::function<void(Loss)> on_lost_;
  /// A write that ended unknown. Only a successful repeat settles it, so that comes first.
  std::shared_ptr<Request> unsettled_;
  /// The game has made no call since a write's outcome was found to be unknown.
  bool unattended_ = false;
  /// The game was just told that the object is wanted, and may be about to save.
  bool in_time_to_save_ = false;
  bool busy_ = false;
  bool advancing_ = false;
  /// It is lost, or the call that lets it go has been sent.
  bool ceased_ = false;
  bool left_slot_ = false;
};

}  // namespace tenure::core
