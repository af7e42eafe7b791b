#include "api/running_client.h"

#include <utility>

#include "api/handles.h"
#include "net/event_loop.h"

namespace tenure::api {

RunningClient::RunningClient(const char* tls_file)
    : loop_(std::make_unique<net::EventLoop>(
          tls_file == nullptr ? nullptr : std::make_unique<net::CertificateFile>(tls_file))) {}

RunningClient::~RunningClient() {
  loop_->stop();
  if (thread_.joinable()) thread_.join();
}

void RunningClient::connect(core::Options options, uint64_t tag) {
  core_.emplace(*loop_, std::move(options));
  core_->await_session([this, call = mailbox_.begin(TENURE_CALL_CONNECT, tag)](Response verdict) {
    mailbox_.end(call, Event::Outcome::of(std::move(verdict)));
  });
  thread_ = std::thread([this] { run(); });
}

// After an error such as a full heap nothing is sure, but owners and callers must still hear.
void RunningClient::run() noexcept {
  const auto succeeds = [](const auto& step) {
    try {
      step();
      return true;
    } catch (const std::exception&) {
      return false;
    }
  };
  const bool closed = succeeds([this] { loop_->run(); });
  succeeds([this] { core_->stop(); });
  core_.reset();
  succeeds([&] {
    mailbox_.finish(closed ? "the client was closed during the call"
                           : "the client ran out of memory, and stopped; connect a new one");
  });
}

void RunningClient::claim(core::Claim claim, uint64_t tag) {
  EventPtr call = mailbox_.begin(claim.id ? TENURE_CALL_ACTIVATE : TENURE_CALL_MINT, tag);
  loop_->post([this, call = std::move(call), claim = std::move(claim)]() mutable {
    call->claimant = core_->claim(std::move(claim), [this, call](const auto& holding, Failure why) {
      if (holding) {
        hand_over(call, holding);
      } else {
        mailbox_.end(call, Event::Outcome::of(std::move(why)));
      }
    });
  });
}

void RunningClient::hand_over(const EventPtr& call, const std::shared_ptr<core::Holding>& holding) {
  const tenure_object handle = new_handle();
  Handles<Object>::all().add(handle,
                             std::make_shared<Object>(Object{handle, shared_from_this(), holding}));
  Event::Outcome outcome;
  outcome.granted = handle;
  outcome.saved = holding->ownership().saved();
  if (mailbox_.end(call, std::move(outcome))) {
    holding->listen(
        [this, handle] { mailbox_.notify(TENURE_EVENT_WANTED, handle, core::Loss::kNone); },
        [this, handle](core::Loss why) { mailbox_.notify(TENURE_EVENT_LOST, handle, why); });
  } else {
    Handles<Object>::all().remove(handle);
    discard(holding, call->call == TENURE_CALL_MINT);
  }
}

bool RunningClient::cancel(uint64_t first_tag, uint64_t last_tag) {
  const auto cancelled = mailbox_.cancel(first_tag, last_tag);
  for (const auto& [call, unseen] : cancelled) {
    // Nobody has learned a minted id, so nobody else could delete its object.
    if (const auto object = Handles<Object>::all().remove(unseen))
      discard(object->holding, call->call == TENURE_CALL_MINT);
    loop_->post([call = call] {
      if (const auto claimant = call->claimant.lock()) claimant->cancel();
    });
  }
  return !cancelled.empty();
}

void RunningClient::prefetch(core::ObjectName name, bool create, uint64_t tag) {
  loop_->post(
      [this, call = mailbox_.begin(TENURE_CALL_PREFETCH, tag), name = std::move(name), create] {
        core_->prefetch(name, create, [this, call](const Response& verdict) {
          Event::Outcome outcome = Event::Outcome::of(verdict);
          if (verdict.has_done()) outcome.flags = TENURE_ACCEPTED;
          mailbox_.end(call, std::move(outcome));
        });
      });
}

void RunningClient::use(const Object& object, int32_t call, uint64_t tag, Use start) {
  loop_->post([this, event = mailbox_.begin(call, tag, object.handle), holding = object.holding,
               start = std::move(start)] {
    start(*holding, [this, event](Response verdict) {
      mailbox_.end(event, Event::Outcome::of(std::move(verdict)));
    });
  });
}

void RunningClient::discard(const std::shared_ptr<core::Holding>& holding, bool erase) {
  if (holding->ownership().letting_go.exchange(true)) return;
  loop_->post([holding, erase] {
    const auto unheard = [](const Response&) {};
    erase ? holding->erase(unheard) : holding->release(unheard);
  });
}

void RunningClient::close(uint64_t tag) {
  mailbox_.begin(TENURE_CALL_CLOSE, tag);
  loop_->post([this] { core_->close([this] { loop_->stop(); }); });
}

void RunningClient::destroy(core::Duration wait) {
  try {
    cancel(0, UINT64_MAX);
    close(0);
  } catch (const std::exception&) {
    // It is closing already, or there is no memory to say goodbye with. It is stopped either way.
  }
  mailbox_.await_finish(wait);
  loop_->stop();
  thread_.join();
  Handles<Object>::all().remove_if(
      [this](const Object& object) { return object.client.get() == this; });
}

EventPtr RunningClient::poll(core::Duration wait) {
  while (EventPtr event = mailbox_.take(std::exchange(wait, {}))) {
    if (event->kind == TENURE_EVENT_DONE || Handles<Object>::all().find(event->object))
      return event;
  }
  return nullptr;
}

}  // namespace tenure::api
