#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "tenure/client.pb.h"

namespace tenure::test {

/// Answers requests as a cluster of one class would, but at once: no claim waits, and no lease runs
/// out. Tests read and change its fields.
struct ModelCluster {
  struct Record {
    bool exists = false;
    uint64_t epoch = 0;
    uint64_t version = 0;
    std::string state;
    /// The session that owns it, or 0, and the request that it was granted to.
    uint64_t owner = 0;
    uint64_t request = 0;
    bool created = false;
  };

  ModelCluster();

  Response answer(const Request& request);
  bool is_owned(const std::string& id) { return sessions.count(objects[id].owner) != 0; }

  std::string group = "g1";
  std::string name = "eu";
  /// What every lease says, beside its session.
  Lease lease;
  Routes routes;
  bool grants_need_standing = false;
  std::set<uint64_t> sessions;
  std::map<std::string, Record> objects;
  /// The id of the first mint that arrived.
  std::string first_minted;

 private:
  Response decide(const Request& request);
  Response lease_for(uint64_t session) const;
  Response activate(const Activate& claim);
  Response mint(const Mint& mint);
  Response use(const Hold& hold, const Request& request);

  uint64_t last_session_ = 100;
  std::set<std::pair<uint64_t, uint64_t>> withdrawn_;
};

}  // namespace tenure::test
