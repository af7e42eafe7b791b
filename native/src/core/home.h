#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "core/options.h"

namespace tenure::core {

/// A cluster of a group. It is known by its name, which a rebuilt one keeps.
struct ClusterId {
  /// Empty while its host knows of no group.
  std::string group;
  std::string name;

  bool operator==(const ClusterId& other) const {
    return group == other.group && name == other.name;
  }
  bool operator<(const ClusterId& other) const {
    return std::tie(group, name) < std::tie(other.group, other.name);
  }
};

/// Which cluster is this client's: the one that most of its seeds lead to, and from its first lease
/// on, that one for good. Any address may pass to a host of another.
class Home {
 public:
  /// Why a host is not to be used, or nothing if it may be.
  using Objection = std::optional<std::string>;

  Home(const Options& options, bool tls);

  /// A connection has been greeted, or with nothing has ended before that.
  void heard(const std::string& address, const std::optional<ClusterId>& origin);
  /// A host has turned a whole connection away.
  void turned_away(const Failure& why) { forbidden_ = forbidden_ || why.code() == FORBIDDEN; }
  /// What a call is told that has had no session in all its time.
  ErrorCode code_for_no_session() const { return forbidden_ ? FORBIDDEN : UNAVAILABLE; }
  /// Runs the task as soon as hosts can be judged.
  void when_known(Task task);

  Objection objection_to(const ClusterId& host) const;
  /// A lease is judged too, since its host may have been in no group when it was greeted.
  Objection objection_to(const ClusterId& host, const Lease& lease);
  /// Why none of the seeds that answer is used; nothing if one is, or if none answers.
  Objection doubt() const;

 private:
  bool is_eligible(const ClusterId& host) const;
  bool is_known() const;
  bool has_majority() const;
  std::map<ClusterId, size_t> tally() const;
  size_t most_votes() const;
  std::vector<ClusterId> leading() const;

  const std::set<std::string> seeds_;
  const std::string group_;
  /// With nothing but addresses to go by, a seed that answers alone may be the stranger.
  const bool needs_majority_;
  /// The last word from each seed that has been tried.
  std::map<std::string, std::optional<ClusterId>> votes_;
  std::vector<Task> waiting_;
  std::optional<ClusterId> pinned_;
  /// A host has refused the certificate, and none has accepted it since.
  bool forbidden_ = false;
};

}  // namespace tenure::core
