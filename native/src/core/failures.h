// Failures that the client itself reports, and what each kind of failure allows.
#pragma once

#include <string>

#include "tenure/client.pb.h"

namespace tenure::core {

/// Codes from here up are the library's own, and no host may send one.
constexpr int kFirstOwnCode = 1000;
constexpr auto kCancelled = static_cast<ErrorCode>(kFirstOwnCode + 1);
constexpr auto kClosed = static_cast<ErrorCode>(kFirstOwnCode + 2);

Failure failure(ErrorCode code, std::string message);
Failure client_closed();
Failure claim_cancelled();

Response failed(Failure why);
Response failed(ErrorCode code, std::string message);
Response succeeded();

bool failed_with(const Response& response, ErrorCode code);

/// A call is sent only once its lease says that the cluster knows it. So a host that does not has
/// left the cluster, and its word is no verdict.
Failure as_meant(Failure of_host);
/// A refusal says nothing about an earlier attempt that went unanswered.
Failure after_unknown(Failure last);
/// What a call is told that was not sent, because the repeat of an earlier write failed so.
Failure behind_unknown_write(Failure last);
/// Any post may repeat one that was delivered, even by another process.
Failure of_post(Failure last);

/// Whether the same request may soon fare better.
bool is_passing(const Failure& why);
bool failed_in_passing(const Response& response);
/// Whether the host expects the class's rules to be met again.
bool is_mending(const Failure& why);
/// Whether the object is no more, and with it whatever an earlier activation did.
bool is_gone(const Failure& why);
/// Whether a refusal of a call on a held object shows that the grant is void.
bool ends_grant(const Failure& why);

}  // namespace tenure::core
