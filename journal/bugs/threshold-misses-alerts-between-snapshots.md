# `threshold` misses the alerts that begin and end between two snapshots

From the project's own records. **It is open.**

## Why the command cannot mend it

Take two days with the same snapshots, on one of which a number also became an alert and ceased to be one between two of them. The command has the same input for both, so no count is right for both.
Extrapolating from every second snapshot would be a guess about how long alerts last, and would miss all that last minutes.

It would take a record of every crossing of every threshold. Workers remember their changes only briefly, and a feed of alerts watches one threshold.

The command now says that such alerts come on top. That is no fix.
