#include "kit/model_cluster.h"

#include "core/failures.h"

namespace tenure::test {

using core::failed;
using core::succeeded;

static Response expired() { return failed(SESSION_EXPIRED, "no such session"); }

ModelCluster::ModelCluster() {
  lease.set_ttl_ms(10'000);
  lease.set_standing_ms(10'000);
  lease.set_api_level(3);
}

Response ModelCluster::answer(const Request& request) {
  Response response = decide(request);
  response.set_id(request.id());
  return response;
}

Response ModelCluster::decide(const Request& request) {
  Response response = succeeded();
  switch (request.call_case()) {
    case Request::kOpenSession:
      sessions.insert(++last_session_);
      return lease_for(last_session_);
    case Request::kRenew:
      return lease_for(request.renew().session());
    case Request::kCloseSession:
      sessions.erase(request.close_session().session());
      return response;
    case Request::kActivate:
      return activate(request.activate());
    case Request::kMint:
      return mint(request.mint());
    case Request::kWrite:
      return use(request.write().hold(), request);
    case Request::kRead:
      return use(request.read(), request);
    case Request::kRelease:
      return use(request.release(), request);
    case Request::kDelete:
      return use(request.delete_(), request);
    case Request::kPrefetch:
      return sessions.count(request.prefetch().session()) != 0 ? response : expired();
    case Request::kRoutes:
      *response.mutable_routes() = routes;
      return response;
    default:
      response.mutable_origin()->set_group(group);
      response.mutable_origin()->set_cluster(name);
      return response;
  }
}

Response ModelCluster::lease_for(uint64_t session) const {
  if (sessions.count(session) == 0) return expired();
  Response response;
  *response.mutable_lease() = lease;
  response.mutable_lease()->set_session(session);
  response.mutable_lease()->set_mint_prefix("~" + group + "-" + std::to_string(session) + "-");
  return response;
}

Response ModelCluster::activate(const Activate& claim) {
  if (sessions.count(claim.session()) == 0) return expired();
  Record& record = objects[claim.id()];
  const bool own = record.owner == claim.session();
  if (claim.withdraw()) withdrawn_.emplace(claim.session(), claim.request());
  if (!own || record.request != claim.request()) {
    if (withdrawn_.count({claim.session(), claim.request()}) != 0)
      return failed(STALE_EPOCH, "withdrawn");
    if (!record.exists && !claim.create()) return failed(NOT_FOUND, "absent");
    if (is_owned(claim.id()) && !(own && claim.replace_own())) {
      Response owned = failed(OWNED, "it has an owner");
      owned.mutable_failure()->set_owner_label("rival");
      return owned;
    }
    record.created = !std::exchange(record.exists, true);
    record.epoch++;
    record.owner = claim.session();
    record.request = claim.request();
  }
  Response response;
  Grant& grant = *response.mutable_grant();
  grant.set_epoch(record.epoch);
  grant.set_version(record.version);
  grant.set_state(record.state);
  grant.set_created(record.created);
  grant.set_needs_standing(grants_need_standing);
  return response;
}

Response ModelCluster::mint(const Mint& mint) {
  Activate claim;
  claim.set_id(lease_for(mint.session()).lease().mint_prefix() + std::to_string(mint.request()));
  if (first_minted.empty()) first_minted = claim.id();
  claim.set_session(mint.session());
  claim.set_request(mint.request());
  claim.set_create(true);
  if (Record& record = objects[claim.id()]; record.epoch == 0 && mint.has_state()) {
    record.version = 1;
    record.state = mint.state();
  }
  return activate(claim);
}

Response ModelCluster::use(const Hold& hold, const Request& request) {
  if (sessions.count(hold.session()) == 0) return expired();
  Record& record = objects[hold.id()];
  if (record.epoch != hold.epoch()) return failed(STALE_EPOCH, "granted again");
  Response response = succeeded();
  if (request.has_write()) {
    const Write& write = request.write();
    if (write.version() == record.version + 1 && record.owner != 0) {
      record.version++;
      record.state = write.state();
    } else if (write.version() != record.version || write.state() != record.state) {
      return failed(WRONG_VERSION, "neither the next write nor a repeat");
    }
    response.mutable_written()->set_version(record.version);
  } else if (request.has_read()) {
    response.mutable_contents()->set_version(record.version);
    response.mutable_contents()->set_state(record.state);
  } else if (request.has_delete_()) {
    record = Record();
    record.epoch = hold.epoch();
  }
  if (request.has_release() || request.write().release()) record.owner = 0;
  return response;
}

}  // namespace tenure::test
