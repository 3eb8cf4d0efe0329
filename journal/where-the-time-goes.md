# Where the time goes

## The question

The core of lanes and the replicated log have run only on one machine, with up to 4M subscribers. These need more:

1. Do 400M subscribers with fields fit a dozen machines of 32 GiB, and how long does their import take?
2. At 200,000 updates a second, with machines a real distance apart, how much of a superstep is computing, and how much waiting? Who comes last, and why?
3. How far is the surge of a million a second from what such a cluster carries?

The smallest cluster that holds that graph has one replica. A tenth of it goes first, to try the scripts.
