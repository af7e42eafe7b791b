#include "kit/rig.h"

#include <stdexcept>
#include <utility>

namespace tenure::test {
namespace {

void settle(Result& result, Response verdict) {
  if (result.verdict) throw std::logic_error("a call was given two verdicts");
  result.verdict = std::move(verdict);
}

}  // namespace

struct Rig::Socket final : core::Connection, std::enable_shared_from_this<Socket> {
  bool send(const Request& request) override {
    jammed = jammed || (rig->narrow.count(host) != 0 && request.ByteSizeLong() > 1300);
    if (jammed || born < rig->forgotten_before) return true;
    rig->after(
        1ms, [sent = Sent{host, request, shared_from_this()}] { sent.socket->rig->arrive(sent); });
    return true;
  }
  void close() override { listener = nullptr; }
  bool is_connected() const override { return true; }
  bool jammed = false;
  bool is_one_of_several() const override { return false; }

  Rig* rig = nullptr;
  core::Time born;
  std::string host;
  Listener* listener = nullptr;
};

std::string Result::code() const {
  if (!verdict) return "PENDING";
  return verdict->has_failure() ? ErrorCode_Name(verdict->failure().code()) : "OK";
}

Rig::~Rig() {
  if (client_) client_->stop();
}

core::Client& Rig::client() {
  if (!client_) {
    client_.emplace(*this, options);
    run();
  }
  return *client_;
}

void Rig::run(core::Duration span) {
  const core::Time end = now_ + span;
  while (!timers_.empty() && timers_.begin()->first <= end) {
    const auto timer = timers_.extract(timers_.begin());
    now_ = timer.key();
    timer.mapped()();
  }
  now_ = end;
}

void Rig::after(core::Duration delay, core::Task task) {
  timers_.emplace(now_ + std::max(delay, 0ns), std::move(task));
}

core::Claim Rig::creating(std::optional<std::string> id, IfOwned if_owned) {
  core::Claim claim;
  claim.class_name = "bag";
  claim.id = std::move(id);
  claim.if_owned = if_owned;
  claim.create = true;
  return claim;
}

Result& Rig::claim(core::Claim claim, std::weak_ptr<core::Claimant>* claimant) {
  Result& result = results_.emplace_back();
  const auto made =
      client().claim(std::move(claim), [&result](const auto& holding, const Failure& why) {
        settle(result, holding ? core::succeeded() : failed(why));
        result.holding = holding;
        if (holding)
          holding->listen(
              [&result](core::Demand demand) {
                (demand == core::Demand::kTake ? result.times_taking : result.times_wanted)++;
              },
              [&result](Loss loss) { result.told_loss = loss; });
      });
  if (claimant != nullptr) *claimant = made;
  run();
  return result;
}

Result& Rig::write(const Result& held, const std::string& state) {
  return call([&](core::Reply reply) { held.holding->save(draft(state), std::move(reply)); });
}

Result& Rig::call(const std::function<void(core::Reply)>& start) {
  Result& result = results_.emplace_back();
  start([&result](Response verdict) { settle(result, std::move(verdict)); });
  run();
  return result;
}

std::shared_ptr<core::Connection> Rig::connect(const std::string& address,
                                               core::Connection::Listener& listener) {
  auto socket = std::make_shared<Socket>();
  socket->rig = this;
  socket->born = now_;
  socket->host = address;
  socket->listener = &listener;
  return socket;
}

void Rig::arrive(const Sent& sent) {
  sent_.push_back(sent);
  if (silent.count(sent.host) != 0) return;
  if (const Handler handler = handlers[sent.request.call_case()]) {
    handler(sent);
  } else {
    serve(sent);
  }
}

ModelCluster& Rig::cluster_at(const std::string& host) {
  return strangers.count(host) != 0 ? strangers[host] : cluster;
}

std::vector<Rig::Sent> Rig::sent(Request::CallCase kind) const {
  std::vector<Sent> matching;
  for (const Sent& each : sent_) {
    if (each.request.call_case() == kind) matching.push_back(each);
  }
  return matching;
}

void Rig::answer(const Sent& sent, Response response) {
  response.set_id(sent.request.id());
  push(sent, std::move(response));
}

void Rig::push(const Sent& on, Response response) {
  if (on.socket->listener != nullptr) on.socket->listener->received(std::move(response));
}

void Rig::hang_up(const Sent& on) {
  if (auto* listener = std::exchange(on.socket->listener, nullptr)) listener->closed("reset", true);
}

Tenancy Rig::tenancy(const std::string& id) const {
  Tenancy grant;
  grant.set_class_name("bag");
  grant.set_id(id);
  grant.set_epoch(cluster.objects.at(id).epoch);
  grant.set_session(cluster.objects.at(id).owner);
  return grant;
}

void Rig::tell_wanted(const std::string& id, bool waits) const {
  Response notice;
  *notice.mutable_wanted() = tenancy(id);
  notice.mutable_wanted()->set_waits(waits);
  push(sent_.back(), notice);
}

void Rig::ignore(Request::CallCase kind) {
  handlers[kind] = [](const Sent&) {};
}

void Rig::lose_answers(Request::CallCase kind) {
  handlers[kind] = [this](const Sent& sent) { cluster.answer(sent.request); };
}

void Rig::always_answer(Request::CallCase kind, const Response& response) {
  handlers[kind] = [response](const Sent& sent) { answer(sent, response); };
}

}  // namespace tenure::test
