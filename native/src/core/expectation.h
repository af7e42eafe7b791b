#pragma once

#include <cstdint>

#include "tenure/client.pb.h"

namespace tenure::core {

/// What can answer a request. Anything else is malformed, and must not be taken for success.
class Expectation {
 public:
  explicit Expectation(const Request& request);

  bool is_met_by(const Response& response) const;
  bool is_renewal() const { return call_ == Request::kRenew; }

 private:
  Request::CallCase call_;
  uint64_t written_version_;
  uint64_t renewed_session_;
};

}  // namespace tenure::core
