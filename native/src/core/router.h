#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "core/circle.h"
#include "core/home.h"
#include "core/link.h"
#include "core/object_name.h"

namespace tenure::core {

/// Chooses a host for each request. Routes only save a hop, since any host passes a call on.
///
/// A link that it returns lives to the end of the present task, and while it owes an answer. After
/// that its address may only be compared.
class Router {
 public:
  Router(Ports& ports, const Options& options, Reply on_notice);

  /// The same host for as long as it serves.
  Link& any();
  /// Moves on to another host, the likeliest to answer.
  Link& another();
  /// The object's primary if that is known and well, or else any host.
  Link& primary(const ObjectName& name);
  /// The object's primary as the routes have it, whether or not it answers. May be null.
  Link* routed(const ObjectName& name) const;
  /// Whether the host has just lost all its shards. Its cluster does that to a silent host long
  /// before it drops it from the routes, and before this client could tell.
  bool is_relieved(const Link& link) const { return relieved_.count(&link) != 0; }

  /// Calls `then` once: with true as soon as the object has another primary, or after the delay.
  void await_move(const ObjectName& name, const Link* primary, Duration delay,
                  std::function<void(bool)> then);
  /// Asks for fresh routes, unless that was just done.
  void refresh();
  /// Until there are routes, the other addresses of the seeds' names are the only other hosts.
  void try_next_addresses();
  void close();

  const Home& home() const { return home_; }
  uint64_t position() const { return position_; }

 private:
  struct Pause {
    ObjectName name;
    const Link* primary;
    std::function<void(bool)> then;
  };

  Link* link_to(const std::string& address);
  size_t random_index() { return static_cast<size_t>(ports_.random_below(known_.size())); }
  bool trusted(Link& link) const;
  Link* other(size_t start, const std::function<bool(Link&)>& fit) const;
  void scout();
  void notice(Response response);
  void offer(const Routes& routes);
  void adopt(const Routes& routes);
  void note_relieved();
  void end_pause_if_moved(uint64_t number);
  void hang_up_soon();
  void keep_watching(const Routes& routes);

  Ports& ports_;
  const std::vector<std::string> seeds_;
  const Reply on_notice_;
  Home home_;
  Probes probes_;
  Circle circle_{ports_};
  std::map<std::string, std::shared_ptr<Link>> links_;
  /// The hosts in the routes, in their order.
  std::vector<Link*> routed_;
  /// Those and the seeds.
  std::vector<Link*> known_;
  std::unordered_map<std::string, std::vector<int32_t>> primaries_;
  std::set<const Link*> leading_;
  std::set<const Link*> relieved_;
  Link* current_ = nullptr;
  std::map<uint64_t, Pause> pauses_;
  uint64_t last_pause_ = 0;
  uint64_t position_ = 0;
  Time adopted_at_;
  Time scouted_at_;
  bool refreshing_ = false;
  bool scouting_ = false;
  bool hanging_up_ = false;
  bool closed_ = false;
};

}  // namespace tenure::core
