// A save is a plain write, or a transaction, whose first write decides.
#pragma once

#include <algorithm>

#include "tenure/client.pb.h"

namespace tenure::core {

inline bool is_save(Request::CallCase kind) {
  return kind == Request::kWrite || kind == Request::kTransact;
}

inline bool only_reads(Request::CallCase kind) {
  return kind == Request::kRead || kind == Request::kInbox || kind == Request::kLook ||
         kind == Request::kDue;
}

/// A lease states this once the calls below are served.
constexpr uint32_t kTransfersLevel = 3;

inline bool needs_transfers_level(Request::CallCase kind) {
  return kind == Request::kTransact || kind == Request::kInbox || kind == Request::kPost ||
         kind == Request::kLook;
}

/// The same for patches, and for the calls below.
constexpr uint32_t kLevelOf05 = 4;

inline bool needs_level_of_05(const Request& request) {
  const auto& parts = request.transact().parts();
  return request.has_update() || request.has_due() || request.mint().due_at_ms() != 0 ||
         std::any_of(parts.begin(), parts.end(),
                     [](const Part& part) { return part.has_due_at_ms(); });
}

/// The object of a post, look or update.
inline const ObjectRef& addressee(const Request& request) {
  if (request.has_post()) return request.post().to();
  return request.has_update() ? request.update().of() : request.look();
}

/// An empty one if the request is no save.
inline const Write& write_of(const Request& request) {
  return request.has_transact() ? request.transact().parts(0).write() : request.write();
}

inline bool lets_go(const Request& request) {
  return request.has_release() || request.has_delete_() || write_of(request).release();
}

inline Write& write_in(Request& save) {
  return *(save.has_transact() ? save.mutable_transact()->mutable_parts(0)->mutable_write()
                               : save.mutable_write());
}

/// Whether two saves of one object have the same state and due time, and send and consume the same
/// letters.
inline bool are_alike(const Request& one, const Request& other) {
  if (one.call_case() != other.call_case() || write_of(one).state() != write_of(other).state())
    return false;
  if (one.has_write()) return true;
  const Part& a = one.transact().parts(0);
  const Part& b = other.transact().parts(0);
  const auto same = [](const auto& x, const auto& y) {
    return x.SerializeAsString() == y.SerializeAsString();
  };
  return a.has_due_at_ms() == b.has_due_at_ms() && a.due_at_ms() == b.due_at_ms() &&
         std::equal(a.send().begin(), a.send().end(), b.send().begin(), b.send().end(), same) &&
         std::equal(a.consume().begin(), a.consume().end(), b.consume().begin(), b.consume().end());
}

}  // namespace tenure::core
