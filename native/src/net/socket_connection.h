#pragma once

#include "net/event_loop.h"

namespace tenure::net {

/// Frames on a socket, to the first of the host's addresses that accepts in time. All requests made
/// in one turn of the loop leave in one write.
std::shared_ptr<core::Connection> dial(EventLoop& loop, const std::string& address,
                                       core::Connection::Listener& listener);

}  // namespace tenure::net
