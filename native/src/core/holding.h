#pragma once

#include <list>
#include <memory>
#include <string>

#include "core/ownership.h"

namespace tenure::core {

class Slot;
struct Context;

/// What a call on a grant that has ended is told.
Response no_longer_owned(const Ownership& ownership);

/// One grant of one object. Its calls run one at a time, in the order made. Any thread may use its
/// Ownership; the rest belongs to the client's thread.
///
/// A listener may let go of the last share of it, so each method that runs one holds its own.
class Holding : public std::enable_shared_from_this<Holding> {
 public:
  Holding(std::shared_ptr<Slot> slot, Grant grant);

  Ownership& ownership() { return ownership_; }
  const ObjectName& name() const;

  /// They run for each step by which the demand rises, if ownership ends unasked, and whenever the
  /// Ownership's `mail` is set. Each runs at once if that has happened already.
  void listen(std::function<void(Demand)> on_wanted, std::function<void(Loss)> on_lost,
              Task on_mail = {});

  /// The draft's write has only the state, and whether to release. If the outcome is UNKNOWN, the
  /// next call that does not let go repeats this one first.
  void save(Part draft, Reply reply);
  void read(Reply reply);
  void inbox(Reply reply);
  /// These end ownership even if they fail, as does a save that releases.
  void release(Reply reply);
  void erase(Reply reply, bool with_letters = false);

  void wanted(Demand demand);
  void mail();
  void lose(Loss why);
  /// Gives the object up if the lease does not cover it. Returns whether it is not lost.
  bool check_cover();
  /// A game may take an unknown write for the end of its hold, and never release. So the object is
  /// kept from others only while there is a sign that the game still uses it.
  void give_way_if_unattended();

 private:
  friend class AtomicWrite;

  /// A call that the game made. A write's version is filled in when its turn comes. An empty
  /// request only asks for a turn.
  struct Order {
    std::shared_ptr<Request> request;
    Reply reply;
  };
  struct Settled {
    std::shared_ptr<Request> write;
    Response result;
  };
  using Then = std::function<void(Response, const Failure&)>;

  Context& context() const;
  /// Unless it fails, no other call starts until the turn is ended.
  void await_turn(Reply reply);
  void end_turn();
  Order release_order(Reply reply) const;
  void announce_demand(Demand told);
  void enqueue(Order order);
  void advance();
  void run(Order order);
  void release_separately(Order& order);
  void supersede_settled(const Request& save);
  void settle_then_run(Order order);
  void use(const std::shared_ptr<Request>& request, Then then);
  void part(Order order);
  /// What ends a write or read: it tells the game, and starts the next call.
  Then telling(Reply reply);
  void end_call(const Reply& reply, Response verdict);
  void note_answer(const std::shared_ptr<Request>& request, const Response& answer);
  void note_saved(const std::shared_ptr<const Write>& write, const Part& with);
  void saved_together(const std::shared_ptr<const Part>& part);

  const std::shared_ptr<Slot> slot_;
  /// How many letters the inbox had when this was last told.
  uint32_t letters_;
  Ownership ownership_;
  std::list<Order> queued_;
  std::function<void(Demand)> on_wanted_;
  std::function<void(Loss)> on_lost_;
  Task on_mail_;
  /// An atomic write made the present version, so a delete must name it.
  bool saved_together_ = false;
  /// A write that ended unknown. Only a successful repeat settles it, so that comes first.
  std::shared_ptr<Request> unsettled_;
  /// Such a write that another call has settled. The game may still repeat it.
  std::unique_ptr<Settled> settled_;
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
