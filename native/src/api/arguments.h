// Checks and copies what a caller passes in. Each function throws a Refusal at a bad argument.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>

#include "api/refusal.h"
#include "core/claimant.h"

namespace tenure::api {

/// The sizes that the structs first had. A caller's may be larger, and never smaller.
template <typename Struct>
constexpr size_t kFirstSize = 0;
template <>
inline constexpr size_t kFirstSize<tenure_options> = offsetof(tenure_options, tls_file) +
                                                     sizeof(char*);
template <>
inline constexpr size_t kFirstSize<tenure_claim> = offsetof(tenure_claim, wait_ms) +
                                                   sizeof(uint32_t);
template <>
inline constexpr size_t kFirstSize<tenure_event> = offsetof(tenure_event, part) + sizeof(uint32_t);
template <>
inline constexpr size_t kFirstSize<tenure_object_info> = offsetof(tenure_object_info, reserved) +
                                                         sizeof(uint32_t);

void require(bool holds, const char* otherwise);

template <typename Struct>
void require_struct(const Struct* given) {
  constexpr size_t kSurelyGarbage = 4096;
  require(given != nullptr, "a pointer to a struct is NULL");
  require(given->struct_size >= kFirstSize<Struct> && given->struct_size < kSurelyGarbage,
          "set the struct's struct_size to its sizeof");
}

/// Fills as much of the caller's struct as both its release and this one know.
template <typename Struct>
void copy_out(Struct filled, Struct* given) {
  filled.struct_size = given->struct_size;
  std::memcpy(given, &filled, std::min<size_t>(given->struct_size, sizeof filled));
}

core::Options options_from(const tenure_options* given);
core::Claim activation_from(tenure_bytes class_name, tenure_bytes id, const tenure_claim* given);
std::vector<core::Claim> activations_from(const tenure_name* names, size_t count,
                                          const tenure_claim* given);
core::Claim mint_from(tenure_bytes class_name, const tenure_bytes* state);
std::string state_from(tenure_bytes state);
Part draft_from(const tenure_part& given, uint64_t due_at_ms);
/// A host hangs up on a frame that is too long, and so on every call beside it.
void require_to_fit(size_t transaction_bytes);
Request post_from(tenure_bytes class_name, tenure_bytes id, tenure_bytes key, uint64_t issued_at_ms,
                  tenure_bytes body);
Request look_from(tenure_bytes class_name, tenure_bytes id);
Request update_from(tenure_bytes class_name, tenure_bytes id, tenure_bytes state_tag,
                    tenure_bytes state);

}  // namespace tenure::api
