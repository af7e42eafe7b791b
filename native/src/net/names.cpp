#include "net/names.h"

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <thread>
#include <utility>

namespace tenure::net {
namespace {

using namespace std::chrono_literals;

/// A dead host is dialled many times a second, which must not flood the resolver.
constexpr core::Duration kFresh = 500ms;
/// How long a resolver is waited for, if the name has had addresses before.
constexpr core::Duration kPatience = 200ms;

}  // namespace

IpAddresses resolve(const std::string& name) {
  asio::io_context io;
  std::error_code none_found;
  IpAddresses found;
  for (const auto& each : asio::ip::tcp::resolver(io).resolve(name, "0", none_found)) {
    found.push_back(each.endpoint().address());
  }
  return found;
}

Names::Names(asio::io_context& io, core::Ports& timers, Resolver resolver)
    : io_(io), timers_(timers), resolver_(std::move(resolver)) {
  return_->names = this;
}

Names::~Names() {
  const std::lock_guard lock(return_->mutex);
  return_->names = nullptr;
}

bool Names::is_name(const std::string& host) {
  std::error_code not_numeric;
  asio::ip::make_address(host, not_numeric);
  return static_cast<bool>(not_numeric);
}

void Names::look_up(const std::string& host, Then then) {
  if (!is_name(host)) {
    timers_.after(0s, [host, then = std::move(then)] { then({asio::ip::make_address(host)}); });
    return;
  }
  Name& name = names_[host];
  name.waiting.push_back(std::move(then));
  const bool fresh = timers_.now() < name.fresh_until;
  if (fresh || !name.last.empty())
    timers_.after(fresh ? 0ns : kPatience, [this, host] { answer(host); });
  if (!fresh && !std::exchange(name.resolving, true)) start_resolving(host);
}

IpAddresses Names::in_turn(const Address& address, IpAddresses sorted) {
  if (sorted.size() > 1) {
    asio::ip::address& last =
        names_[address.host]
            .last_dialled
            .try_emplace(address.port,
                         sorted[static_cast<size_t>(timers_.random_below(sorted.size()))])
            .first->second;
    std::rotate(sorted.begin(), std::upper_bound(sorted.begin(), sorted.end(), last), sorted.end());
    last = sorted.front();
  }
  return sorted;
}

void Names::start_resolving(const std::string& host) {
  const auto look_up = [host, resolver = resolver_, back = return_] {
    IpAddresses found;
    try {
      found = resolver(host);
    } catch (const std::exception&) {
      // The process is out of memory or descriptors, which counts as a resolver that fails.
    }
    const std::lock_guard lock(back->mutex);
    if (Names* names = back->names)
      asio::post(names->io_, [names, host, found] { names->resolved(host, found); });
  };
  try {
    std::thread(look_up).detach();
  } catch (const std::system_error&) {
    timers_.after(0s, [this, host] { resolved(host, {}); });
  }
}

void Names::resolved(const std::string& host, IpAddresses found) {
  Name& name = names_[host];
  name.resolving = false;
  name.fresh_until = timers_.now() + kFresh;
  std::sort(found.begin(), found.end());
  found.erase(std::unique(found.begin(), found.end()), found.end());
  if (!found.empty()) name.last = std::move(found);
  answer(host);
}

void Names::answer(const std::string& host) {
  Name& name = names_[host];
  for (const Then& then : std::exchange(name.waiting, {})) then(name.last);
}

}  // namespace tenure::net
