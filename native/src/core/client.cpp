#include "core/client.h"

#include <utility>

#include "core/call.h"
#include "core/failures.h"
#include "core/saves.h"

namespace tenure::core {
namespace {

constexpr size_t kMaxOpenClaims = 100'000;

Reply to_poster(const Reply& reply) {
  return [reply](const Response& verdict) {
    reply(verdict.has_failure() ? failed(of_post(verdict.failure())) : verdict);
  };
}

}  // namespace

Client::Client(Ports& ports, Options options)
    : context_(ports, std::move(options),
               [this](const Response& notice) {
                 for (const auto& session : keeper_.sessions()) {
                   if (notice.has_wanted()) session->wanted(notice.wanted());
                   if (notice.has_mail()) session->mail(notice.mail());
                 }
               }),
      keeper_(context_),
      updating_(ports) {}

void Client::await_session(const Reply& reply) {
  keeper_.with_session({context_.deadline(), [reply](Session&) { reply(succeeded()); },
                        [reply](Failure why) { reply(failed(std::move(why))); }});
}

std::weak_ptr<Claimant> Client::claim(Claim claim, ClaimReply reply) {
  if (open_claims_ >= kMaxOpenClaims) {
    reply(nullptr,
          failure(OVERLOADED, std::to_string(kMaxOpenClaims) + " activations are under way"));
    return {};
  }
  open_claims_++;
  auto counted = [this, reply = std::move(reply)](std::shared_ptr<Holding> holding, Failure why) {
    open_claims_--;
    reply(std::move(holding), std::move(why));
  };
  const auto claimant =
      std::make_shared<Claimant>(context_, keeper_, std::move(claim), std::move(counted));
  claimant->submit();
  return claimant;
}

std::weak_ptr<JointClaim> Client::claim_together(std::vector<Claim> claims, JointReply reply) {
  const auto joint =
      std::make_shared<JointClaim>(*this, context_, std::move(claims), std::move(reply));
  joint->start();
  return joint;
}

std::weak_ptr<DueClaim> Client::claim_due(std::string class_name, Duration wait, DueReply reply) {
  const auto due = std::make_shared<DueClaim>(*this, context_, keeper_, std::move(class_name), wait,
                                              std::move(reply));
  due->ask();
  return due;
}

void Client::prefetch(const ObjectName& name, bool create, const Reply& reply) {
  const auto session = keeper_.current();
  if (!session) {
    reply({});
    return;
  }
  auto request = std::make_shared<Request>();
  Prefetch& prefetch = *request->mutable_prefetch();
  prefetch.set_class_name(name.class_name());
  prefetch.set_id(name.id());
  prefetch.set_session(session->id());
  prefetch.set_create(create);
  const auto finish = [reply](const Response& verdict, const Failure&) {
    const bool wrong = failed_with(verdict, INVALID) || failed_with(verdict, TOO_LARGE);
    reply(wrong || verdict.has_done() ? verdict : Response());
  };
  // It only makes a later call faster, and a repeat would add to a rush.
  const auto never_again = [] { return false; };
  std::make_shared<FixedCall>(session, name, request, context_.deadline(), finish, never_again)
      ->start();
}

void Client::ask(const std::shared_ptr<Request>& request, const Reply& reply) {
  const Time deadline = context_.deadline();
  Reply told = request->has_post() ? context_.saves.track(to_poster(reply)) : reply;
  if (request->has_update()) {
    request->mutable_update()->set_writer(context_.options.label);
    told = context_.saves.track(updating_.begin(*request->mutable_update(), reply));
  }
  const auto start = [this, request, told, deadline](Session& session) {
    const ObjectRef& about = addressee(*request);
    const auto finish = [told](Response verdict, const Failure&) { told(std::move(verdict)); };
    std::make_shared<FixedCall>(session.shared_from_this(),
                                ObjectName(about.class_name(), about.id()), request, deadline,
                                finish, [this] { return !ending_; })
        ->start();
  };
  keeper_.with_session({deadline, start, [told](Failure why) { told(failed(std::move(why))); }});
}

void Client::close(const Task& done) {
  const Task end = [this, done] {
    if (std::exchange(ending_, true)) return;
    keeper_.close([this, done] {
      context_.router.close();
      done();
    });
  };
  context_.saves.when_none([this, end] { context_.ports.after(0s, end); });
  context_.ports.after(context_.options.timeout, end);
}

}  // namespace tenure::core
