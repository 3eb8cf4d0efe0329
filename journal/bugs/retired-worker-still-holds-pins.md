# `retire` says that a worker may be switched off while pins need it

**Found by** an independent tester (a model), retiring a worker during an export.

**How it showed.** The export broke off, and the pin got 410.

**Cause.** The command waits only for a superstep without the worker. Older pins still read from it.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/retired_worker_still_holds_pins.py), which is expected to fail.
