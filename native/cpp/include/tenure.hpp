// Tenure's client for C++17: a thin layer over tenure.h, which describes each call in full.
//
//   auto client = tenure::Client::connect(tenure::Options("eu-1:7400,eu-2:7400,eu-3:7400"));
//   client->activate("inventory", "ada", tenure::Claim::take().or_create(),
//                    [&](tenure::Result<tenure::Owned> granted) { ... });
//
//   // In each frame:
//   client->poll();
//
// A call returns at once. Its callback runs exactly once, inside Client::poll, unless the client is
// destroyed first. Failures are values, so the layer works with exceptions turned off. Any thread
// may make calls.
#pragma once

#include "tenure/client.hpp"
#include "tenure/owned.hpp"
#include "tenure/save.hpp"
#include "tenure/values.hpp"
