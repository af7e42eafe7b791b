#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "tenure/client.pb.h"

namespace tenure::core {

/// Nothing if the state is small, or the patch would have over half of its size.
std::optional<Patch> patch_between(std::string_view base, std::string_view next);

/// A copy of a save of one object, with a patch for its state; or the request itself, if it is no
/// such save or that would not pay.
std::shared_ptr<Request> shrunk(std::shared_ptr<Request> request, std::string_view base);

}  // namespace tenure::core
