# A feed seemed to exit with status 1 after a restore (refuted)

## How it showed

`every_call_counts_once_whatever_happens_to_its_feed` failed once, on a machine that many other jobs shared, with `ExitStatus(unix_wait_status(1))` for a feed that the test had frozen across a restore.

## Cause

That figure is a raw wait status, and means death by signal 1, SIGHUP. An exit with status 1 is printed as 256. The feed had printed no error either.
Nothing in the repository sends that signal. Who sent it was not found.

## Fix

None in the product. The test fails on any end of a feed, as before, and now names the signal or status, and the feed's last line.

## Test

The same test.

## Cost

None.
