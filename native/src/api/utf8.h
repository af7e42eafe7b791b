#pragma once

#include <cstdint>
#include <string_view>

namespace tenure::api {

/// False for a sequence that is cut short or longer than need be, and for half of a surrogate pair.
/// Protobuf's own test is not public, and has moved between its releases.
inline bool is_utf8(std::string_view text) {
  for (size_t at = 0; at < text.size();) {
    const uint32_t lead = static_cast<uint8_t>(text[at++]);
    if (lead < 0x80) continue;
    if (lead < 0xC0 || lead > 0xF7) return false;
    const int more = lead < 0xE0 ? 1 : lead < 0xF0 ? 2 : 3;
    uint32_t point = lead & (0x3FU >> more);
    for (int i = 0; i < more; i++) {
      if (at == text.size() || (text[at] & 0xC0) != 0x80) return false;
      point = point << 6 | (text[at++] & 0x3FU);
    }
    const uint32_t least = more == 1 ? 0x80 : more == 2 ? 0x800 : 0x10000;
    if (point < least || point > 0x10FFFF || (point >= 0xD800 && point <= 0xDFFF)) return false;
  }
  return true;
}

}  // namespace tenure::api
