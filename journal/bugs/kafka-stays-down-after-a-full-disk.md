# After its disk had been full for a minute, `up --log kafka` never brought Kafka back

## How it showed

An independent tester (a model) found it, reading the code of the logs and their keepers. Every controller waited for the others to have a leader.

## Cause

Three failures had marked each disk as damaged, and a damaged controller starts only once the others have a leader.

## Fix

[A full disk is no damage](full-broker-disk-is-thrown-away.md). And a controller whose disk was blamed tries it again if the others have had no leader for 30 s, since other causes can end all three alike.

## Test

The same as for the broker, with one full controller. The tester's script filled all three. No test covers the second try.
With four or five clusters on its four cores, that script missed its 90 s three times in four. In the one such run whose log was kept, no disk was called damaged, the controllers had a leader after 45 s, and Java took 30 s to listen.

## Cost

None.
