#include "core/router.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tenure::core {
namespace {

constexpr Duration kRefreshGap = 200ms;
constexpr Duration kRefreshTimeout = 2s;
constexpr Duration kScouting = 2s;
constexpr Duration kHangUp = 2s;
constexpr size_t kScouts = 8;
/// Hosts that push routes, in different racks, so that a silent rack leaves some.
constexpr size_t kWatched = 3;
/// An older table is taken only after this, for a cluster that was recovered from an old disk.
constexpr Duration kStaleRoutes = 2s;
/// By then a host that was silent is no longer in the routes.
constexpr Duration kRelieved = 5s;

}  // namespace

Router::Router(Ports& ports, const Options& options, Reply on_notice)
    : ports_(ports),
      seeds_(options.seeds),
      on_notice_(std::move(on_notice)),
      home_(options, ports.uses_tls()) {
  for (const std::string& seed : seeds_) known_.push_back(link_to(seed));
  current_ = known_[random_index()];
  // Their answers decide which cluster is meant.
  for (Link* seed : known_) seed->ping();
}

Link& Router::any() { return circle_.has(*current_) && trusted(*current_) ? *current_ : another(); }

Link& Router::another() {
  const size_t start = random_index();
  Link* choice = other(start, [this](Link& link) { return circle_.has(link) && trusted(link); });
  if (choice == nullptr)
    choice =
        trusted(*current_) ? current_ : other(start, [this](Link& link) { return trusted(link); });
  if (choice == nullptr) choice = other(start, &Link::healthy);
  if (choice == nullptr) choice = current_->healthy() ? current_ : known_[start];
  current_ = choice;
  return *choice;
}

Link& Router::primary(const ObjectName& name) {
  Link* link = routed(name);
  return link != nullptr && circle_.has(*link) && link->healthy() ? *link : any();
}

Link* Router::routed(const ObjectName& name) const {
  const auto found = primaries_.find(name.class_name());
  if (found == primaries_.end() || found->second.empty()) return nullptr;
  const std::vector<int32_t>& shards = found->second;
  const auto index = static_cast<size_t>(shards[name.shard(static_cast<int>(shards.size()))]);
  return index < routed_.size() ? routed_[index] : nullptr;
}

void Router::await_move(const ObjectName& name, const Link* primary, Duration delay,
                        std::function<void(bool)> then) {
  const uint64_t number = ++last_pause_;
  pauses_.emplace(number, Pause{name, primary, std::move(then)});
  ports_.after(delay, [this, number] {
    if (const auto pause = pauses_.extract(number)) pause.mapped().then(false);
  });
  end_pause_if_moved(number);
}

void Router::end_pause_if_moved(uint64_t number) {
  Pause& pause = pauses_.at(number);
  const Link* now = routed(pause.name);
  if (now == nullptr || now == pause.primary) return;
  ports_.after(0s, [then = std::move(pause.then)] { then(true); });
  pauses_.erase(number);
}

void Router::refresh() {
  if (refreshing_ || closed_) return;
  refreshing_ = true;
  auto request = std::make_shared<Request>();
  request->mutable_routes();
  const auto recipient = recipient_of([this](const Response& response) {
    offer(response.routes());
    ports_.after(kRefreshGap, [this] { refreshing_ = false; });
  });
  // Not always the same host: one that is cut off from its cluster has only stale routes.
  another().send({request, kRefreshTimeout, recipient});
}

void Router::try_next_addresses() {
  if (!routed_.empty()) return;
  for (Link* link : known_) link->try_next_address();
}

void Router::close() {
  closed_ = true;
  for (const auto& [address, link] : links_) link->close("the client was closed");
}

Link* Router::link_to(const std::string& address) {
  std::shared_ptr<Link>& link = links_[address];
  if (!link) {
    link = std::make_shared<Link>(
        ports_, home_, probes_, address, [this](Response response) { notice(std::move(response)); },
        [this] { scout(); });
  }
  return link.get();
}

bool Router::trusted(Link& link) const {
  return link.healthy() && !is_relieved(link) &&
         (!scouting_ || link.health().heard_at() >= scouted_at_);
}

Link* Router::other(size_t start, const std::function<bool(Link&)>& fit) const {
  for (size_t i = 0; i < known_.size(); i++) {
    Link* candidate = known_[(start + i) % known_.size()];
    if (candidate != current_ && fit(*candidate)) return candidate;
  }
  return nullptr;
}

// Hosts fall silent by the rack. Before one is given up, this learns which others are alive.
void Router::scout() {
  if (std::exchange(scouting_, true)) return;
  scouted_at_ = ports_.now();
  ports_.after(kScouting, [this] { scouting_ = false; });
  const size_t start = random_index();
  const size_t count = std::min(kScouts, known_.size());
  for (size_t i = 0; i < count; i++)
    known_[(start + i * known_.size() / count) % known_.size()]->ping();
}

void Router::notice(Response response) {
  if (response.has_routes()) {
    offer(response.routes());
  } else {
    on_notice_(std::move(response));
  }
}

void Router::offer(const Routes& routes) {
  const bool stale = routes.position() < position_ && ports_.now() - adopted_at_ < kStaleRoutes;
  if (routes.hosts().empty() || closed_ || stale) return;
  const bool later = position_ != 0 && routes.position() > position_;
  const std::vector<Link*> before = routed_;
  adopt(routes);
  const std::set<Link*> up(routed_.begin(), routed_.end());
  for (Link* link : before) {
    if (later && up.count(link) == 0) {
      link->close("its cluster says that it is down");
    } else {
      link->drop_overtaken();
    }
  }
  for (auto next = pauses_.begin(); next != pauses_.end();) end_pause_if_moved((next++)->first);
  keep_watching(routes);
}

void Router::adopt(const Routes& routes) {
  position_ = routes.position();
  adopted_at_ = ports_.now();
  primaries_.clear();
  for (const auto& each : routes.classes()) {
    primaries_[each.class_name()].assign(each.primaries().begin(), each.primaries().end());
  }
  routed_.clear();
  for (const std::string& host : routes.hosts()) routed_.push_back(link_to(host));
  circle_.follow(routes, routed_);
  hang_up_soon();
  note_relieved();
  known_ = routed_;
  std::set<Link*> listed(routed_.begin(), routed_.end());
  for (const std::string& seed : seeds_) {
    if (listed.insert(link_to(seed)).second) known_.push_back(link_to(seed));
  }
  if (listed.count(current_) == 0) current_ = known_.front();

  for (auto next = links_.begin(); next != links_.end();) {
    const auto each = next++;
    if (listed.count(each->second.get()) != 0 || !each->second->idle()) continue;
    each->second->close("it left the cluster");
    // These routes may have come by that very link, so it is freed in a later task.
    ports_.after(0s, [last_use = each->second] {});
    links_.erase(each);
  }
}

void Router::note_relieved() {
  std::vector<bool> leads(routed_.size());
  for (const auto& [name, shards] : primaries_) {
    for (const int32_t host : shards) {
      if (static_cast<size_t>(host) < leads.size()) leads[static_cast<size_t>(host)] = true;
    }
  }
  const std::set<const Link*> before = std::exchange(leading_, {});
  for (size_t host = 0; host < routed_.size(); host++) {
    const Link* link = routed_[host];
    if (leads[host]) {
      leading_.insert(link);
      relieved_.erase(link);
    } else if (before.count(link) != 0 && relieved_.insert(link).second) {
      ports_.after(kRelieved, [this, link] { relieved_.erase(link); });
    }
  }
}

// On all but the circle, the seeds too, for as long as there is one.
void Router::hang_up_soon() {
  if (closed_ || !circle_.is_limited() || std::exchange(hanging_up_, true)) return;
  ports_.after(kHangUp, [this] {
    hanging_up_ = false;
    for (const auto& [address, link] : links_) {
      if (!circle_.has(*link) && link.get() != current_ && link->idle()) link->rest();
    }
    hang_up_soon();
  });
}

void Router::keep_watching(const Routes& routes) {
  std::multiset<uint32_t> watched_racks;
  for (size_t host = 0; host < routed_.size(); host++) {
    if (routed_[host]->watching() && circle_.has(*routed_[host]))
      watched_racks.insert(rack_of(routes, host));
  }
  if (watched_racks.size() >= kWatched) return;

  const std::vector<size_t> order = shuffled(ports_, routed_.size());
  for (const bool rack_mates_too : {false, true}) {
    for (const size_t host : order) {
      Link& link = *routed_[host];
      if (watched_racks.size() < kWatched && !link.watching() && circle_.has(link) &&
          (rack_mates_too || watched_racks.count(rack_of(routes, host)) == 0) && link.healthy()) {
        watched_racks.insert(rack_of(routes, host));
        link.watch_routes();
      }
    }
  }
}

}  // namespace tenure::core
