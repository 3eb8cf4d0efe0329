# A stranger's TLS handshakes were charged to nobody

## How it showed

The documents admitted it. In `handshakes_have_no_budget`, a caller with no token repeats the first message of a handshake. Four of its processes had 2,322 answered each second, which took 1.3 of the gateway's cores. The 2,000 requests that its budget allows took 0.33.

## Cause

Budgets were charged for requests, and a handshake comes before the first.

## Fix

A gateway with tokens reads a caller's greeting, and then waits for a turn before it answers (`budget/handshakes.rs`). It answers 500 a second for each of its cores. Each address has one place in that queue, so a newcomer waits
for one handshake of each other address, however many they have sent. An address also has a rate of its own, of 500 a second.

Behind a load balancer all callers have one address, and that rate would let a stranger hold up everybody's new connections cheaply. So it is waived while any connection from the address has shown a token. The gateway's total still holds.

## Test

`security::a_stranger_who_repeats_a_tls_greeting_is_answered_500_times_a_second_at_most`, which without the fix had 600 answered in 0.18 s. Unit tests cover the turns and the waiver.
The script exits 0: 506 handshakes a second took 0.48 cores, where 2,024 had taken 1.11 just then without the fix.

## Cost

Callers who share a flooding address wait behind it for new connections, and so do probes of health from there. No gateway can tell them apart before the handshake. That now begins at 500 greetings a second for each core,
or 500 in all if no token is connected from the address. Before, it began when the cores were used up, at about 1,800 each, and open connections suffered too.
A stranger with many addresses, as under IPv6, has a place in the queue for each. From the same rate on, every new connection then waits for up to 4,096 handshakes, which is 8 s divided by the number of cores.

Handshakes are counted and not timed, so a large RSA key takes a greater share of the cores. Accepting a connection and reading its greeting are still charged to nobody.
