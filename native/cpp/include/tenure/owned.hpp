#pragma once

#include <memory>

#include "tenure/dispatcher.hpp"
#include "tenure/save.hpp"
#include "tenure/values.hpp"

namespace tenure {

/// One grant of one object. Its calls run in the order made. Destroying it releases the object
/// after them, and does not block. It may outlive its client, and then owns nothing.
class Owned {
 public:
  // What is moved from keeps the dispatcher, so that a call on it fails with TENURE_BAD_HANDLE.
  Owned(Owned&& other) noexcept : Owned(other.dispatcher_, std::exchange(other.handle_, 0)) {}

  Owned& operator=(Owned&& other) noexcept {
    Owned old(std::move(other));
    std::swap(dispatcher_, old.dispatcher_);
    std::swap(handle_, old.handle_);
    return *this;
  }

  ~Owned() {
    if (handle_ != 0) dispatcher_->drop(handle_);
  }

  /// Turns false, for good, before anyone else can be granted the object, whether or not the game
  /// polls. Ask before each act on the object.
  bool is_owned() const { return tenure_is_owned(handle_) != 0; }

  std::string class_name() const { return detail::copy_of(describe().class_name); }
  std::string id() const { return detail::copy_of(describe().id); }
  /// Higher for every later grant: a fencing token for other systems.
  uint64_t epoch() const { return describe().epoch; }
  bool created() const { return (describe().flags & TENURE_CREATED) != 0; }
  bool roamed() const { return (describe().flags & TENURE_ROAMED) != 0; }
  bool contended() const { return (describe().flags & TENURE_CONTENDED) != 0; }
  bool taken_over() const { return (describe().flags & TENURE_TAKEN_OVER) != 0; }
  /// Whether someone has waited for the object since it was granted.
  bool is_wanted() const { return (describe().flags & TENURE_WANTED) != 0; }

  /// As granted or last acknowledged, which may be by a write whose callback has yet to run.
  Snapshot snapshot() const {
    const tenure_object_info info = describe();
    return {info.version, detail::copy_of(info.state), {}, detail::due_time_of(info.due_at_ms)};
  }

  /// After TENURE_UNKNOWN the state may have been saved: see tenure_write.
  void write(std::string_view state, Callback<Saved> done) {
    save(plain(state), 0, std::move(done));
  }

  void write(const Save& draft, Callback<Saved> done) {
    std::vector<tenure_outgoing> letters;
    save(draft.part(handle_, letters), 0, std::move(done), draft.due_at_ms_);
  }

  /// Saves a last state and lets go, in one commit. Ownership ends at once, however it fails.
  void write_and_release(std::string_view state, Callback<Saved> done) {
    save(plain(state), TENURE_THEN_RELEASE, std::move(done));
  }

  void write_and_release(const Save& draft, Callback<Saved> done) {
    std::vector<tenure_outgoing> letters;
    save(draft.part(handle_, letters), TENURE_THEN_RELEASE, std::move(done), draft.due_at_ms_);
  }

  /// The letters that no saved write has consumed, in no order.
  void inbox(Callback<std::vector<ReceivedLetter>> done) {
    dispatcher_->start(
        std::move(done), [&](uint64_t tag) { return tenure_inbox(handle_, tag); }, letters_of);
  }

  /// Asks the cluster, which also proves that the grant stands.
  void read(Callback<Snapshot> done) {
    dispatcher_->start(
        std::move(done), [&](uint64_t tag) { return tenure_read(handle_, tag); },
        detail::snapshot_of);
  }

  void release(Callback<> done = {}) {
    dispatcher_->start(std::move(done), [&](uint64_t tag) { return tenure_release(handle_, tag); });
  }

  /// Deletes the object, unless it has letters. Ownership ends at once, however it fails.
  void erase(Callback<> done) {
    dispatcher_->start(std::move(done), [&](uint64_t tag) { return tenure_delete(handle_, tag); });
  }

  /// The same, and destroys the letters in its inbox or on their way there.
  void erase_with_letters(Callback<> done) {
    dispatcher_->start(std::move(done),
                       [&](uint64_t tag) { return tenure_delete_with_letters(handle_, tag); });
  }

  /// Runs whenever the inbox may have a new letter, or already may.
  void on_mail(std::function<void()> listener) { listen(TENURE_EVENT_MAIL, std::move(listener)); }

  /// Runs once if someone claims the object, or already does. A mere wait may be ignored.
  void on_wanted(std::function<void()> listener) {
    listen(TENURE_EVENT_WANTED, std::move(listener));
  }

  /// The same, if the claim is a take or the cluster is retired. Save and release, within 2 s.
  void on_taking(std::function<void()> listener) {
    listen(TENURE_EVENT_TAKING, std::move(listener));
  }

  /// Runs once if ownership ends unasked, or already has. It is given a TENURE_LOSS_ constant.
  void on_lost(std::function<void(int32_t loss)> listener) {
    dispatcher_->listen(handle_, TENURE_EVENT_LOST, std::move(listener));
  }

 private:
  friend class Client;

  Owned(std::shared_ptr<detail::Dispatcher> dispatcher, tenure_object handle) noexcept
      : dispatcher_(std::move(dispatcher)), handle_(handle) {}

  /// All zeros once the handle has ended.
  tenure_object_info describe() const {
    auto info = detail::blank<tenure_object_info>();
    tenure_describe(handle_, &info);
    return info;
  }

  static std::vector<ReceivedLetter> letters_of(const tenure_event& event) {
    using detail::copy_of;
    std::vector<ReceivedLetter> letters;
    for (size_t i = 0; i < event.letter_count; i++) {
      const tenure_letter& raw = event.letters[i];
      letters.push_back(
          {raw.id, copy_of(raw.from_class), copy_of(raw.from_id), copy_of(raw.body), raw.returned});
    }
    return letters;
  }

  void listen(int32_t kind, std::function<void()> listener) {
    dispatcher_->listen(handle_, kind, [listener = std::move(listener)](int32_t) {
      if (listener) listener();
    });
  }

  tenure_part plain(std::string_view state) const {
    return {handle_, detail::bytes_of(state), nullptr, 0, nullptr, 0};
  }

  void save(const tenure_part& part, uint32_t flags, Callback<Saved> done,
            uint64_t due_at_ms = TENURE_KEEP_DUE) {
    dispatcher_->start(
        std::move(done),
        [&](uint64_t tag) { return tenure_save_due(&part, &due_at_ms, 1, flags, tag); },
        [](const tenure_event& event) {
          return Saved{event.version, (event.flags & TENURE_RELAXED) != 0};
        });
  }

  std::shared_ptr<detail::Dispatcher> dispatcher_;
  tenure_object handle_;
};

}  // namespace tenure
