#include "core/atomic_write.h"

#include <algorithm>
#include <utility>

#include "core/failures.h"
#include "core/slot.h"

namespace tenure::core {

void AtomicWrite::start(std::vector<Entry> entries, Reply reply) {
  std::vector<std::shared_ptr<Holding>> holdings;
  holdings.reserve(entries.size());
  for (Entry& entry : entries) {
    entry.asked = static_cast<uint32_t>(holdings.size());
    holdings.push_back(entry.holding);
  }
  const auto write = std::make_shared<AtomicWrite>(
      std::move(entries), holdings.front()->context().saves.track(std::move(reply)));
  for (uint32_t asked = 0; asked < holdings.size(); asked++) {
    holdings[asked]->await_turn(
        [write, asked](Response turn) { write->turn_came(asked, std::move(turn)); });
  }
}

void AtomicWrite::turn_came(uint32_t asked, Response turn) {
  if (turn.has_failure()) {
    turn.mutable_failure()->set_part(asked);
    refusal_ = std::move(turn);
  } else {
    ready_.push_back(entries_[asked].holding);
  }
  if (--awaited_ > 0) return;
  if (refusal_) {
    reply_(std::move(*refusal_));
    // The writes that wait behind this one may be refused in turn, in a chain of any length.
    for (const auto& each : std::exchange(ready_, {}))
      each->context().ports.after(0s, [each] { each->end_turn(); });
  } else {
    send();
  }
}

void AtomicWrite::send() {
  // Only the one that decides need not keep its old state beside the new.
  const auto bytes = [](const Entry& entry) {
    return entry.holding->ownership().saved().state->size() + entry.draft.write().state().size();
  };
  std::stable_sort(entries_.begin(), entries_.end(),
                   [&](const Entry& a, const Entry& b) { return bytes(a) > bytes(b); });
  const auto request = std::make_shared<Request>();
  for (Entry& entry : entries_) {
    Part& part = *request->mutable_transact()->add_parts();
    part = std::move(entry.draft);
    const Ownership& ownership = entry.holding->ownership();
    entry.holding->slot_->prove(ownership.epoch, *part.mutable_write()->mutable_hold());
    part.mutable_write()->set_version(ownership.saved().version + 1);
  }
  // The first object alone can tell whether an earlier attempt was saved.
  const auto first = entries_.front().holding;
  const auto finish = [self = shared_from_this(), request](Response verdict, const Failure& last) {
    self->finish(request, std::move(verdict), last);
  };
  first->slot_
      ->call(request, first->context().deadline(), finish, [first] { return first->check_cover(); })
      ->start();
}

void AtomicWrite::finish(const std::shared_ptr<Request>& request, Response verdict,
                         const Failure& last) {
  if (!verdict.has_failure()) {
    int index = 0;
    for (const Entry& entry : entries_)
      entry.holding->saved_together({request, &request->transact().parts(index++)});
  } else {
    const bool names_one = last.part() < entries_.size();
    const Entry& blamed = entries_[names_one ? last.part() : 0];
    verdict.mutable_failure()->set_part(blamed.asked);
    if (names_one && ends_grant(last)) blamed.holding->lose(Loss::kTaken);
  }
  if (failed_with(verdict, UNKNOWN) || failed_with(verdict, WRONG_VERSION)) {
    for (const Entry& entry : entries_) entry.holding->lose(Loss::kWriteUnknown);
  }
  end(std::move(verdict));
}

void AtomicWrite::end(Response verdict) {
  reply_(std::move(verdict));
  for (const auto& holding : std::exchange(ready_, {})) holding->end_turn();
}

}  // namespace tenure::core
