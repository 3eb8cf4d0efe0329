# Leaving a frozen gateway

In [the drill's rehearsal](drill.md), a frozen gateway stalled updates for 1,263 ms, against an aim of 500.

The Rust client probes a gateway once a request is 75 ms old, and repeats the request elsewhere if the probe is late. Late meant 100 ms, and twice the longest of that gateway's recent probes.
An avoided gateway nearly always has a probe waiting, which it answers on thawing, up to a second after it was sent. That raised the limit to as much as 2.1 s, and only further probes lowered it.
The next freeze then lasted until the probe timed out. In the rehearsal, the same gateway had been frozen with its zone three minutes before.

| Option | Verdict |
|---|---|
| A shorter time limit for probes | The first guess at the cause. It would fail requests to gateways that are only slow |
| Ignoring the probes of an avoided gateway | A pause that is too short for avoidance would still raise the limit |
| A fixed limit | A distant or starved client would send most requests twice |
| **100 ms, and twice what another gateway's probe takes at that time** | Chosen. It keeps no history, and what slows the client slows both probes |

The other gateways were also probed in turn, so each that was frozen too cost another second. They are now probed at once.

```sh
tidewater bench --workers 2 --subscribers 20000 --rate 4000 --reads 200 --duration 34 --seed 77 \
    --faults freeze:gateway-0@3+3,freeze:gateway-0@11+4,freeze:gateway-0@19+3,freeze:gateway-0@28+3
```

This is the slowest write at each freeze, in one fully verified run of each build on a busy machine.

| Milliseconds | First | Second | Third | Fourth |
|---|--:|--:|--:|--:|
| Before | 212 | 220 | 1,114 | 1,114 |
| After | 212 | 209 | 225 | 198 |

The Python client keeps no such history.
