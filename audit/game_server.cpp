// Lends the C++ client, and so the C library, to the audit's part `together`. Its arguments and
// lines are those of GameServer.java.
#include <openssl/evp.h>

#include <deque>
#include <iostream>
#include <map>
#include <mutex>
#include <sstream>
#include <thread>

#include "tenure.hpp"

namespace {

using Words = std::vector<std::string>;

std::mutex guard;
std::deque<Words> lines;
std::map<std::string, tenure::Owned> grants;

Words split(const std::string& text, char separator) {
  Words words;
  std::istringstream stream(text);
  for (std::string word; std::getline(stream, word, separator);) words.push_back(word);
  return words;
}

std::string convert(int (*base64)(unsigned char*, const unsigned char*, int), std::string from) {
  std::vector<unsigned char> to(2 * from.size() + 4);
  const int size =
      base64(to.data(), reinterpret_cast<unsigned char*>(from.data()), int(from.size()));
  return {to.begin(), to.begin() + size};
}

std::string decode(const std::string& text) {
  std::string data = convert(EVP_DecodeBlock, text);
  data.resize(data.size() - std::count(text.begin(), text.end(), '='));
  return data;
}

std::string show(const tenure::Owned& owned) {
  const tenure::Snapshot saved = owned.snapshot();
  return "\t" + owned.class_name() + "/" + owned.id() + "\t" + std::to_string(owned.epoch()) +
         "\t" + std::to_string(saved.version) + "\t" + convert(EVP_EncodeBlock, saved.state);
}

template <typename Value>
void answer(const std::string& number, const tenure::Result<Value>& result, std::string values) {
  if (result)
    std::cout << number << "\tOK" << values << std::endl;
  else
    std::cout << number << "\t" << result.error().name() << "\t" << result.error().message
              << std::endl;
}

void together(tenure::Client& client, const Words& words) {
  auto claim = words[2] == "take"   ? tenure::Claim::take()
               : words[2] == "wait" ? tenure::Claim::wait()
                                    : tenure::Claim::fail();
  claim = claim.or_create().up_to(std::chrono::milliseconds(std::stol(words[3])));
  std::vector<Words> members;
  for (size_t at = 5; at < words.size(); at++) members.push_back(split(words[at], '/'));
  std::vector<tenure::Name> names;
  for (const Words& member : members) names.push_back({member[1], member[2]});
  client.activate_together(names, claim, [=](auto all) {
    std::string values;
    for (size_t at = 0; all && at < all->size(); at++)
      values += show(grants.emplace(members[at][0], std::move((*all)[at])).first->second);
    answer(words[0], all, values);
  });
}

void obey(tenure::Client& client, const Words& words) {
  if (words[1] == "connected") return answer(words[0], tenure::Result<>(std::monostate()), "");
  if (words[1] == "together") return together(client, words);
  tenure::Owned& owned = grants.at(words[2]);
  const auto done = [number = words[0], &owned](auto result) {
    answer(number, result, show(owned));
  };
  if (words[1] == "write")
    owned.write(decode(words[3]), done);
  else
    owned.release(done);
}

}  // namespace

int main(int count, char** arguments) {
  tenure::Options options(arguments[2]);
  options.label = arguments[1];
  if (count > 3) options.tls_file = arguments[3];
  auto client = tenure::Client::connect(options);
  std::thread([] {
    for (std::string line; std::getline(std::cin, line);) {
      const std::lock_guard lock(guard);
      lines.push_back(split(line, '\t'));
    }
    std::_Exit(0);
  }).detach();
  while (client->poll(std::chrono::milliseconds(1))) {
    const std::lock_guard lock(guard);
    for (; !lines.empty(); lines.pop_front()) obey(*client, lines.front());
  }
}
