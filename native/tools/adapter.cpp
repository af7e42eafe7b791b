// Puts the C++ layer under the conformance suite, by the line protocol of docs/wire.md.
#include <cstdlib>
#include <iostream>
#include <iterator>
#include <map>
#include <set>
#include <sstream>
#include <stdexcept>
#include <vector>

#include "kit/await.h"
#include "tenure.hpp"

namespace {

using namespace tenure;
using test::await;
using Words = std::vector<std::string>;

using Letters = std::vector<ReceivedLetter>;

std::string shown(const Snapshot& saved) {
  return std::to_string(saved.version) + (saved.state.empty() ? "" : " " + saved.state);
}

std::string bodies(const Letters& letters) {
  std::string all;
  for (const ReceivedLetter& letter : letters) all += (all.empty() ? "" : " ") + letter.body;
  return all;
}

DueTime due_time(const std::string& ms) { return detail::due_time_of(std::stoull(ms)); }

std::string due_ms(const Snapshot& saved) { return std::to_string(detail::ms_of(saved.due_at)); }

class Adapter {
 public:
  explicit Adapter(Client& client) : client_(client) {}

  std::string answer(const Words& words) {
    const std::string& verb = words.at(0);
    if (verb == "activate") return activate(words);
    if (verb == "activate-together") return activate_together(words);
    if (verb == "blamed") return "ok " + std::to_string(blamed_);
    if (verb == "mint") return mint(words);
    if (verb == "prefetch") return prefetch(words);
    if (verb == "post") return post(words);
    if (verb == "claim-due") return claim_due(words);
    if (verb == "look" || verb == "look-due") {
      return call<Snapshot>([&](auto done) { client_.look(words.at(1), words.at(2), done); },
                            verb == "look" ? shown : due_ms);
    }
    if (verb == "tag") {
      return call<Snapshot>([&](auto done) { client_.look(words.at(1), words.at(2), done); },
                            [](const Snapshot& seen) { return seen.tag; });
    }
    if (verb == "update" || verb == "add") return update(words);

    Owned& object = held_.at(words.at(1));
    const auto version = [](Saved saved) { return std::to_string(saved.version); };
    const auto nothing = [](std::monostate) { return ""; };
    if (verb == "write") {
      return call<Saved>([&](auto done) { object.write(words.at(2), done); }, version);
    }
    if (verb == "write-due") {
      const Save save = Save(words.at(2)).due_at(due_time(words.at(3)));
      return call<Saved>([&](auto done) { object.write(save, done); }, version);
    }
    if (verb == "due") return "ok " + due_ms(object.snapshot());
    if (verb == "write-and-release") {
      return call<Saved>([&](auto done) { object.write_and_release(words.at(2), done); }, version);
    }
    if (verb == "read") {
      return call<Snapshot>([&](auto done) { object.read(done); },
                            [](const Snapshot& read) { return read.state; });
    }
    if (verb == "release") return call([&](auto done) { object.release(done); }, nothing);
    if (verb == "delete") return call([&](auto done) { object.erase(done); }, nothing);
    if (verb == "status") return status(object);
    if (verb == "mail") {
      client_.poll();
      return mailed_.count(object.id()) != 0 ? "ok true" : "ok false";
    }
    if (verb == "inbox") return call<Letters>([&](auto done) { object.inbox(done); }, bodies);
    if (verb == "send" || verb == "consume") {
      Save save(words.at(2));
      if (verb == "send") {
        save.send(words.at(3), words.at(4), words.at(5));
      } else {
        const Letters inbox = *await<Letters>(client_, [&](auto done) { object.inbox(done); });
        for (const ReceivedLetter& letter : inbox) save.consume(letter);
      }
      return call<Saved>([&](auto done) { object.write(save, done); }, version);
    }
    if (verb == "write-all") {
      Save other(words.at(4));
      if (words.size() > 5) other.due_at(due_time(words[5]));
      const auto start = [&](auto done) {
        client_.write_all({{object, Save(words.at(2))}, {held_.at(words.at(3)), other}}, done);
      };
      return call(start, nothing);
    }
    throw std::invalid_argument("no such command: " + verb);
  }

 private:
  template <typename Value = std::monostate, typename Start, typename Show>
  std::string call(Start start, Show show) {
    Result<Value> result = await<Value>(client_, start);
    if (!result) {
      blamed_ = result.error().part;
      return std::string("error ") + result.error().name();
    }
    const std::string value = show(std::move(*result));
    return value.empty() ? "ok" : "ok " + value;
  }

  static Claim claim_of(const std::string& word) {
    const std::map<std::string, Claim> claims{
        {"fail", Claim::fail()}, {"wait", Claim::wait()}, {"take", Claim::take()}};
    return claims.at(word);
  }

  std::string activate_together(const Words& words) {
    std::vector<Name> names;
    for (size_t i = 2; i < words.size(); i += 2) names.push_back({words[i], words.at(i + 1)});
    const auto start = [&](auto done) {
      client_.activate_together(names, claim_of(words.at(1)), done);
    };
    return call<std::vector<Owned>>(start, [&](std::vector<Owned> all) {
      std::string versions;
      for (Owned& granted : all) {
        versions += versions.empty() ? "" : " ";
        versions += std::to_string(keep(std::move(granted)).snapshot().version);
      }
      return versions;
    });
  }

  std::string activate(const Words& words) {
    Claim claim = claim_of(words.at(3));
    if (words.size() > 4) claim = claim.or_create();
    const auto start = [&](auto done) { client_.activate(words[1], words[2], claim, done); };
    return call<Owned>(start,
                       [&](Owned granted) { return shown(keep(std::move(granted)).snapshot()); });
  }

  std::string mint(const Words& words) {
    const auto start = [&](auto done) {
      if (words.size() > 3) {
        client_.mint(words[1], words[2], due_time(words[3]), done);
      } else if (words.size() > 2) {
        client_.mint(words[1], words[2], done);
      } else {
        client_.mint(words.at(1), done);
      }
    };
    return call<Owned>(start, [&](Owned granted) { return keep(std::move(granted)).id(); });
  }

  std::string claim_due(const Words& words) {
    const std::chrono::milliseconds wait(std::stoll(words.at(2)));
    return call<std::optional<Owned>>(
        [&](auto done) { client_.claim_due(words[1], wait, done); },
        [&](std::optional<Owned> due) { return due ? keep(std::move(*due)).id() : ""; });
  }

  std::string prefetch(const Words& words) {
    const auto start = [&](auto done) {
      client_.prefetch(words.at(1), words.at(2), Claim::fail().or_create(), done);
    };
    return call<Prefetched>(start,
                            [](Prefetched hint) { return hint.accepted ? "true" : "false"; });
  }

  std::string post(const Words& words) {
    const std::chrono::system_clock::time_point issued(
        std::chrono::milliseconds(std::stoll(words.at(4))));
    const auto start = [&](auto done) {
      client_.post(words[1], words[2], words[3], issued, words.at(5), done);
    };
    return call<Delivered>(start, [](Delivered post) { return post.repeat ? "repeat" : "new"; });
  }

  std::string update(const Words& words) {
    const auto start = [&](auto done) {
      if (words.size() > 5) {
        client_.update(words[1], words[2], words[3], words[4], due_time(words[5]), done);
        return;
      }
      if (words[0] == "update") {
        client_.update(words.at(1), words.at(2), words.at(3), words.at(4), done);
        return;
      }
      const auto add = [&](const std::string& sum) {
        return std::to_string(std::stoll(sum) + std::stoll(words.at(3)));
      };
      client_.update(words.at(1), words.at(2), add, done);
    };
    return call<Revision>(
        start, [](const Revision& made) { return std::to_string(made.version) + " " + made.tag; });
  }

  std::string status(const Owned& object) {
    client_.poll();
    if (!object.is_owned()) return "ok gone";
    return wanted_.count(object.id()) != 0 ? "ok wanted" : "ok owned";
  }

  Owned& keep(Owned granted) {
    const std::string id = granted.id();
    wanted_.erase(id);
    granted.on_wanted([this, id] { wanted_.insert(id); });
    mailed_.erase(id);
    granted.on_mail([this, id] { mailed_.insert(id); });
    return held_.insert_or_assign(id, std::move(granted)).first->second;
  }

  Client& client_;
  std::map<std::string, Owned> held_;
  std::set<std::string> wanted_;
  std::set<std::string> mailed_;
  size_t blamed_ = 0;
};

int give_up(const Error& why) {
  std::cerr << why.name() << ": " << why.message << '\n';
  return EXIT_FAILURE;
}

}  // namespace

int main(int argc, char** argv) {
  const Words args(argv + 1, argv + argc);
  Options options(args.at(1));
  for (size_t i = 2; i < args.size(); i++) options.hosts += "," + args[i];
  options.timeout = std::chrono::seconds(std::stoi(args[0]));
  if (const char* group = std::getenv("ADAPTER_GROUP")) options.group = group;
  if (const char* file = std::getenv("ADAPTER_TLS")) options.tls_file = file;

  Callback<> connected;
  auto client = Client::connect(options, [&](Result<> outcome) { connected(std::move(outcome)); });
  if (!client) return give_up(client.error());
  const Result<> session = await(*client, [&](auto done) { connected = done; });
  if (!session) return give_up(session.error());

  Adapter adapter(*client);
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    std::cout << adapter.answer(Words(std::istream_iterator<std::string>(words), {})) << std::endl;
  }
}
