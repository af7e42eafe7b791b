#include "core/circle.h"

#include <algorithm>
#include <utility>

namespace tenure::core {
namespace {

/// Sessions that come and go about a limit must not have every client dial and hang up.
constexpr Duration kWidensAfter = 5min;

}  // namespace

void Circle::follow(const Routes& routes, const std::vector<Link*>& up) {
  const size_t told =
      routes.most_hosts() > 0 ? routes.most_hosts() : std::numeric_limits<size_t>::max();
  if (told <= most_ || ports_.now() - narrow_at_ >= kWidensAfter) {
    most_ = told;
    narrow_at_ = ports_.now();
  }
  const std::set<const Link*> before = std::exchange(members_, {});
  if (most_ >= up.size()) return;

  std::vector<size_t> others = shuffled(ports_, up.size());
  std::multiset<uint32_t> racks;
  const auto rank = [&](size_t host) {
    return std::pair(before.count(up[host]) == 0, racks.count(rack_of(routes, host)));
  };
  while (members_.size() < most_) {
    const auto next = std::min_element(others.begin(), others.end(), [&](size_t one, size_t other) {
      return rank(one) < rank(other);
    });
    members_.insert(up[*next]);
    racks.insert(rack_of(routes, *next));
    others.erase(next);
  }
}

uint32_t rack_of(const Routes& routes, size_t host) {
  return static_cast<int>(host) < routes.racks_size() ? routes.racks(static_cast<int>(host)) : 0;
}

std::vector<size_t> shuffled(Ports& ports, size_t count) {
  std::vector<size_t> order;
  for (size_t at = 0; at < count; at++) {
    order.push_back(at);
    std::swap(order[at], order[static_cast<size_t>(ports.random_below(at + 1))]);
  }
  return order;
}

}  // namespace tenure::core
