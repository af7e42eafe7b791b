#include "api/running_client.h"

#include <utility>

#include "api/handles.h"
#include "net/event_loop.h"

namespace tenure::api {
namespace {

using Holdings = std::vector<std::shared_ptr<core::Holding>>;

template <typename Claim>
core::Task cancelling(std::weak_ptr<Claim> claim) {
  return [weak = std::move(claim)] {
    if (const auto open = weak.lock()) open->cancel();
  };
}

}  // namespace

RunningClient::RunningClient(const char* tls_file)
    : loop_(std::make_unique<net::EventLoop>(
          tls_file == nullptr ? nullptr : std::make_unique<net::CertificateFile>(tls_file))) {}

RunningClient::~RunningClient() {
  loop_->stop();
  if (thread_.joinable()) thread_.join();
}

void RunningClient::connect(core::Options options, uint64_t tag) {
  core_.emplace(*loop_, std::move(options));
  begin(new_call(TENURE_CALL_CONNECT, tag));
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

void RunningClient::begin(const EventPtr& call) {
  std::unique_lock lock(cancelling_, std::defer_lock);
  if (call->call == TENURE_CALL_CLOSE) lock.lock();
  if (mailbox_.begin(call)) loop_->post([this] { start_some(); });
}

void RunningClient::start_some() {
  const bool more = mailbox_.collect(starting_);
  for (const EventPtr& call : starting_) start(call);
  starting_.clear();
  if (more) loop_->post([this] { start_some(); });
}

void RunningClient::start(const EventPtr& call) {
  const std::shared_ptr<core::Holding> holding = std::move(call->holding);
  switch (call->call) {
    case TENURE_CALL_CONNECT:
      return core_->await_session(ending(call));
    case TENURE_CALL_CLOSE:
      return core_->close([this] { loop_->stop(); });
    case TENURE_CALL_PREFETCH:
      return core_->prefetch({call->claim.class_name, *call->claim.id}, call->claim.create,
                             ending(call));
    case TENURE_CALL_POST:
    case TENURE_CALL_LOOK:
    case TENURE_CALL_UPDATE:
      return core_->ask(std::exchange(call->request, nullptr), ending(call));
    case TENURE_CALL_WRITE:
    case TENURE_CALL_WRITE_AND_RELEASE:
      return holding->save(std::move(call->draft), ending(call));
    case TENURE_CALL_ATOMIC_WRITE:
      return core::AtomicWrite::start(std::move(call->entries), ending(call));
    case TENURE_CALL_READ:
      return holding->read(ending(call));
    case TENURE_CALL_INBOX:
      return holding->inbox(ending(call));
    case TENURE_CALL_RELEASE:
      return holding->release(ending(call));
    case TENURE_CALL_DELETE:
    case TENURE_CALL_DELETE_WITH_LETTERS:
      if (call->undoes_mint) return core_->delete_unclaimed(*holding);
      return holding->erase(ending(call), call->call == TENURE_CALL_DELETE_WITH_LETTERS);
    default:
      return start_claim(call);
  }
}

// A claim comes here a second time when it is cancelled.
void RunningClient::start_claim(const EventPtr& call) {
  if (call->withdraw) {
    call->withdraw();
  } else if (call->call == TENURE_CALL_ACTIVATE_TOGETHER) {
    call->withdraw = cancelling(core_->claim_together(
        std::move(call->claims),
        [this, call](const Holdings& all, Failure why) { end_claim(call, all, std::move(why)); }));
  } else if (call->call == TENURE_CALL_CLAIM_DUE) {
    const auto told = [this, call](const std::shared_ptr<core::Holding>& holding,
                                   std::optional<Failure> why) {
      if (holding) {
        end_claim(call, {holding}, {});
      } else {
        end(call, why ? Event::Outcome::of(std::move(*why)) : Event::Outcome());
      }
    };
    call->withdraw =
        cancelling(core_->claim_due(call->claim.class_name, call->claim.patience, told));
  } else {
    call->withdraw = cancelling(
        core_->claim(std::move(call->claim),
                     [this, call](const std::shared_ptr<core::Holding>& holding, Failure why) {
                       end_claim(call, holding ? Holdings{holding} : Holdings{}, std::move(why));
                     }));
  }
}

core::Reply RunningClient::ending(const EventPtr& call) {
  return [this, call](Response verdict) {
    const bool accepted = call->call == TENURE_CALL_PREFETCH && verdict.has_done();
    Event::Outcome outcome = Event::Outcome::of(std::move(verdict));
    if (accepted) outcome.flags = TENURE_ACCEPTED;
    // It is that of whichever object decided.
    if (call->call == TENURE_CALL_ATOMIC_WRITE) outcome.saved.version = 0;
    end(call, std::move(outcome));
  };
}

bool RunningClient::end(const EventPtr& call, Event::Outcome outcome) {
  wake_game_soon();
  return mailbox_.end(call, std::move(outcome));
}

void RunningClient::notify(int32_t kind, tenure_object object, core::Loss loss) {
  wake_game_soon();
  mailbox_.notify(kind, object, loss);
}

void RunningClient::wake_game_soon() {
  if (std::exchange(wake_due_, true)) return;
  loop_->post([this] {
    wake_due_ = false;
    mailbox_.wake();
  });
}

void RunningClient::end_claim(const EventPtr& call, const Holdings& granted, Failure why) {
  if (granted.empty()) {
    end(call, Event::Outcome::of(std::move(why)));
    return;
  }
  Event::Outcome outcome;
  for (const auto& holding : granted) {
    const tenure_object handle = outcome.granted.emplace_back(new_handle());
    Handles<Object>::all().add(
        handle, std::make_shared<Object>(Object{handle, shared_from_this(), holding}));
  }
  if (call->call != TENURE_CALL_ACTIVATE_TOGETHER) outcome.saved = granted[0]->ownership().saved();
  const std::vector<tenure_object> handles = outcome.granted;
  const bool seen = end(call, std::move(outcome));
  for (size_t i = 0; i < granted.size(); i++) {
    core::Holding& holding = *granted[i];
    if (seen) {
      listen(handles[i], holding);
      continue;
    }
    Handles<Object>::all().remove(handles[i]);
    // At once, since a close may be waiting only for this claim.
    const core::Reply unheard = [](const Response&) {};
    call->call == TENURE_CALL_MINT ? core_->delete_unclaimed(holding) : holding.release(unheard);
  }
}

void RunningClient::listen(tenure_object handle, core::Holding& holding) {
  holding.listen(
      [this, handle](core::Demand demand) {
        const bool takes = demand == core::Demand::kTake;
        notify(takes ? TENURE_EVENT_TAKING : TENURE_EVENT_WANTED, handle, core::Loss::kNone);
      },
      [this, handle](core::Loss why) { notify(TENURE_EVENT_LOST, handle, why); },
      [this, handle] { notify(TENURE_EVENT_MAIL, handle, core::Loss::kNone); });
}

bool RunningClient::cancel(uint64_t first_tag, uint64_t last_tag) {
  const std::lock_guard lock(cancelling_);
  const auto cancelled = mailbox_.cancel(first_tag, last_tag);
  for (const auto& [call, unseen] : cancelled) {
    // Nobody has learned a minted id, so nobody else could delete its object.
    for (const tenure_object handle : unseen) {
      if (const auto object = Handles<Object>::all().remove(handle))
        discard(object->holding, call->call == TENURE_CALL_MINT);
    }
    pass_on(call);
  }
  return !cancelled.empty();
}

void RunningClient::discard(const std::shared_ptr<core::Holding>& holding, bool erase) {
  if (holding->ownership().letting_go.exchange(true)) return;
  const EventPtr call = new_call(erase ? TENURE_CALL_DELETE : TENURE_CALL_RELEASE, 0);
  call->holding = holding;
  call->undoes_mint = erase;
  call->ended = true;
  pass_on(call);
}

void RunningClient::pass_on(const EventPtr& call) {
  if (mailbox_.pass_on(call)) loop_->post([this] { start_some(); });
}

void RunningClient::destroy(core::Duration wait) {
  try {
    cancel(0, UINT64_MAX);
    begin(new_call(TENURE_CALL_CLOSE, 0));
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
    if (event->kind == TENURE_EVENT_DONE) return event;
    if (const auto object = Handles<Object>::all().find(event->object)) {
      // Until now further letters made no event, so a game that polls late is told once.
      if (event->kind == TENURE_EVENT_MAIL) object->holding->ownership().mail = false;
      return event;
    }
  }
  return nullptr;
}

}  // namespace tenure::api
