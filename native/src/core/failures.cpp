#include "core/failures.h"

#include <utility>

namespace tenure::core {

Failure failure(ErrorCode code, std::string message) {
  Failure made;
  made.set_code(code);
  made.set_message(std::move(message));
  return made;
}

Failure client_closed() { return failure(kClosed, "the client is closed; connect a new one"); }

Failure claim_cancelled() { return failure(kCancelled, "the claim was cancelled"); }

Response failed(Failure why) {
  Response response;
  *response.mutable_failure() = std::move(why);
  return response;
}

Response failed(ErrorCode code, std::string message) {
  return failed(failure(code, std::move(message)));
}

Response succeeded() {
  Response response;
  response.mutable_done();
  return response;
}

bool failed_with(const Response& response, ErrorCode code) {
  return response.has_failure() && response.failure().code() == code;
}

Failure as_meant(Failure of_host) {
  if (of_host.code() != INVALID ||
      of_host.message().rfind("this host does not know the call", 0) != 0)
    return of_host;
  return failure(UNAVAILABLE, of_host.message() + "; stop it if it was removed or declared lost");
}

Failure after_unknown(Failure last) {
  if (last.code() != UNKNOWN) {
    const std::string code = ErrorCode_IsValid(last.code()) ? ErrorCode_Name(last.code()) : "this";
    last.set_message("an attempt may have taken effect; the last got " + code + ": " +
                     last.message());
    last.set_code(UNKNOWN);
  }
  return last;
}

Failure behind_unknown_write(Failure last) {
  if (last.code() == UNKNOWN) last.set_code(UNAVAILABLE);
  last.set_message("an earlier write is still of unknown outcome: " + last.message());
  return last;
}

Failure of_post(Failure last) {
  for (const ErrorCode verdict : {INVALID, TOO_LARGE, FORBIDDEN, FULL, TOO_OLD, NOT_FOUND, LOST}) {
    if (last.code() == verdict) return last;
  }
  return after_unknown(std::move(last));
}

bool is_passing(const Failure& why) {
  return why.code() == UNKNOWN || why.code() == UNAVAILABLE || why.code() == OVERLOADED;
}

bool failed_in_passing(const Response& response) {
  return response.has_failure() && is_passing(response.failure());
}

bool is_mending(const Failure& why) {
  return why.code() == RULES_UNMET && why.retry_after_ms() > 0;
}

bool is_gone(const Failure& why) { return why.code() == NOT_FOUND || why.code() == LOST; }

bool ends_grant(const Failure& why) {
  return why.code() == STALE_EPOCH || why.code() == SESSION_EXPIRED || why.code() == NOT_FOUND;
}

}  // namespace tenure::core
