package io.tenure.host.http;

/** An answer that is not JSON, such as a page or metrics. */
@SuppressWarnings("ArrayRecordComponent") // Only carried to the socket, never compared.
public record Content(String type, byte[] bytes) {}
