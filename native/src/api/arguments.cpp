#include "api/arguments.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <sstream>

#include "api/utf8.h"
#include "net/address.h"

namespace tenure::api {
namespace {

using namespace std::chrono_literals;

/// A field of a later release that is set must not be passed over: it may ask for more safety.
template <typename Struct>
void require_understood(const Struct* given) {
  require_struct(given);
  const auto* bytes = reinterpret_cast<const char*>(given);
  for (size_t at = sizeof(Struct); at < given->struct_size; at++) {
    require(bytes[at] == 0, "the struct sets a field that this release lacks; use a later library");
  }
}

std::string bytes_from(tenure_bytes given, const char* what, size_t limit) {
  if (given.data == nullptr && given.size != 0)
    throw Refusal(TENURE_INVALID, std::string(what) + " has a size, but its data is NULL");
  if (given.size > limit) {
    throw Refusal(TENURE_TOO_LARGE, std::string(what) + " has at most " + std::to_string(limit) +
                                        " bytes, not " + std::to_string(given.size));
  }
  return given.size == 0 ? std::string() : std::string(given.data, given.size);
}

// A host hangs up on text that is not UTF-8, and so on every call beside it.
std::string text_from(tenure_bytes given, const char* what, size_t limit) {
  std::string text = bytes_from(given, what, limit);
  if (text.empty() || !is_utf8(text))
    throw Refusal(TENURE_INVALID, std::string(what) + " must be UTF-8 text, and not empty");
  return text;
}

std::string class_from(tenure_bytes given) {
  return text_from(given, "a class's name", core::kMaxIdBytes);
}

std::string id_from(tenure_bytes given) { return text_from(given, "an id", core::kMaxIdBytes); }

void name_from(tenure_bytes class_name, tenure_bytes id, ObjectRef& name) {
  name.set_class_name(class_from(class_name));
  name.set_id(id_from(id));
}

std::string letter_from(tenure_bytes body) {
  return bytes_from(body, "a letter", core::kMaxLetterBytes);
}

void require_list(const void* first, size_t count, size_t limit, const char* verb) {
  require(first != nullptr || count == 0, "a list has a count, but its pointer is NULL");
  if (count > limit) {
    throw Refusal(TENURE_TOO_LARGE, std::string("a write ") + verb + " at most " +
                                        std::to_string(limit) + " letters");
  }
}

bool is_loopback(const std::string& seed) {
  const std::string host = net::Address::parse(seed).value_or(net::Address()).host;
  return host == "localhost" || host == "::1" ||
         (host.rfind("127.", 0) == 0 && host.find_first_not_of("0123456789.") == std::string::npos);
}

std::vector<std::string> seeds_from(const char* hosts) {
  std::string list = hosts == nullptr ? "" : hosts;
  std::replace(list.begin(), list.end(), ',', ' ');
  std::istringstream words(list);
  std::vector<std::string> seeds;
  for (std::string seed; words >> seed;) {
    if (!net::Address::parse(seed)) {
      throw Refusal(
          TENURE_INVALID,
          "'" + seed + "' is not host:port; give the address that a host listens on for clients");
    }
    seeds.push_back(seed);
  }
  require(!seeds.empty(), "name at least one host, as host:port");
  return seeds;
}

}  // namespace

void require(bool holds, const char* otherwise) {
  if (!holds) throw Refusal(TENURE_INVALID, otherwise);
}

core::Options options_from(const tenure_options* given) {
  require_understood(given);
  core::Options options;
  options.seeds = seeds_from(given->hosts);
  const char* group = given->group;
  if (group == nullptr && given->tls_file == nullptr &&
      !std::all_of(options.seeds.begin(), options.seeds.end(), is_loopback)) {
    group = std::getenv("TENURE_GROUP");  // NOLINT(concurrency-mt-unsafe)
    require(group != nullptr && *group != '\0',
            "a client without TLS must name its group, as an address may pass to another's host. "
            "Give the id that `tenure status` shows as the option `group`, or set TENURE_GROUP");
  }
  if (group != nullptr) {
    options.group = group;
    require(!options.group.empty() && options.group.size() <= 7 &&
                options.group.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz") ==
                    std::string::npos,
            "a group's id is up to 7 digits and small letters; `tenure status` shows it");
  }
  if (given->label != nullptr && *given->label != '\0')
    options.label = text_from(tenure_text(given->label), "a label", core::kMaxLabelBytes);
  if (given->timeout_ms != 0) options.timeout = given->timeout_ms * 1ms;
  require(options.timeout < 24h, "the timeout must be less than a day");
  return options;
}

core::Claim activation_from(tenure_bytes class_name, tenure_bytes id, const tenure_claim* given) {
  core::Claim claim;
  claim.class_name = class_from(class_name);
  claim.id = id_from(id);
  if (given == nullptr) return claim;
  require_understood(given);
  require(IfOwned_IsValid(given->if_owned), "if_owned must be one of TENURE_IF_OWNED_*");
  require((given->flags & ~uint32_t{TENURE_CREATE | TENURE_ACCEPT_LOSS}) == 0,
          "a claim's flags are TENURE_CREATE and TENURE_ACCEPT_LOSS");
  require(given->wait_ms * 1ms <= core::kMaxWait, "a claim waits for at most 60,000 ms");
  claim.if_owned = static_cast<IfOwned>(given->if_owned);
  claim.create = (given->flags & TENURE_CREATE) != 0;
  claim.accept_loss = (given->flags & TENURE_ACCEPT_LOSS) != 0;
  if (given->wait_ms != 0) claim.patience = given->wait_ms * 1ms;
  return claim;
}

std::vector<core::Claim> activations_from(const tenure_name* names, size_t count,
                                          const tenure_claim* given) {
  require(names != nullptr && count > 0, "name one object or more, once each");
  if (count > core::kMaxJointObjects) {
    throw Refusal(TENURE_TOO_LARGE, "at most " + std::to_string(core::kMaxJointObjects) +
                                        " objects are activated together");
  }
  std::vector<core::Claim> claims;
  std::set<std::pair<std::string, std::optional<std::string>>> seen;
  for (size_t i = 0; i < count; i++) {
    claims.push_back(activation_from(names[i].class_name, names[i].id, given));
    require(seen.emplace(claims.back().class_name, claims.back().id).second,
            "name one object or more, once each");
  }
  return claims;
}

core::Claim mint_from(tenure_bytes class_name, const tenure_bytes* state) {
  core::Claim claim;
  claim.class_name = class_from(class_name);
  if (state != nullptr) claim.first_state = state_from(*state);
  return claim;
}

std::string state_from(tenure_bytes state) {
  return bytes_from(state, "a state", core::kMaxStateBytes);
}

Part draft_from(const tenure_part& given, uint64_t due_at_ms) {
  require_list(given.send, given.send_count, core::kMaxOutboxLetters, "sends");
  require_list(given.consume, given.consume_count, core::kMaxInboxLetters, "consumes");
  Part draft;
  draft.mutable_write()->set_state(state_from(given.state));
  for (size_t i = 0; i < given.send_count; i++) {
    const tenure_outgoing& letter = given.send[i];
    Outgoing& sent = *draft.add_send();
    name_from(letter.class_name, letter.id, *sent.mutable_to());
    sent.set_body(letter_from(letter.body));
    sent.set_return_after_ms(letter.return_after_ms);
  }
  for (size_t i = 0; i < given.consume_count; i++) draft.add_consume(given.consume[i]);
  if (due_at_ms != TENURE_KEEP_DUE) draft.set_due_at_ms(due_at_ms);
  require_to_fit(draft.ByteSizeLong());
  return draft;
}

void require_to_fit(size_t transaction_bytes) {
  if (transaction_bytes > core::kMaxTransactionBytes) {
    throw Refusal(TENURE_TOO_LARGE, "one save's states and letters have at most " +
                                        std::to_string(core::kMaxTransactionBytes) +
                                        " bytes in all, not " + std::to_string(transaction_bytes));
  }
}

Request post_from(tenure_bytes class_name, tenure_bytes id, tenure_bytes key, uint64_t issued_at_ms,
                  tenure_bytes body) {
  Request request;
  Post& post = *request.mutable_post();
  name_from(class_name, id, *post.mutable_to());
  post.set_key(text_from(key, "a post's key", core::kMaxIdBytes));
  post.set_issued_at_ms(issued_at_ms);
  post.set_body(letter_from(body));
  return request;
}

Request update_from(tenure_bytes class_name, tenure_bytes id, tenure_bytes state_tag,
                    tenure_bytes state) {
  if (state_tag.size == 0) {
    throw Refusal(TENURE_UNAVAILABLE,
                  "the tag is empty, as a look's is until every host of the group runs release "
                  "0.5.0; `tenure status` shows which do not");
  }
  Request request;
  Update& update = *request.mutable_update();
  name_from(class_name, id, *update.mutable_of());
  update.set_tag(text_from(state_tag, "a tag", core::kMaxIdBytes));
  update.set_state(state_from(state));
  return request;
}

Request look_from(tenure_bytes class_name, tenure_bytes id) {
  Request request;
  name_from(class_name, id, *request.mutable_look());
  return request;
}

}  // namespace tenure::api
