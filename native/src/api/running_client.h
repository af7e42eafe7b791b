#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "api/mailbox.h"
#include "core/client.h"

namespace tenure::net {
class EventLoop;
}

namespace tenure::api {

class RunningClient;

/// What the handle of an object stands for.
struct Object {
  tenure_object handle;
  std::shared_ptr<RunningClient> client;
  std::shared_ptr<core::Holding> holding;
};

/// A client and its thread. Any thread may call these functions. Each passes its work to the
/// client's thread, and the outcome comes back through the mailbox.
class RunningClient : public std::enable_shared_from_this<RunningClient> {
 public:
  /// With a null file it uses no TLS.
  explicit RunningClient(const char* tls_file);
  RunningClient(const RunningClient&) = delete;
  RunningClient& operator=(const RunningClient&) = delete;
  ~RunningClient();

  void connect(core::Options options, uint64_t tag);
  /// Throws a Refusal if the call cannot begin.
  void begin(const EventPtr& call);
  /// False if no claim with such a tag is open.
  bool cancel(uint64_t first_tag, uint64_t last_tag);
  /// Releases or deletes an object with no event, unless it is already being let go.
  void discard(const std::shared_ptr<core::Holding>& holding, bool erase);
  /// Closes, waits so long for that, and ends the thread and the objects' handles. Call it once.
  void destroy(core::Duration wait);

  /// Null if none comes in time.
  EventPtr poll(core::Duration wait);
  bool is_closing() const { return mailbox_.is_closing(); }

 private:
  void run() noexcept;
  void pass_on(const EventPtr& call);
  void start_some();
  void start(const EventPtr& call);
  void start_claim(const EventPtr& call);
  core::Reply ending(const EventPtr& call);
  bool end(const EventPtr& call, Event::Outcome outcome);
  void notify(int32_t kind, tenure_object object, core::Loss loss);
  void wake_game_soon();
  void end_claim(const EventPtr& call, const std::vector<std::shared_ptr<core::Holding>>& granted,
                 Failure why);
  void listen(tenure_object handle, core::Holding& holding);

  /// Its tasks hold no share of this, so that this is never destroyed on its own thread.
  const std::unique_ptr<net::EventLoop> loop_;
  Mailbox mailbox_;
  /// Keeps a close from coming between the cancelling of a mint and its delete.
  std::mutex cancelling_;
  /// Once the thread has started, only that touches these three.
  std::optional<core::Client> core_;
  std::vector<EventPtr> starting_;
  bool wake_due_ = false;
  std::thread thread_;
};

}  // namespace tenure::api
