# Several machines that start with one wrong time empty a windowed graph

## How it showed

`machines_agree_on_a_wrong_time` restarts three machines with clocks that are a year ahead. One call without a time was taken, and of 101 calls one was left. Its control keeps them all.

By reading, a cluster that is new or just restored believes even one such machine, since it has no note of the time.

## Cause

A new gateway [holds only a lone machine against the last known time](clock-is-wrong-at-the-start.md). It believes the median of several.

## What was tried

No cure was built. The clocks and the logs are just what they would be after a year's outage, so no rule can tell the two apart. Doubting several machines too would keep the graph,
but every cluster would then wait for an operator after a long power cut, and every restore of an old backup would too.

## Test

The script, which is expected to fail.

## Cost

None.
