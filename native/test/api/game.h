#pragma once

#include <gtest/gtest.h>

#include <string>

#include "tenure.h"

namespace tenure::test {

/// A struct of tenure.h as a caller begins it.
template <typename Struct>
Struct blank() {
  Struct made{};
  made.struct_size = sizeof made;
  return made;
}

inline std::string text_of(tenure_bytes bytes) { return {bytes.data, bytes.size}; }

/// A client that a test uses one call at a time.
struct Game {
  explicit Game(const std::string& hosts, uint32_t timeout_ms = 0, const char* tls_file = nullptr) {
    auto options = blank<tenure_options>();
    options.hosts = hosts.c_str();
    options.timeout_ms = timeout_ms;
    options.tls_file = tls_file;
    connected = outcome(tenure_connect(&options, 0, &client));
  }
  Game(const Game&) = delete;
  Game& operator=(const Game&) = delete;
  ~Game() {
    if (client != 0) tenure_destroy(client, 0);
  }

  const tenure_event& next() {
    EXPECT_EQ(tenure_poll(client, 20'000, &event), TENURE_OK);
    return event;
  }

  /// Takes what a function that starts a call returned, and waits for the call.
  tenure_code outcome(tenure_code started) {
    if (started != TENURE_OK) return started;
    EXPECT_EQ(next().kind, TENURE_EVENT_DONE);
    return event.code;
  }

  tenure_code start_activating(const std::string& id, uint64_t tag = 0,
                               int32_t if_owned = TENURE_IF_OWNED_FAIL) const {
    const tenure_claim claim{sizeof claim, if_owned, TENURE_CREATE, 0};
    return tenure_activate(client, tenure_text("bag"), {id.data(), id.size()}, &claim, tag);
  }

  tenure_object own(const std::string& id) {
    EXPECT_EQ(outcome(start_activating(id)), TENURE_OK);
    return event.object;
  }

  tenure_client client = 0;
  tenure_event event = blank<tenure_event>();
  tenure_code connected = TENURE_OK;
};

}  // namespace tenure::test
