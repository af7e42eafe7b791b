/** The HTTP API: a router, and the routes that turn JSON into calls on the core's facades. */
package io.tenure.host.http;
