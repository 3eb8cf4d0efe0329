# Access: tokens, the audit trail, browsers and files

Four defects were reproduced on `1638789`. One bad line in the file of tokens kept every revoked token alive. Two requests
took 199,820 contacts and 10,000 scores with no line in the audit file. A web page could export from, and write to, a cluster on
loopback. A misspelt `min_cutoff` got a stale answer with a 200. The audits had seen none of this: they run without tokens, send
only what the documents describe, and check that the promised lines are there, not that nothing else needs one.

Each protection had been written in the handlers that someone thought of. Now each sits in front of every route, and the tests
walk the OpenAPI document, so a new route is covered before its author has thought about it.

## A file of tokens that is wrong

| Option | |
|---|---|
| Keep the last good file (before) | A slip locks nobody out, but revocation fails silently, and just when someone is editing in haste |
| Refuse everyone | Every gateway has the same file, so one slip stops the calls |
| **Judge each line by itself** | A slip costs its own token. `/readyz` and a metric say so, and the gateway stays in service |

A file that cannot be read says nothing of who is revoked, so it admits nobody. That is a 503, which clients retry elsewhere,
and not a 401, which they take as final. For the same reason the file is read again after 200 ms before anyone is revoked,
since an editor may empty it as it saves.

## What a revoked token has open

The first version (`7787726`) wrapped each answer's body, and failed it on revocation. But a body is asked for more only when the
client has taken what came before, so a stalled download kept its pin, and an answer of one large piece went on draining.
`043a480` closes the connection instead, and needs less code. Behind a proxy a connection carries many tokens, so it follows the token of
its latest answer. What the kernel has already taken still arrives: unread downloads broke off after 3.1 and 4.2 MB, and an answer of 0.4 MB came whole.

## What the audit trail holds

A line for everything was ruled out by counting. Ten seconds of the simulated stream, at 200,000 updates a second, had 1,060,881
expiries and 247 flags and unflags. At about 120 bytes a line, the expiries would be over a terabyte a day. Leaving out single reads would not do either,
since a loop over `/v1/subscribers/{id}` is an export. So what is rare has a line each, and what is frequent is counted by
token, address and route, at one line every ten seconds. The price is that the trail says how much an analyst read, and not whom they looked up.

Calls and single scores never wait for the file, and go on when it is full. Investigations wait for a caller's first line and are refused without it.

Flags and exports can still be sent in a loop, so each token has an allowance. My first guess, 4 KiB a second, left almost nothing over
that stream's 25 flags a second, and a feed that is refused holds up its calls too. It is 16 KiB, which lets a hostile token write 1.4 GB a day.

## Browsers

Checking `Origin` is not enough: an image or a plain `GET` has none, and after DNS rebinding it matches `Host`. So a gateway checks
`Sec-Fetch-Site`, then `Origin` if that is missing, and `Host` too. `0.0.0.0` and `[::ffff:127.0.0.1]` reach loopback but are not
among the addresses to which browsers send `Sec-Fetch-Site`, so they are refused as hosts.
A list of allowed names would have been one more setting for every proxy. With tokens no check is needed, since a page has no token.

From a hostile page, headless Chromium tried nine kinds of request under six names for loopback. All 54 got 403. The console
worked from a link on that page, and with an analyst's token through two proxies, of which one rewrote `Host`.

## Files and listeners

A mode at each place that creates a file would miss those of Kafka and of libraries, so the process sets its umask. After `up --log kafka`,
none of 268 files and folders was open to anyone else, and all 13 listening sockets were on loopback, with none for JMX.
A Kafka node is judged by the settings that it is about to be given, since `--set listeners=` overrides `--host`.
Metrics beyond loopback need a token. A reader's would have let Prometheus export the graph, hence the role `monitor`.
