#pragma once

#include <algorithm>
#include <string>

#include "core/ports.h"

namespace tenure::core {

/// Makes the pings by which a path earns its calls back. They are as large as this client's states,
/// each way and up to a few packets, since a path may drop only large packets.
class Probes {
 public:
  void sent(size_t state_bytes) { largest_sent_ = std::max(largest_sent_, state_bytes); }

  void received(const Response& answer) {
    const size_t bytes = answer.grant().state().size() + answer.contents().state().size();
    largest_received_ = std::max(largest_received_, bytes);
  }

  Request ping() const {
    Request ping;
    ping.set_padding(std::string(std::min(largest_sent_, kPaddingBytes), '\0'));
    ping.set_answer_padding(static_cast<uint32_t>(std::min(largest_received_, kPaddingBytes)));
    return ping;
  }

 private:
  static constexpr size_t kPaddingBytes = 3000;

  size_t largest_sent_ = 0;
  size_t largest_received_ = 0;
};

}  // namespace tenure::core
