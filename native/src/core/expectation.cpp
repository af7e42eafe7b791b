#include "core/expectation.h"

#include "core/failures.h"
#include "core/saves.h"

namespace tenure::core {

Expectation::Expectation(const Request& request)
    : call_(request.call_case()),
      written_version_(write_of(request).version()),
      renewed_session_(request.renew().session()) {}

bool Expectation::is_met_by(const Response& response) const {
  if (response.has_failure()) {
    const int code = response.failure().code();
    return code >= 0 && code < kFirstOwnCode;
  }
  switch (call_) {
    case Request::kActivate:
    case Request::kMint:
      return response.grant().epoch() != 0;
    case Request::kWrite:
    case Request::kTransact:
      return response.has_written() && response.written().version() == written_version_;
    case Request::kInbox:
      return response.has_inbox();
    case Request::kPost:
      return response.has_posted();
    case Request::kUpdate:
      return response.has_updated();
    case Request::kDue:
      return response.has_due();
    case Request::kRead:
    case Request::kLook:
      return response.has_contents();
    case Request::kOpenSession:
      return response.lease().session() != 0 && response.lease().ttl_ms() != 0;
    case Request::kRenew:
      return response.lease().session() == renewed_session_;
    case Request::kRoutes:
      return response.has_routes();
    default:
      return response.has_done();
  }
}

}  // namespace tenure::core
