#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/claimant.h"

namespace tenure::core {

class Client;

/// Takes the grant; or null, and the reason unless it is only that nothing was due.
using DueReply = std::function<void(std::shared_ptr<Holding>, std::optional<Failure>)>;

/// Becomes the owner of one object that is due. An offer is only a hint, so the object is activated
/// like any other, and let go again unless it still has the time that was offered.
class DueClaim : public std::enable_shared_from_this<DueClaim> {
 public:
  DueClaim(Client& client, Context& context, SessionKeeper& keeper, std::string class_name,
           Duration wait, DueReply reply);

  void ask();
  void cancel();

 private:
  Duration poll_time() const;
  void ask_in(Session& session);
  void claim(const Due& offer);
  void end(std::shared_ptr<Holding> holding, std::optional<Failure> why);

  Client& client_;
  Context& context_;
  SessionKeeper& keeper_;
  const std::string class_name_;
  const Time wait_end_;
  std::weak_ptr<Claimant> claimant_;
  /// Empty once it has been told.
  DueReply reply_;
};

}  // namespace tenure::core
