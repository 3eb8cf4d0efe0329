# `threshold` counted an open alert again at each rise

**Found by** a tester's script on real processes: it counted 30 alerts where a feed opened 10.

**Cause.** Workers count every upward crossing, but an alert stays open until its number has been quiet for a day.

**Fix.** A rise between two snapshots is taken off at each threshold that a snapshot of the day before had reached.

**Test.** `past::a_threshold_counts_no_rise_of_a_number_whose_alert_is_still_open`.

**Cost.** A number that was quiet or cleared, and rose again within a day, is one alert too few.

**Left.** This mends only what snapshots show. A flap between two of them, or a return after over a day of steady calling, still counts twice, so daily snapshots gain nothing. An exact count needs each number's peak and last call in the workers, which was not tried.
