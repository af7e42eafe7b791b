#pragma once

#include <cstdint>
#include <string>

namespace tenure::core {

/// An object's class and id.
class ObjectName {
 public:
  struct Hash {
    size_t operator()(const ObjectName& name) const { return name.crc_; }
  };

  ObjectName(std::string class_name, std::string id);

  const std::string& class_name() const { return class_name_; }
  const std::string& id() const { return id_; }
  std::string text() const { return class_name_ + "/" + id_; }

  int shard(int shards) const {
    return static_cast<int>((uint64_t{crc_} * static_cast<uint64_t>(shards)) >> 32);
  }

  bool operator==(const ObjectName& other) const {
    return id_ == other.id_ && class_name_ == other.class_name_;
  }

 private:
  std::string class_name_;
  std::string id_;
  uint32_t crc_;
};

}  // namespace tenure::core
