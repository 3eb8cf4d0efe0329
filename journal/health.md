# Health

## The problem

At `1638789` every report was made from the last superstep that a gateway had heard of. Two experiments showed what that hides.
With both coordinators and one worker frozen, and an update waiting, `tidewater status` still said "running" 15 s later. A gateway whose
new connections all failed stayed ready for the whole minute that it was watched, and its feed of alerts reported progress while the
other gateway served a new flag. The one gauge of lag counted only what that gateway had itself acknowledged, and the gauge of epochs
only those that completed a superstep, so a crash loop did not move it.

The cause is common to all of them: an idle cluster runs no supersteps, so silence was taken for health. The audits judged answers, and a
stale answer that names its superstep is a right one. Their list of promises had the truth of `/readyz` and the metrics as "not checked".

## Where the evidence comes from

None of the losers was built.

| Option | Why not, or why |
|---|---|
| The coordinators say how the cluster is | They may be frozen too, and they know nothing of one gateway's network |
| An idle lead runs a superstep every second, and its age is the health | It fills the control log, wakes every worker for several exchanges, and says that something is wrong but not what |
| Each gateway writes a probe record and waits for it to show | The most faithful, but the update log is kept for ever, and is the user's data |
| **Each gateway asks both logs where they end, and every worker whether it is at work** | It writes nothing, needs no coordinator, names the culprit, and sees writes that came through other gateways |

The price is one small call a second from each gateway to each worker, and two to Kafka. That has not been measured at hundreds of workers. The probes
and the judgement are in the engine, so that the simulator runs them: its drill holds one of seven faults in force on an idle cluster,
and requires each gateway to name it all the while.

## What `/readyz` says in a recovery

The obvious answer is 503. But every gateway sees a recovery at the same moment, and Kubernetes then removes every endpoint of the service.
Reads and writes that the design takes pains to keep going would be refused for the whole recovery, 35 s at the full size, and the status
with them. So readiness means "no other gateway would do better, and this one can answer". The body always names the state, and
`?strict=true` is there for monitors.

That needs a gateway to tell its own isolation from an outage. For the logs it asks a few workers whether they reach them, as the lead already does.
It must fail both before and after a worker succeeds, or the end of every outage of Kafka would make all gateways unready for a moment.
One worker that does not answer leaves a gateway ready, since that worker may be dead for everyone, and its backup answers. A halt
makes all gateways unready on purpose: it does not end by itself, and scores of unbounded age should not look served.

This was watched on an idle cluster with a real Kafka, on a busy machine. Each of five brokers was frozen in turn for 16 s. For three of them both
gateways were `degraded` for one or two seconds, and for the other two nothing showed. With all five frozen, both were `degraded` after 2.4 s, and
`running` 1.3 s after the thaw. Neither was ever unready.

## The feed

`progress` was true in a recovery, since nothing had crossed up to that superstep, but every consumer reads it as "all is quiet". A field on it would
be ignored by just those consumers. So there is an event of its own, `delayed`, and a gateway that cannot hear every home ends the feed, which
sends any client on to another.

## Left open

Nothing asks the coordinators, since gateways have no route to them. A cluster without any is `running` until a worker fails.
