#include "core/object_name.h"

#include <zlib.h>

#include <utility>

namespace tenure::core {

ObjectName::ObjectName(std::string class_name, std::string id)
    : class_name_(std::move(class_name)),
      id_(std::move(id)),
      crc_(static_cast<uint32_t>(
          crc32_z(0, reinterpret_cast<const Bytef*>(id_.data()), id_.size()))) {}

}  // namespace tenure::core
