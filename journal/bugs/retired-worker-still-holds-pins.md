# `retire` says that a worker may be switched off while pins need it

**Found by** an independent tester (a model), retiring a worker during an export.

**How it showed.** The export broke off, and the pin got 410.

**Cause.** The command waits only for a superstep without the worker. Older pins still read from it.

**Fix.** A heartbeat says whether its worker is at work or holds a pin. Until neither is so, the coordinator lists a retired worker as `retiring`, and the command waits. A silent one that holds no pin is `retired` at once.
Asking the gateways was not tried, since nobody has a list of them. Moving the pins to other workers would copy a whole partition.

That first held for every silent worker. Another independent tester (a model) paused one for 4 s while it waited, and the command returned though the pin still worked. One that holds pins now stays `retiring` until it has been silent for their lease of two minutes.
My first version applied that only once the worker had left, and a third tester (a model) paused it before.
`a_pause_of_a_retiring_worker_does_not_end_the_wait_for_its_pins` failed before that.

**Test.** `retire_returns_only_once_no_pin_needs_the_worker`, for a worker that leaves by a term and for the leader. It failed on the old build.

**Cost.** The command takes up to a second more, and as long as the oldest export, which is six hours at most.

**Later.** A worker that freezes between taking a pin and its next heartbeat has told nobody, as a fourth tester (a model) showed. The pin then got 410. That [has since been mended](../witnesses-that-cannot-know.md).
