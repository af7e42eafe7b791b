#pragma once

#include <mutex>
#include <set>
#include <string>

#include "core/ports.h"

namespace tenure::core {

/// How much of a lease is in force.
enum class Cover { kNone, kWithoutStanding, kFull };

/// A session's two deadlines, which any thread may test. The clock is read under the same lock that
/// extends them, so no thread can see a lapse that the client's own thread then misses.
class LeaseTerms {
 public:
  LeaseTerms(const Clock& clock, const Lease& first, LeaseTime sent_at);

  Cover cover() const;
  /// Whether a grant is good now. Its class may have come to need standing since it was granted.
  bool covers(const std::string& class_name, bool needs_standing) const;
  /// How long it is until the cover next shrinks, unless a renewal comes first.
  Duration time_to_lapse() const;

  /// False, with nothing changed, if the cover is no longer what the caller has acted on.
  bool extend(const Lease& lease, LeaseTime sent_at, Cover acted_on);
  void end();

 private:
  Cover cover_at(LeaseTime now) const;
  void adopt(const Lease& lease, LeaseTime sent_at);

  const Clock& clock_;
  mutable std::mutex mutex_;
  LeaseTime lease_end_ = LeaseTime::min();
  LeaseTime standing_end_ = LeaseTime::min();
  std::set<std::string> standing_classes_;
};

}  // namespace tenure::core
