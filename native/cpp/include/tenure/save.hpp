#pragma once

#include <vector>

#include "tenure/values.hpp"

namespace tenure {

class Owned;

/// One object's next write, with its due time and the letters that it sends and consumes. All of
/// that takes effect in one commit, or none of it does. See tenure_save.
///
///   ann.write(Save(without_sword).send("inventory", "bob", sword), done);
///   bob.write(Save(with_sword).consume(letter), done);
class Save {
 public:
  explicit Save(std::string state) : state_(std::move(state)) {}

  /// The letter arrives exactly once, or returns to the sender's inbox.
  Save& send(std::string class_name, std::string id, std::string body,
             std::chrono::milliseconds return_after = std::chrono::hours(24)) {
    const auto wait = static_cast<uint64_t>(std::max<int64_t>(1, return_after.count()));
    sent_.push_back({std::move(class_name), std::move(id), std::move(body), wait});
    return *this;
  }

  /// Takes a letter out of the inbox. The state should have what it brought.
  Save& consume(const ReceivedLetter& letter) {
    consumed_.push_back(letter.id);
    return *this;
  }

  /// From then on Client::claim_due gives the object out. Other writes keep the time.
  Save& due_at(DueTime when) {
    due_at_ms_ = detail::ms_of(when);
    return *this;
  }

  Save& not_due() { return due_at(std::nullopt); }

 private:
  friend class Owned;
  friend class Client;

  struct Sending {
    std::string class_name;
    std::string id;
    std::string body;
    uint64_t return_after_ms;
  };

  /// It points into this and into `letters`, which it fills.
  tenure_part part(tenure_object object, std::vector<tenure_outgoing>& letters) const {
    using detail::bytes_of;
    for (const Sending& each : sent_) {
      letters.push_back({bytes_of(each.class_name), bytes_of(each.id), bytes_of(each.body),
                         each.return_after_ms});
    }
    return {object,         bytes_of(state_), letters.data(),
            letters.size(), consumed_.data(), consumed_.size()};
  }

  std::string state_;
  std::vector<Sending> sent_;
  std::vector<uint64_t> consumed_;
  uint64_t due_at_ms_ = TENURE_KEEP_DUE;
};

}  // namespace tenure
