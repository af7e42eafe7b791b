#pragma once

#include <functional>
#include <memory>
#include <string>

#include "kit/model_cluster.h"

namespace tenure::test {

/// A ModelCluster behind a real port on loopback. Destroy its clients first: it waits for their
/// connections to end.
class StubHost {
 public:
  /// Appends whatever bytes the host is to send for a request.
  using Handler = std::function<void(ModelCluster&, const Request&, std::string& out)>;

  /// With the contents of a PEM file, it takes only mutual TLS.
  explicit StubHost(const std::string& pem = "");
  StubHost(const StubHost&) = delete;
  StubHost& operator=(const StubHost&) = delete;
  ~StubHost();

  std::string address(const std::string& host = "127.0.0.1") const;
  /// Deals with such requests in place of the model, or with null no longer does.
  void handle(Request::CallCase kind, Handler handler);
  /// Uses the model while no request does.
  void with_cluster(const std::function<void(ModelCluster&)>& use);
  /// Waits until this holds, for 20 s at most.
  bool comes_true(const std::function<bool(ModelCluster&)>& condition);

 private:
  struct Server;
  const std::unique_ptr<Server> server_;
};

}  // namespace tenure::test
