#pragma once

#include <memory>
#include <optional>

#include "core/atomic_write.h"
#include "core/claimant.h"
#include "tenure.h"

namespace tenure::api {

/// A call, from its start until the game has polled its outcome; or a notice about an object.
struct Event {
  /// What a call came to.
  struct Outcome {
    static Outcome of(Failure why);
    static Outcome of(Response verdict);

    std::optional<Failure> failure;
    core::Saved saved;
    std::string state_tag;
    /// The views point into the inbox.
    std::shared_ptr<const Inbox> inbox;
    std::vector<tenure_letter> letters;
    /// New handles.
    std::vector<tenure_object> granted;
    uint32_t flags = 0;
  };

  bool is_claim() const {
    return call == TENURE_CALL_ACTIVATE || call == TENURE_CALL_MINT ||
           call == TENURE_CALL_ACTIVATE_TOGETHER || call == TENURE_CALL_CLAIM_DUE;
  }
  /// Such a call is never refused for the number of others, which would keep an object owned.
  bool lets_go() const {
    return call == TENURE_CALL_CLOSE || call == TENURE_CALL_RELEASE || call == TENURE_CALL_DELETE ||
           call == TENURE_CALL_DELETE_WITH_LETTERS || call == TENURE_CALL_WRITE_AND_RELEASE;
  }
  /// Its bytes point into this.
  tenure_event view() const;

  int32_t kind = TENURE_EVENT_NONE;
  int32_t call = 0;
  uint64_t tag = 0;
  /// Tells calls with the same tag apart.
  uint64_t number = 0;
  tenure_object object = 0;
  core::Loss loss = core::Loss::kNone;

  /// The mailbox's lock guards these two.
  Outcome outcome;
  bool ended = false;

  /// The call's arguments. Once it has begun, only the client's thread touches them.
  core::Claim claim;
  std::vector<core::Claim> claims;
  /// A delete that undoes a cancelled mint, and so is repeated if it fails.
  bool undoes_mint = false;
  std::shared_ptr<core::Holding> holding;
  Part draft;
  std::vector<core::AtomicWrite::Entry> entries;
  std::shared_ptr<Request> request;
  /// Set once a claim has started.
  core::Task withdraw;
};

using EventPtr = std::shared_ptr<Event>;

inline EventPtr new_call(int32_t call, uint64_t tag) {
  auto event = std::make_shared<Event>();
  event->kind = TENURE_EVENT_DONE;
  event->call = call;
  event->tag = tag;
  return event;
}

inline tenure_bytes view_of(const std::string& bytes) { return {bytes.c_str(), bytes.size()}; }

}  // namespace tenure::api
