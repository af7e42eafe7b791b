#include "api/event.h"

#include <utility>

#include "core/failures.h"

namespace tenure::api {

static_assert(TENURE_UNKNOWN == UNKNOWN + 1 && TENURE_NOT_EMPTY == NOT_EMPTY + 1);
static_assert(TENURE_CANCELLED == core::kCancelled + 1 && TENURE_CLOSED == core::kClosed + 1);
static_assert(TENURE_LOSS_WRITE_UNKNOWN == static_cast<int>(core::Loss::kWriteUnknown));
static_assert(TENURE_MAX_STATE_BYTES == core::kMaxStateBytes);

namespace {

/// A letter that has returned must never seem to have arrived, whatever number a host sends.
tenure_code code_of(int reason) {
  return reason >= 0 && reason < core::kFirstOwnCode ? reason + 1 : TENURE_UNKNOWN;
}

}  // namespace

Event::Outcome Event::Outcome::of(Failure why) {
  Outcome outcome;
  outcome.failure = std::move(why);
  return outcome;
}

Event::Outcome Event::Outcome::of(Response verdict) {
  if (verdict.has_failure()) return of(verdict.failure());
  Outcome outcome;
  if (verdict.has_written()) {
    outcome.saved.version = verdict.written().version();
    if (verdict.written().relaxed()) outcome.flags = TENURE_RELAXED;
  } else if (verdict.has_updated()) {
    outcome.saved.version = verdict.updated().version();
    outcome.state_tag = verdict.updated().tag();
  } else if (verdict.has_contents()) {
    outcome.state_tag = verdict.contents().tag();
    outcome.saved.version = verdict.contents().version();
    outcome.saved.due_at_ms = verdict.contents().due_at_ms();
    outcome.saved.state =
        std::make_shared<std::string>(std::move(*verdict.mutable_contents()->mutable_state()));
  } else if (verdict.has_inbox()) {
    outcome.inbox = std::make_shared<Inbox>(std::move(*verdict.mutable_inbox()));
    for (const Letter& letter : outcome.inbox->letters()) {
      outcome.letters.push_back({letter.id(), view_of(letter.from().class_name()),
                                 view_of(letter.from().id()), view_of(letter.body()),
                                 letter.has_returned() ? code_of(letter.returned()) : TENURE_OK,
                                 0});
    }
  } else if (verdict.posted().repeat()) {
    outcome.flags = TENURE_REPEAT;
  }
  return outcome;
}

tenure_event Event::view() const {
  const Failure& why = outcome.failure ? *outcome.failure : Failure::default_instance();
  tenure_event view{};
  view.kind = kind;
  view.call = call;
  view.code = outcome.failure ? why.code() + 1 : TENURE_OK;
  view.tag = tag;
  if (call == TENURE_CALL_ACTIVATE_TOGETHER && !outcome.failure) {
    view.objects = outcome.granted.data();
    view.object_count = outcome.granted.size();
  } else {
    view.object = outcome.granted.empty() ? object : outcome.granted.front();
  }
  view.version = outcome.saved.version;
  view.state = outcome.saved.state ? view_of(*outcome.saved.state) : tenure_text("");
  view.message = view_of(why.message());
  view.owner_label = view_of(why.owner_label());
  view.owner_cluster = view_of(why.owner_cluster());
  view.flags = outcome.flags;
  view.loss = static_cast<int32_t>(loss);
  view.retry_after_ms = why.retry_after_ms();
  view.state_tag = view_of(outcome.state_tag);
  view.due_at_ms = outcome.saved.due_at_ms;
  view.part = why.part();
  view.letters = outcome.letters.data();
  view.letter_count = outcome.letters.size();
  return view;
}

}  // namespace tenure::api
