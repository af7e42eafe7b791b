#pragma once

#include <cstdint>
#include <limits>
#include <set>
#include <vector>

#include "core/link.h"

namespace tenure::core {

/// The hosts that a client keeps to while its cluster has too many game servers for each to be
/// connected to every host. They are chosen at random, rack by rack, and stay while they are up.
class Circle {
 public:
  explicit Circle(Ports& ports) : ports_(ports) {}

  bool is_limited() const { return !members_.empty(); }
  bool has(const Link& link) const { return members_.empty() || members_.count(&link) != 0; }
  /// `up` has a link for each host of the routes, in their order.
  void follow(const Routes& routes, const std::vector<Link*>& up);

 private:
  Ports& ports_;
  std::set<const Link*> members_;
  size_t most_ = std::numeric_limits<size_t>::max();
  Time narrow_at_;
};

/// Zero if the routes do not say.
uint32_t rack_of(const Routes& routes, size_t host);

/// The numbers below the count, in a random order.
std::vector<size_t> shuffled(Ports& ports, size_t count);

}  // namespace tenure::core
