# A changed threshold left its open alerts behind

**Found by** reading, and shown by a tester. Each match got a second alert, and the first never closed.

**Cause.** A webhook's default file of state is named after the threshold too, so that two can run at once.

**Fix.** Feeds note their thresholds beside those files. One without a state takes over that of another threshold which is not running, and refuses to choose among several. It leaves an empty file, so a feed that comes back begins with a gap.

**Test.** `rules::proof::a_feed_whose_threshold_is_changed_keeps_its_open_alerts`.

**Cost.** To add a second threshold while the first's feed is down, give it `--state`. A threshold that only an earlier release has run is not found.
