# Vert.x, the JDK's HTTP client and MCP, against their sources

The [earlier readings](outside-assumptions.md) mostly reread our own code. This one opened the other side, and tried
what it found on a running node. Unless it says otherwise, each fix has a test that was seen to fail without it.

| Opened | From |
|---|---|
| Vert.x core and web 5.2.3 | Their sources jars |
| `java.net.http` | Temurin 25's `src.zip` |
| MCP 2026-07-28: Streamable HTTP, overview, versioning, subscriptions, discovery, tools, caching, pagination | The specification's repository at `b0f60ba` |
| MCP 2025-11-25: transports, version negotiation. 2025-03-26: batching | The same |

**Not to be had:** the source of MCP's Java SDK 2.2.0. Its sources jar was not found, and the copy of its repository
is older than the `modern` package. It was judged by its answers. Nor was the sources jar of Netty's `netty-handler`
found, so how TLS closes is unread. MCP's authorization pages were skipped, since we offer no OAuth.

## Faults with Vert.x

| Assumed | In fact | Now |
|---|---|---|
| Counting requests' bodies, and heeding `writeQueueFull`, bounds the heap | The answers exist before anything is written. See below. | Rows are counted too. |
| A write loop ends when the queue fills | `VertxConnection.writeQueueFull` stays false for a client that keeps up. One batch held an I/O thread for at least 6.9 s. | One chunk a turn. |
| A new connection looks its name up | `OriginResolver.resolve` pins an address, and `EndpointResolverImpl.checkExpired` keeps it for five minutes if it is in use, whatever the record's lifetime. Clients give up after 30 s. | Pools are keyed by name. |
| The hosts file is heeded | `DnsAddressResolverProvider` reads it once. | It is reread after a second. The peers' links have the same option, with no test of their own. |
| A request's timeout covers its answer | `HttpClientRequestBase.handleResponse` cancels it at the headers. A probe that stalled there never ended, and a call's deadline hangs on its probes. | The whole probe is timed. |
| `reset` frees a request | `VertxConnection.writeClose` first waits to flush, so batches abandoned at a frozen node stayed in memory. The links already knew this. | The channel is closed. |
| A failure that a future carries is handled | `ConnectionBase` and `HttpClientRequestImpl`, in `handleException`, also log it as an error unless they have a handler. A killed node filled an application's log. | They have one. |
| Only `&` divides a query | So does `;`, by `QueryParamDecoderConfig`. `key=a;b` gave the history of row `a`. | Turned off. |
| A bad query reaches the router's handler for 400 | `RoutingContextImpl.getQueryParams` throws later, on our thread. It was a retryable 503. | 400. |
| Every error is a problem document | `DEFAULT_INVALID_REQUEST_HANDLER` answers 400, 414 and 431 with no body. | We answer. |

Reading the client showed one more. If an answer was lost and a proxy then refused the retry, say with 404, the write
was reported as refused. It now says that the write may have been saved.

**Large reads.** One batch of 4,096 reads, over rows of 200,000 characters, on a node with the default 512 MB:

| | Heap while the client does not read | Result |
|---|---|---|
| Before, one row | 31 MB | All answered. The replies share one value, so this first try hid the fault. |
| Before, 1,500 rows | 377 MB | All answered. |
| Before, 3,000 rows | | `OutOfMemoryError`, and a replica stopped. |
| After, 3,000 rows | 75 MB | 42 answered, and the rest `overloaded`. |

The Java client retries those, and fetched all 3,000 rows in 14 s. Each figure is one run. Feeding a batch to its
partitions in slices would refuse nothing, but costs every large batch more rounds of confirming the leader, and bounds
no sum over batches. So a partition stops reading at 4 Mi characters a drain, and the node counts rows that wait for a
socket. A batch's first chunk is free, so that a stalled client cannot starve the others.

**Large results.** One batch of 4,096 short requests, whose handler answers or writes 200,000 characters, ended a default
node in both cases. The first logged an `OutOfMemoryError`. A write cannot be refused once it is saved, so a partition
counts what the drain's writes have already produced beyond their input, and runs no more past 4 Mi characters. Now 22 are
saved and the rest are `overloaded`. Repeating those finished in 16 s for answers and 12 s for writes, one run each. The
first 1,024 characters of each write are free, so ordinary traffic does not count. An answer that finds no room to wait for its
socket becomes `unavailable`, since `overloaded` would deny the write.

**Refused retries.** The proxy was one of a kind. A node checks the token, the service, the handler, the table, the limits and
the receipts before any partition sees the key, and in a rotation or a deployment nodes differ. So a saved write's retry could
get `stale-receipt`, and an agent would read again and write twice. Such a receipt now travels as one that has expired, and
the partition looks for the key first, as 0.2.0's do too. That also serves MCP and `curl`. It is not enough: a node cannot route
to a handler that it lacks, and the first attempt may still be on its way. So after a lost answer both clients report all six
early refusals as `unavailable`, and MCP's instructions say to read before using a new key. The price is that a truly stale
receipt, just after a failover, takes one more attempt to be told so. For a write `revoked` stays final, since a partition gives it only after
the look-up. A decision reads first, so there it is in doubt too.

**Names.** A short life for the pinned address would also work, but then an outage of DNS would stop requests on
healthy connections. The price of keying by name is that idle connections to an address that has gone dark must each
time out, or expire after a minute.

## Faults with MCP

The SDK leaves much to its transports, and we use none of them. About 100 hand-written requests found these.

| The specification says | We did |
|---|---|
| Overview, `_meta`: a missing required field gets -32602 | Without a version in `_meta`, a request went to the older server and got a problem document. That tells a client to fall back. |
| Streamable HTTP, version header: an unknown version gets -32022, with those supported | So only if the body named it too, and the list lacked 2025. A notification got 202. |
| Overview, messages: JSON-RPC 2.0 and its error codes | Malformed messages got problem documents. `null`, and an older `tools/call` without `params`, got a retryable 503. `"jsonrpc": "1.0"` was run. |
| Sending messages: a notification that is not accepted gets an error | `tools/call` without an id got 202, and never ran. |
| Security: check `Origin` on all connections, against DNS rebinding | It was compared with `Host`, which a rebound name passes, and only for a POST with a token. The token did keep such a page out. |
| Server validation: only `Mcp-Name` and parameters may be Base64 | `Mcp-Method` was decoded too, so a gateway's rule on it could be passed by. |
| Should: a bad cursor gets -32602, and DELETE gets 405 | The first page, and 404. |

These held: 202 with no body, JSON answers, missing and mismatched headers, encoded names, 404 for an unknown method,
`server/discover`, `resultType`, caching hints, unknown tools, invalid arguments as tool errors, ignored session ids,
and the older negotiation. The official TypeScript client passes in both revisions after the changes.

## What held elsewhere

| Source | Checked |
|---|---|
| `HttpClientImpl.doRequest`, `RequestOptions` | No retries, and no redirects unless asked. |
| `HttpClientBase.configureSSLOptions`, `TcpHttpClientTransport` | Names are verified also when TLS is chosen for each request. `TlsTest` now tries a wrong name. The defaults are TLS 1.2 and 1.3. Certificates are read at start, as the docs say. |
| `HttpServerOptions`, `Http1ServerRequest` | HTTP/2 is off, and forms are never decoded, so their limits do not apply. |
| `Http1ServerConnection.handleMessage` | A pipelined request pauses the socket until the one before is answered. |
| `Http1ServerResponse.end`, `RoutingContextImpl.getEndHandlers` | Virtual threads may answer, since strict mode is off. End handlers also run on a close, so no allowance leaks. |
| `VertxConnection.handleIdle` | The idle limit also cuts a request that is still being worked on. A replica's move can take that long, and the command repeats it. |
| `PoolOptions` | The queue of waiters has no limit. A lane has at most 64 batches out, and probes time out in the queue. |
| `VertxHandler.close`, `VertxConnection`'s write queue | The queue has no limit, but links count their unwritten bytes, and their close skips the flush. |
| The JDK's `MultiExchange.getExceptionalCF`, `PlainHttpConnection`, `AuthenticationFilter` | A POST is repeated only if it never connected, unless someone sets `jdk.httpclient.enableAllMethodRetry`. `ConnectException` arises only while connecting. A 401 needs no challenge. |

## Tried, and left

- A receiver that hangs up during the TLS handshake has been sent nothing, yet the effect is unknown. A later handshake
  can fail with the same exception, so we tried to tell them apart by whether the JDK had asked for the body. The test
  failed: the handshake broke and the effect was still unknown, so it had asked. The change was dropped. It costs
  decisions, and doubles nothing.
- 2025-03-26 demands that batches be accepted, and we refuse them. Withdrawing that version would shut out its clients.
- `subscriptions/listen` gets 404, since the tools never change while a node runs.
- A tool's name can reach 132 characters, where 128 are advised.
- The bound on large results covers clients' writes, not calls between services. Answers to single requests are not
  counted while they wait for their sockets. Neither was tried.
- `vertx.close()` does not wait for open requests. A node stops its replicas first, and clients retry under their keys.
- Connections are still not limited, and a batch's body is read before its tokens are.
