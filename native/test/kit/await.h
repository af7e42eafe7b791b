#pragma once

#include <optional>
#include <utility>

#include "tenure.hpp"

namespace tenure::test {

/// Starts a call of the C++ layer with `start(callback)`, and polls until it has ended.
template <typename Value = std::monostate, typename Start>
Result<Value> await(Client& client, Start start) {
  std::optional<Result<Value>> outcome;
  start([&](Result<Value> result) { outcome.emplace(std::move(result)); });
  while (!outcome) client.poll(std::chrono::seconds(1));
  return std::move(*outcome);
}

}  // namespace tenure::test
