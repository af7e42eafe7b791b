#include "core/lease_terms.h"

#include <algorithm>

namespace tenure::core {

LeaseTerms::LeaseTerms(const Clock& clock, const Lease& first, LeaseTime sent_at) : clock_(clock) {
  adopt(first, sent_at);
}

Cover LeaseTerms::cover() const {
  const std::lock_guard lock(mutex_);
  return cover_at(clock_.lease_now());
}

bool LeaseTerms::covers(const std::string& class_name, bool needs_standing) const {
  const std::lock_guard lock(mutex_);
  const Cover cover = cover_at(clock_.lease_now());
  if (cover != Cover::kWithoutStanding) return cover == Cover::kFull;
  return !needs_standing && standing_classes_.count(class_name) == 0;
}

Duration LeaseTerms::time_to_lapse() const {
  const std::lock_guard lock(mutex_);
  const LeaseTime now = clock_.lease_now();
  if (now >= lease_end_) return 0s;
  return (now < standing_end_ ? std::min(standing_end_, lease_end_) : lease_end_) - now;
}

bool LeaseTerms::extend(const Lease& lease, LeaseTime sent_at, Cover acted_on) {
  const std::lock_guard lock(mutex_);
  if (acted_on == Cover::kNone || cover_at(clock_.lease_now()) != acted_on) return false;
  adopt(lease, sent_at);
  return true;
}

void LeaseTerms::end() {
  const std::lock_guard lock(mutex_);
  lease_end_ = LeaseTime::min();
}

Cover LeaseTerms::cover_at(LeaseTime now) const {
  if (now >= lease_end_) return Cover::kNone;
  return now < standing_end_ ? Cover::kFull : Cover::kWithoutStanding;
}

void LeaseTerms::adopt(const Lease& lease, LeaseTime sent_at) {
  standing_classes_ = {lease.standing_classes().begin(), lease.standing_classes().end()};
  standing_end_ = std::max<LeaseTime>(standing_end_, sent_at + lease.standing_ms() * 1ms);
  lease_end_ = sent_at + lease.ttl_ms() * 1ms;
}

}  // namespace tenure::core
