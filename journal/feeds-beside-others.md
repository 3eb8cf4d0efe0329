# A feed beside other clusters and sources

## The problem

A feed's group and its dead letters are in Kafka, where the feeds of a trial, of a restored copy and of an earlier source find them too. [Two clusters split a topic](bugs/two-clusters-split-a-topic.md), and [letters brought back skipped history](bugs/dead-letters-bring-back-skipped-history.md).

## The group

| Option | Why not, or why |
|---|---|
| Put the cluster in the group's name | After an upgrade or a restore the group is empty, so deleted records pass for ones from before the feed. Monitors and ACLs know the old name |
| No group: every feed reads everything | Feeds would no longer share the work |
| Stop at another cluster's note | A restored cluster is another too. And a trial that starts while production's feed is down would stop that |
| Ask Kafka who the members are | It needs a further kind of request, and users may set the only name that members have |
| **Note the cluster with each offset, and stand aside from others** | Chosen. Standing aside is always safe, since a record that is read twice counts once |

None of the losers was built. No clock says when others have left: Kafka takes a commit from outside a group only while that is empty.

## The ledger

It gains `:skip`, `:term` and `:fed`. They are ordinary sources, so no stored format changes, and a backup has them as of its calls. A restored cluster thus knows the identities under which it was fed, and so which letters are its own.
Only gateways keep other writers off these names, since a stored log must mean what it did.

Whatever `:read` covers beyond the last record and `:void` is an operator's skip. For that to hold, a batch that cannot be unpacked now moves `:last` too. Earlier releases did not do that, so in their ledgers nothing is closed until the marks have once agreed.
