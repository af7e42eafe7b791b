#include "core/home.h"

#include <algorithm>
#include <utility>

namespace tenure::core {
namespace {

std::string describe(const ClusterId& cluster) {
  return "cluster " + cluster.name +
         (cluster.group.empty() ? " in no group" : " in group " + cluster.group);
}

Home::Objection unless_same(const ClusterId& host, const ClusterId& ours) {
  if (host == ours) return std::nullopt;
  return "it is a host of " + describe(host) + ", and this client belongs to " + describe(ours) +
         ". If that is gone for good, connect a new client";
}

/// A mint prefix is "~GROUP-SESSION-".
std::string group_of(const Lease& lease) {
  const std::string head = lease.mint_prefix().substr(0, lease.mint_prefix().find('-'));
  return head.empty() ? head : head.substr(1);
}

}  // namespace

Home::Home(const Options& options, bool tls)
    : seeds_(options.seeds.begin(), options.seeds.end()),
      group_(options.group),
      needs_majority_(group_.empty() && !tls) {}

void Home::heard(const std::string& address, const std::optional<ClusterId>& origin) {
  if (origin) forbidden_ = false;
  if (!pinned_ && seeds_.count(address) != 0) votes_[address] = origin;
  if (!waiting_.empty() && is_known()) {
    for (const Task& task : std::exchange(waiting_, {})) task();
  }
}

void Home::when_known(Task task) {
  if (is_known()) {
    task();
  } else {
    waiting_.push_back(std::move(task));
  }
}

Home::Objection Home::objection_to(const ClusterId& host) const {
  if (!is_eligible(host)) {
    return "it is a host of " + describe(host) + ", and this client names group " + group_ +
           ", which `tenure status` must show";
  }
  if (pinned_) return unless_same(host, *pinned_);
  const std::vector<ClusterId> first = leading();
  if (first.size() > 1 && !first[0].group.empty()) {
    return "as many seeds lead to " + describe(first[0]) + " as to " + describe(first[1]) +
           "; name hosts of one cluster";
  }
  if (needs_majority_ && !has_majority()) {
    return "it is a host of " + describe(host) + ", but most of the " +
           std::to_string(seeds_.size()) +
           " seeds are silent or lead elsewhere. Start them, or name the group that `tenure "
           "status` shows";
  }
  if (first.empty() || std::find(first.begin(), first.end(), host) != first.end())
    return std::nullopt;
  return unless_same(host, first[0]);
}

Home::Objection Home::objection_to(const ClusterId& host, const Lease& lease) {
  const ClusterId giver{group_of(lease), host.name};
  if (!pinned_) pinned_ = giver;
  return unless_same(giver, *pinned_);
}

Home::Objection Home::doubt() const {
  Objection doubt;
  for (const auto& [address, vote] : votes_) {
    if (pinned_ || !vote) continue;
    const Objection objection = objection_to(*vote);
    if (!objection) return std::nullopt;
    doubt = address + ": " + *objection;
  }
  return doubt;
}

bool Home::is_eligible(const ClusterId& host) const {
  return group_.empty() || group_ == host.group;
}

bool Home::is_known() const { return pinned_ || votes_.size() == seeds_.size() || has_majority(); }

bool Home::has_majority() const { return 2 * most_votes() > seeds_.size(); }

std::map<ClusterId, size_t> Home::tally() const {
  std::map<ClusterId, size_t> counts;
  for (const auto& [address, vote] : votes_) {
    if (vote && is_eligible(*vote)) counts[*vote]++;
  }
  return counts;
}

size_t Home::most_votes() const {
  size_t most = 0;
  for (const auto& [cluster, count] : tally()) most = std::max(most, count);
  return most;
}

// Hosts that name no group lose a tie, as they may be blank hosts of the same cluster.
std::vector<ClusterId> Home::leading() const {
  const size_t most = most_votes();
  std::vector<ClusterId> named;
  std::vector<ClusterId> blank;
  for (const auto& [cluster, count] : tally()) {
    if (count == most) (cluster.group.empty() ? blank : named).push_back(cluster);
  }
  return named.empty() ? blank : named;
}

}  // namespace tenure::core
