# TLS greetings that waited for their turn could take gigabytes of a gateway's memory

## How it showed

It was found by reading [the budget of handshakes](handshakes-have-no-budget.md), which had brought it in. A caller with no token sent 2,500 ordinary greetings, and behind them 500 of 60 kB that each offered 30,000 protocols with one-letter names.
The gateway's peak memory was 623 MB, against 95 MB before there was a budget. With greetings of 15 kB it was 222 MB against 86. A gateway has places for 4,096 such connections.

## Cause

A greeting was parsed before it waited, and each name of two bytes on the wire then has an allocation of its own. Without a queue, that had been freed at once.

## Fix

A greeting waits as the bytes that were sent, and is parsed again when its turn comes (`greeting.rs`). While it arrives there are two copies, so it may have 32 KiB, which is half of what the TLS library allows.

## Test

`security::a_tls_greeting_may_come_in_pieces_but_a_gateway_keeps_no_more_than_32_kib_of_one`, which failed without the fix. It holds the bound on a greeting, and does not measure memory.
The caller above now leaves a peak of 88 MB with either size.

## Cost

Each greeting is parsed twice. A client whose greeting has over 32 KiB cannot connect; ordinary ones have about 2.
