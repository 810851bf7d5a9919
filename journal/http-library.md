# The HTTP library

**Problem.** Release 0.1.0 had 485 lines around cpp-httplib 0.11.4: its own stream, a second header parser, and one
request per connection ([why](gateway-http.md)). Every connection held a thread. During an outage, 256 synchronous clients
that had timed out and disconnected kept theirs for 50 s, and the gateway refused all scans (fault 28).

## Options

| Library in Debian 12 | For | Against |
|---|---|---|
| cpp-httplib, with more threads | No work | A wait is a thread, and the library does not tell a handler that its client has gone |
| libmicrohttpd 0.9.75 | Small, compiles at once | Its TLS is GnuTLS: a second TLS library in the archive, and the rules for intermediate CAs and passphrases written again. Not built |
| **Boost.Beast 1.81** | Headers only, so neither package grows by a library. Takes our `SSL_CTX`. A body type can pass data straight to the request's buffer | Compile time. A second copy of Asio, in another namespace |

Beast is included by two source files, `http_listener.cc` and `http_client.cc`. Everything else sees plain structs.
It has no query parser and no decompression, so those are ours: 30 lines, and one zlib loop.

## Decisions

- **A wait is a subscription.** A handler returns the response for a timeout, and sends the real one from the spool's
  callback. The connection checks `POLLRDHUP` five times a second, which also sees a FIN behind a TLS alert or a pipelined
  request. A half-closed connection looks the same as a closed one, so the wait ends but the response is still sent.
- **Keep-alive and refusals.** A connection continues only if the parser has read the whole request. Otherwise the body of
  a refused request, which a web page controls, would be parsed as the next request.
- **Beast's header limit is per read**, by reading its parser, so the listener counts the bytes itself. It also treats
  `Transfer-Encoding: identity` as no body, which we refuse.
- **At the connection limit the longest-idle connection is closed.** Refusing the new one would let silent clients
  exclude a health check. Only three quarters of the connections may hold a request, so an idle one exists.
- **`Location` follows `X-Forwarded-Prefix`.** A relative reference would need no header, but would break each client that
  appends `Location` to its base URL.

## Cost

A 12.5 MB upload costs the gateway's process 21 to 22 ms of CPU time, against 17 ms in 0.1.0 (`bench/gateway/http_interfaces.py`, two
alternating runs on a loaded machine). That includes the new spool's encryption and leases, which were not timed apart. Beast reads
at most 64 KiB at once, half of what the old stream did.

## Tests

`HttpListenerTest` covers framing, limits, disconnection and replacement. For fault 28, see
`test_waiting_clients_hold_no_thread_and_exclude_no_higher_priority`. `test_connection_carries_several_requests` and
`test_location_follows_the_prefix_of_a_proxy` also fail on 0.1.0.
