#pragma once

#include <memory>
#include <set>

#include "tenure/dispatcher.hpp"
#include "tenure/owned.hpp"
#include "tenure/party.hpp"
#include "tenure/updater.hpp"
#include "tenure/values.hpp"

namespace tenure {

/// A link to one cluster. One is enough for a game server.
class Client {
 public:
  /// Fails at once if the options are bad. Otherwise `connected` hears when the first session is
  /// open, or that none was within the timeout. Other calls need not wait for that.
  static Result<Client> connect(const Options& options, Callback<> connected = {}) {
    const auto or_null = [](const std::string& text) {
      return text.empty() ? nullptr : text.c_str();
    };
    auto raw = detail::blank<tenure_options>();
    raw.timeout_ms = detail::ms_of(options.timeout, 1);
    raw.hosts = options.hosts.c_str();
    raw.group = or_null(options.group);
    raw.label = or_null(options.label);
    raw.tls_file = or_null(options.tls_file);

    Client client(raw.timeout_ms + kGoodbyeMs);
    tenure_code code = TENURE_OK;
    client.dispatcher_->start(std::move(connected), [&](uint64_t tag) {
      code = tenure_connect(&raw, tag, &client.handle_);
      return code;
    });
    if (code != TENURE_OK) return detail::Dispatcher::refusal(code);
    return {std::move(client)};
  }

  // What is moved from keeps the dispatcher, so that a call on it fails with TENURE_BAD_HANDLE.
  Client(Client&& other) noexcept
      : Client(other.closing_ms_, other.dispatcher_, std::exchange(other.handle_, 0)) {}

  Client& operator=(Client&& other) noexcept {
    Client old(std::move(other));
    std::swap(closing_ms_, old.closing_ms_);
    std::swap(dispatcher_, old.dispatcher_);
    std::swap(handle_, old.handle_);
    return *this;
  }

  /// Blocks until the writes under way have ended and the session is closed: for the timeout and
  /// 2 s at most. It runs no callback. To hear how those writes went, close and poll first.
  ~Client() {
    if (handle_ == 0) return;
    tenure_destroy(handle_, closing_ms_);
    dispatcher_->end();
  }

  /// Runs the callbacks that are due, waiting up to `wait` for the first; a game loop does not
  /// wait. False once the client is closed and all have run. What a callback throws passes through,
  /// and the rest run at the next poll.
  bool poll(std::chrono::milliseconds wait = {}) {
    // A callback may destroy this client.
    const auto dispatcher = dispatcher_;
    return dispatcher->poll(handle_, detail::ms_of(wait, 0));
  }

  /// Becomes the owner of an object. Move the Owned out of the result, or it is released.
  Ticket activate(std::string_view class_name, std::string_view id, const Claim& claim,
                  Callback<Owned> done) {
    return start_claim(std::move(done), [&](uint64_t tag) {
      return tenure_activate(handle_, detail::bytes_of(class_name), detail::bytes_of(id),
                             &claim.raw_, tag);
    });
  }

  /// Becomes the owner of all the objects, given in the order asked, or of none. Rivals neither
  /// split them nor deadlock. See tenure_activate_together.
  Ticket activate_together(const std::vector<Name>& names, const Claim& claim,
                           Callback<std::vector<Owned>> done) {
    std::vector<tenure_name> raw;
    for (const Name& name : names)
      raw.push_back({detail::bytes_of(name.class_name), detail::bytes_of(name.id)});
    const auto begin = [&](uint64_t tag) {
      return tenure_activate_together(handle_, raw.data(), raw.size(), &claim.raw_, tag);
    };
    const auto own = [dispatcher = dispatcher_](const tenure_event& event) {
      std::vector<Owned> all;
      for (size_t i = 0; i < event.object_count; i++)
        all.push_back(Owned(dispatcher, event.objects[i]));
      return all;
    };
    return Ticket{dispatcher_->start(std::move(done), begin, own)};
  }

  /// Activates a party side by side, so that it takes as long as the slowest. Some may fail.
  std::vector<Ticket> activate_all(std::string_view class_name, const std::set<std::string>& ids,
                                   const Claim& claim, Callback<Party> done) {
    if (ids.empty())
      dispatcher_->later([done] {
        if (done) done(Party());
      });
    const auto muster = std::make_shared<detail::Muster>(ids.size(), std::move(done));
    std::vector<Ticket> tickets;
    for (const std::string& id : ids) {
      tickets.push_back(activate(class_name, id, claim, [muster, id](Result<Owned> result) {
        muster->add(id, std::move(result));
      }));
    }
    return tickets;
  }

  /// Creates and owns an object under an id that Tenure chooses.
  Ticket mint(std::string_view class_name, Callback<Owned> done) {
    return start_mint(class_name, nullptr, std::nullopt, std::move(done));
  }

  /// The same, with a state that is saved as version 1 in the same commit.
  Ticket mint(std::string_view class_name, std::string_view state, Callback<Owned> done) {
    return mint(class_name, state, std::nullopt, std::move(done));
  }

  /// The same, with a due time.
  Ticket mint(std::string_view class_name, std::string_view state, DueTime due_at,
              Callback<Owned> done) {
    const tenure_bytes first = detail::bytes_of(state);
    return start_mint(class_name, &first, due_at, std::move(done));
  }

  /// Becomes the owner of an object whose due time has come, if there is one within the wait. See
  /// tenure_claim_due.
  Ticket claim_due(std::string_view class_name, std::chrono::milliseconds wait,
                   Callback<std::optional<Owned>> done) {
    const auto begin = [&](uint64_t tag) {
      return tenure_claim_due(handle_, detail::bytes_of(class_name), detail::ms_of(wait, 0), tag);
    };
    const auto own = [dispatcher = dispatcher_](const tenure_event& event) {
      return event.object == 0 ? std::optional<Owned>() : Owned(dispatcher, event.object);
    };
    return Ticket{dispatcher_->start(std::move(done), begin, own)};
  }

  /// Gives up a claim, whose callback then gets TENURE_CANCELLED. False if it is too late.
  bool cancel(Ticket claim) {
    return tenure_cancel(handle_, static_cast<uint64_t>(claim)) == TENURE_OK;
  }

  /// Says that this server will soon make this claim, so that the object is brought to its cluster.
  void prefetch(std::string_view class_name, std::string_view id, const Claim& claim,
                Callback<Prefetched> done = {}) {
    dispatcher_->start(
        std::move(done),
        [&](uint64_t tag) {
          return tenure_prefetch(handle_, detail::bytes_of(class_name), detail::bytes_of(id),
                                 claim.raw_.flags & TENURE_CREATE, tag);
        },
        [](const tenure_event& event) { return Prefetched{(event.flags & TENURE_ACCEPTED) != 0}; });
  }

  /// Saves two to eight of this client's objects, all or none. They may consume letters, but send
  /// none. After TENURE_UNKNOWN all are given up, and activating them again shows what was saved.
  /// With one object it is Owned::write.
  void write_all(const std::vector<std::pair<const Owned&, Save>>& saves, Callback<> done) {
    std::vector<std::vector<tenure_outgoing>> letters(saves.size());
    std::vector<tenure_part> parts;
    std::vector<uint64_t> times;
    for (const auto& [object, draft] : saves) {
      parts.push_back(draft.part(object.handle_, letters[parts.size()]));
      times.push_back(draft.due_at_ms_);
    }
    // The outcome comes through the objects' own client.
    (saves.empty() ? dispatcher_ : saves.front().first.dispatcher_)
        ->start(std::move(done), [&](uint64_t tag) {
          return tenure_save_due(parts.data(), times.data(), parts.size(), 0, tag);
        });
  }

  /// Puts a letter in the inbox of an object that this client need not own. It is safe to repeat
  /// with the same key and time, from any process. The time is when the key was made.
  void post(std::string_view class_name, std::string_view id, std::string_view key,
            std::chrono::system_clock::time_point issued_at, std::string_view body,
            Callback<Delivered> done) {
    using detail::bytes_of;
    const auto ms =
        static_cast<uint64_t>(issued_at.time_since_epoch() / std::chrono::milliseconds(1));
    dispatcher_->start(
        std::move(done),
        [&](uint64_t tag) {
          return tenure_post(handle_, bytes_of(class_name), bytes_of(id), bytes_of(key), ms,
                             bytes_of(body), tag);
        },
        [](const tenure_event& event) { return Delivered{(event.flags & TENURE_REPEAT) != 0}; });
  }

  /// An object's last saved state. It is neither owned, moved nor disturbed.
  void look(std::string_view class_name, std::string_view id, Callback<Snapshot> done) {
    updater(class_name, id).look(std::move(done));
  }

  /// Changes an object that has no owner, where it lies. `change` runs inside poll, and again after
  /// each conflict until the timeout, so it must do nothing else. After TENURE_UNKNOWN its last
  /// result may have been saved.
  void update(std::string_view class_name, std::string_view id, const Change& change,
              const Callback<Revision>& done) {
    const std::chrono::milliseconds timeout(closing_ms_ - kGoodbyeMs);
    updater(class_name, id).repeat(std::chrono::steady_clock::now() + timeout, change, done);
  }

  /// The same in one try, with the tag of a look or of the update before. See tenure_update.
  void update(std::string_view class_name, std::string_view id, std::string_view tag,
              std::string_view state, Callback<Revision> done) {
    updater(class_name, id).update(tag, state, std::move(done));
  }

  /// The same, and sets or clears the due time.
  void update(std::string_view class_name, std::string_view id, std::string_view tag,
              std::string_view state, DueTime due_at, Callback<Revision> done) {
    updater(class_name, id).update(tag, state, std::move(done), detail::ms_of(due_at));
  }

  /// Ends all ownership at once, and the session after the writes under way. Go on polling until
  /// that gives false.
  void close(Callback<> done = {}) {
    dispatcher_->start(std::move(done), [&](uint64_t tag) { return tenure_close(handle_, tag); });
  }

 private:
  /// The time for one attempt to close the session.
  static constexpr uint32_t kGoodbyeMs = 2000;

  explicit Client(
      uint32_t closing_ms,
      std::shared_ptr<detail::Dispatcher> dispatcher = std::make_shared<detail::Dispatcher>(),
      tenure_client handle = 0) noexcept
      : closing_ms_(closing_ms), dispatcher_(std::move(dispatcher)), handle_(handle) {}

  detail::Updater updater(std::string_view class_name, std::string_view id) const {
    return {dispatcher_, handle_, std::string(class_name), std::string(id)};
  }

  template <typename Begin>
  Ticket start_claim(Callback<Owned> done, Begin begin) {
    const auto own = [dispatcher = dispatcher_](const tenure_event& event) {
      return Owned(dispatcher, event.object);
    };
    return Ticket{dispatcher_->start(std::move(done), begin, own)};
  }

  Ticket start_mint(std::string_view class_name, const tenure_bytes* state, DueTime due_at,
                    Callback<Owned> done) {
    return start_claim(std::move(done), [&](uint64_t tag) {
      return tenure_mint_due(handle_, detail::bytes_of(class_name), state, detail::ms_of(due_at),
                             tag);
    });
  }

  uint32_t closing_ms_;
  std::shared_ptr<detail::Dispatcher> dispatcher_;
  tenure_client handle_;
};

}  // namespace tenure
