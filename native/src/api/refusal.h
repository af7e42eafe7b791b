#pragma once

#include <stdexcept>
#include <string>

#include "tenure.h"

namespace tenure::api {

/// Why a function of tenure.h does nothing. It is thrown on the caller's thread, and becomes that
/// function's result.
struct Refusal : std::runtime_error {
  Refusal(tenure_code its_code, const std::string& why) : std::runtime_error(why), code(its_code) {}

  tenure_code code;
};

}  // namespace tenure::api
