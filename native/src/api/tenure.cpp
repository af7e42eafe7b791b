// The functions of tenure.h. No exception leaves them.
#include "tenure.h"

#include <array>
#include <cstdio>
#include <utility>

#include "api/arguments.h"
#include "api/handles.h"
#include "api/running_client.h"

namespace {

namespace api = tenure::api;
namespace core = tenure::core;
using Clients = api::Handles<api::RunningClient>;
using Objects = api::Handles<api::Object>;
using std::chrono::milliseconds;

/// Of a fixed size, so that a full heap can be reported too.
thread_local std::array<char, 1024> last_error;

/// What a thread was last shown. It keeps that, so that no other can free it by ending a handle.
struct Shown {
  api::EventPtr event;
  std::string class_name;
  std::string id;
  core::Saved saved;
};

// A thread's variables are destroyed before the game's statics, whose destructors may still save
// and poll. So this is a plain pointer, and a Shown that is made that late is never freed.
Shown& shown_to_this_thread() {
  thread_local Shown* shown = nullptr;
  thread_local bool first_use = true;
  if (std::exchange(first_use, false)) {
    thread_local const struct Reaper {
      ~Reaper() { delete std::exchange(shown, nullptr); }
    } reaper;
  }
  if (shown == nullptr) shown = new Shown();
  return *shown;
}

tenure_code refuse(tenure_code code, const std::exception& why) {
  std::snprintf(last_error.data(), last_error.size(), "%s", why.what());
  return code;
}

template <typename Body>
tenure_code guarded(Body body) noexcept {
  try {
    body();
    return TENURE_OK;
  } catch (const api::Refusal& refusal) {
    return refuse(refusal.code, refusal);
  } catch (const std::invalid_argument& bad) {
    return refuse(TENURE_INVALID, bad);
  } catch (const std::exception& other) {
    return refuse(TENURE_INTERNAL, other);
  }
}

std::shared_ptr<api::RunningClient> live(std::shared_ptr<api::RunningClient> client) {
  if (!client)
    throw api::Refusal(TENURE_BAD_HANDLE, "that is no client's handle, or it was destroyed");
  return client;
}

std::shared_ptr<api::Object> live(std::shared_ptr<api::Object> object) {
  if (!object)
    throw api::Refusal(TENURE_BAD_HANDLE,
                       "that is no object's handle, or it was freed, or its client destroyed");
  return object;
}

void begin_claim(tenure_client client, int32_t kind, uint64_t tag, core::Claim claim) {
  const api::EventPtr call = api::new_call(kind, tag);
  call->claim = std::move(claim);
  live(Clients::all().find(client))->begin(call);
}

/// Starts a call on an object. If one that lets go is refused, the object is released all the same.
tenure_code use(tenure_object handle, int32_t kind, uint64_t tag, const tenure_part* part = nullptr,
                uint64_t due_at_ms = TENURE_KEEP_DUE) {
  return guarded([&] {
    const auto object = live(Objects::all().find(handle));
    const api::EventPtr call = api::new_call(kind, tag);
    call->object = handle;
    call->holding = object->holding;
    try {
      if (part != nullptr) {
        call->draft = api::draft_from(*part, due_at_ms);
        call->draft.mutable_write()->set_release(call->lets_go());
      }
      object->client->begin(call);
    } catch (const std::exception&) {
      if (call->lets_go()) object->client->discard(object->holding, false);
      throw;
    }
    if (call->lets_go()) object->holding->ownership().letting_go = true;
  });
}

uint64_t due_of(const uint64_t* times, size_t index) {
  return times == nullptr ? TENURE_KEEP_DUE : times[index];
}

void begin_atomic_write(const tenure_part* parts, const uint64_t* due_at_ms, size_t count,
                        uint64_t tag) {
  const api::EventPtr call = api::new_call(TENURE_CALL_ATOMIC_WRITE, tag);
  const auto client = live(Objects::all().find(parts->object))->client;
  size_t bytes = 0;
  for (size_t i = 0; i < count; i++) {
    const auto object = live(Objects::all().find(parts[i].object));
    api::require(object->client == client,
                 "one client must own all objects of an atomic write; send a letter to any other");
    for (const auto& earlier : call->entries)
      api::require(earlier.holding != object->holding, "an atomic write names each object once");
    call->entries.push_back({object->holding, api::draft_from(parts[i], due_of(due_at_ms, i))});
    bytes += call->entries.back().draft.ByteSizeLong();
    api::require_to_fit(bytes);
  }
  client->begin(call);
}

void ask(tenure_client client, int32_t kind, uint64_t tag, tenure::Request request) {
  const api::EventPtr call = api::new_call(kind, tag);
  call->request = std::make_shared<tenure::Request>(std::move(request));
  live(Clients::all().find(client))->begin(call);
}

}  // namespace

const char* tenure_code_name(tenure_code code) {
  switch (code) {
    case TENURE_OK:
      return "OK";
    case TENURE_BAD_HANDLE:
      return "BAD_HANDLE";
    case TENURE_CANCELLED:
      return "CANCELLED";
    case TENURE_CLOSED:
      return "CLOSED";
    case TENURE_INTERNAL:
      return "INTERNAL";
    default:
      return code > 0 && tenure::ErrorCode_IsValid(code - 1)
                 ? tenure::ErrorCode_Name(code - 1).c_str()
                 : "UNRECOGNIZED";
  }
}

const char* tenure_last_error() { return last_error.data(); }

const char* tenure_version() { return TENURE_RELEASE; }

tenure_code tenure_connect(const tenure_options* options, uint64_t tag, tenure_client* client) {
  return guarded([&] {
    api::require(client != nullptr, "the pointer for the client's handle is NULL");
    *client = 0;
    core::Options checked = api::options_from(options);
    const auto running = std::make_shared<api::RunningClient>(options->tls_file);
    running->connect(std::move(checked), tag);
    const tenure_client handle = api::new_handle();
    Clients::all().add(handle, running);
    *client = handle;
  });
}

tenure_code tenure_close(tenure_client client, uint64_t tag) {
  return guarded(
      [&] { live(Clients::all().find(client))->begin(api::new_call(TENURE_CALL_CLOSE, tag)); });
}

tenure_code tenure_destroy(tenure_client client, uint32_t wait_ms) {
  return guarded([&] { live(Clients::all().remove(client))->destroy(milliseconds(wait_ms)); });
}

tenure_code tenure_activate(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                            const tenure_claim* claim, uint64_t tag) {
  return guarded([&] {
    begin_claim(client, TENURE_CALL_ACTIVATE, tag, api::activation_from(class_name, id, claim));
  });
}

tenure_code tenure_activate_together(tenure_client client, const tenure_name* names, size_t count,
                                     const tenure_claim* claim, uint64_t tag) {
  return guarded([&] {
    const api::EventPtr call = api::new_call(TENURE_CALL_ACTIVATE_TOGETHER, tag);
    call->claims = api::activations_from(names, count, claim);
    live(Clients::all().find(client))->begin(call);
  });
}

tenure_code tenure_mint(tenure_client client, tenure_bytes class_name, const tenure_bytes* state,
                        uint64_t tag) {
  return tenure_mint_due(client, class_name, state, 0, tag);
}

tenure_code tenure_mint_due(tenure_client client, tenure_bytes class_name,
                            const tenure_bytes* state, uint64_t due_at_ms, uint64_t tag) {
  return guarded([&] {
    core::Claim claim = api::mint_from(class_name, state);
    claim.due_at_ms = due_at_ms == TENURE_KEEP_DUE ? 0 : due_at_ms;
    begin_claim(client, TENURE_CALL_MINT, tag, std::move(claim));
  });
}

tenure_code tenure_claim_due(tenure_client client, tenure_bytes class_name, uint32_t wait_ms,
                             uint64_t tag) {
  return guarded([&] {
    core::Claim claim = api::mint_from(class_name, nullptr);
    claim.patience = milliseconds(wait_ms);
    begin_claim(client, TENURE_CALL_CLAIM_DUE, tag, std::move(claim));
  });
}

tenure_code tenure_cancel(tenure_client client, uint64_t tag) {
  return guarded([&] {
    if (!live(Clients::all().find(client))->cancel(tag, tag)) {
      throw api::Refusal(TENURE_NOT_FOUND, "no activation or mint with that tag is open");
    }
  });
}

tenure_code tenure_prefetch(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                            uint32_t flags, uint64_t tag) {
  return guarded([&] {
    api::require(flags == 0 || flags == TENURE_CREATE, "a prefetch's only flag is TENURE_CREATE");
    const tenure_claim claim{sizeof claim, TENURE_IF_OWNED_FAIL, flags, 0};
    begin_claim(client, TENURE_CALL_PREFETCH, tag, api::activation_from(class_name, id, &claim));
  });
}

int32_t tenure_is_owned(tenure_object object) {
  const auto found = Objects::all().find(object);
  return found && !found->client->is_closing() && found->holding->ownership().is_owned() ? 1 : 0;
}

tenure_code tenure_describe(tenure_object object, tenure_object_info* info) {
  return guarded([&] {
    api::require_struct(info);
    const auto found = live(Objects::all().find(object));
    const core::Ownership& ownership = found->holding->ownership();
    Shown& shown = shown_to_this_thread();
    shown.class_name = ownership.name.class_name();
    shown.id = ownership.name.id();
    shown.saved = ownership.saved();

    tenure_object_info filled{};
    filled.flags =
        (ownership.created ? TENURE_CREATED : 0) | (ownership.is_wanted() ? TENURE_WANTED : 0) |
        (ownership.roamed ? TENURE_ROAMED : 0) | (ownership.contended ? TENURE_CONTENDED : 0) |
        (ownership.taken_over ? TENURE_TAKEN_OVER : 0);
    filled.class_name = api::view_of(shown.class_name);
    filled.id = api::view_of(shown.id);
    filled.epoch = ownership.epoch;
    filled.session = ownership.session;
    filled.version = shown.saved.version;
    filled.state = api::view_of(*shown.saved.state);
    filled.due_at_ms = shown.saved.due_at_ms;
    filled.loss = static_cast<int32_t>(ownership.loss.load());
    api::copy_out(filled, info);
  });
}

tenure_code tenure_write(tenure_object object, tenure_bytes state, uint64_t tag) {
  const tenure_part part{object, state, nullptr, 0, nullptr, 0};
  return tenure_save(&part, 1, 0, tag);
}

tenure_code tenure_read(tenure_object object, uint64_t tag) {
  return use(object, TENURE_CALL_READ, tag);
}

tenure_code tenure_write_and_release(tenure_object object, tenure_bytes state, uint64_t tag) {
  const tenure_part part{object, state, nullptr, 0, nullptr, 0};
  return tenure_save(&part, 1, TENURE_THEN_RELEASE, tag);
}

tenure_code tenure_release(tenure_object object, uint64_t tag) {
  return use(object, TENURE_CALL_RELEASE, tag);
}

tenure_code tenure_delete(tenure_object object, uint64_t tag) {
  return use(object, TENURE_CALL_DELETE, tag);
}

tenure_code tenure_delete_with_letters(tenure_object object, uint64_t tag) {
  return use(object, TENURE_CALL_DELETE_WITH_LETTERS, tag);
}

tenure_code tenure_save(const tenure_part* parts, size_t count, uint32_t flags, uint64_t tag) {
  return tenure_save_due(parts, nullptr, count, flags, tag);
}

tenure_code tenure_save_due(const tenure_part* parts, const uint64_t* due_at_ms, size_t count,
                            uint32_t flags, uint64_t tag) {
  if (parts != nullptr && count == 1 && flags <= TENURE_THEN_RELEASE) {
    const int32_t kind = flags == 0 ? TENURE_CALL_WRITE : TENURE_CALL_WRITE_AND_RELEASE;
    return use(parts->object, kind, tag, parts, due_of(due_at_ms, 0));
  }
  return guarded([&] {
    api::require(parts != nullptr && count > 0 && count <= core::kMaxAtomicObjects,
                 "a save has one to eight parts");
    api::require(flags == 0, "a save's only flag is TENURE_THEN_RELEASE, and only with one part");
    begin_atomic_write(parts, due_at_ms, count, tag);
  });
}

tenure_code tenure_inbox(tenure_object object, uint64_t tag) {
  return use(object, TENURE_CALL_INBOX, tag);
}

tenure_code tenure_post(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                        tenure_bytes key, uint64_t issued_at_ms, tenure_bytes body, uint64_t tag) {
  return guarded([&] {
    ask(client, TENURE_CALL_POST, tag, api::post_from(class_name, id, key, issued_at_ms, body));
  });
}

tenure_code tenure_look(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                        uint64_t tag) {
  return guarded([&] { ask(client, TENURE_CALL_LOOK, tag, api::look_from(class_name, id)); });
}

tenure_code tenure_update(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                          tenure_bytes state_tag, tenure_bytes state, uint64_t tag) {
  return tenure_update_due(client, class_name, id, state_tag, state, TENURE_KEEP_DUE, tag);
}

tenure_code tenure_update_due(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                              tenure_bytes state_tag, tenure_bytes state, uint64_t due_at_ms,
                              uint64_t tag) {
  return guarded([&] {
    tenure::Request request = api::update_from(class_name, id, state_tag, state);
    if (due_at_ms != TENURE_KEEP_DUE) request.mutable_update()->set_due_at_ms(due_at_ms);
    ask(client, TENURE_CALL_UPDATE, tag, std::move(request));
  });
}

tenure_code tenure_free(tenure_object object) {
  return guarded([&] {
    const auto freed = live(Objects::all().remove(object));
    freed->client->discard(freed->holding, false);
  });
}

tenure_code tenure_poll(tenure_client client, uint32_t wait_ms, tenure_event* event) {
  return guarded([&] {
    api::require_struct(event);
    api::copy_out(api::Event().view(), event);
    api::EventPtr& shown = shown_to_this_thread().event;
    shown = live(Clients::all().find(client))->poll(milliseconds(wait_ms));
    if (shown) api::copy_out(shown->view(), event);
  });
}
