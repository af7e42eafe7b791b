#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tenure::net {

/// A name or an IP address, and a port.
struct Address {
  std::string host;
  uint16_t port = 0;

  /// Nothing unless the text is "host:port". An IPv6 address may stand in brackets.
  static std::optional<Address> parse(std::string_view text) {
    const size_t colon = text.rfind(':');
    if (colon == std::string_view::npos || text.find_first_of("/ ") != std::string_view::npos)
      return std::nullopt;
    std::string_view host = text.substr(0, colon);
    if (host.size() >= 2 && host.front() == '[' && host.back() == ']')
      host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const char* end = text.data() + text.size();
    if (std::from_chars(text.data() + colon + 1, end, port).ptr != end || port == 0 || host.empty())
      return std::nullopt;
    return Address{std::string(host), port};
  }
};

}  // namespace tenure::net
