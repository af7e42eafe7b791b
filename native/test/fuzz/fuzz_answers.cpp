// A whole client, whose hosts' answers and notices have any fields changed. It must not crash,
// leak, give a call two verdicts, or own one object twice.
#include <fuzzer/FuzzedDataProvider.h>

#include "kit/random_game.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tenure::Request;
  using tenure::test::Rig;
  FuzzedDataProvider input(data, size);
  const auto choose = [&](uint64_t bound) {
    return input.ConsumeIntegralInRange<uint64_t>(0, bound - 1);
  };

  Rig rig;
  rig.cluster.routes.add_hosts("a:1");
  for (int kind = Request::CALL_NOT_SET; kind <= Request::kRoutes; kind++) {
    rig.handlers[static_cast<Request::CallCase>(kind)] = [&](const Rig::Sent& sent) {
      tenure::Response response = rig.cluster.answer(sent.request);
      tenure::Response changes;
      if (choose(4) == 1 && changes.ParseFromString(input.ConsumeRandomLengthString()))
        response.MergeFrom(changes);
      if (choose(16) == 1) response.clear_id();
      Rig::push(sent, response);
    };
  }
  tenure::test::RandomGame game(rig, choose);
  for (int step = 0; step < 100 && input.remaining_bytes() > 0; step++) game.step();
  return 0;
}
