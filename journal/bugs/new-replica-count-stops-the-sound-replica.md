# A new number of replicas took recovery away from the sound replica

## How it showed

`new_replica_count_stops_the_sound_replica`: with replica 0 down and `replicas` raised from 2 to 3, one restarted worker of replica 1 stopped the cluster.

## Cause

Only a claim for replica 0 could change the number, and no other replica got an epoch until then.

## Fix

The change that let replicas take turns mended it: the `Configure` record itself goes from several replicas to several more or fewer. The script exits 0.

One case was left, and [mended later](dropped-replica-does-not-recover.md): lowering `replicas` while every replica that stays is down.

## Test

`a_new_number_of_replicas_does_not_wait_for_replica_0`, which fails if `Configure` does not resize.

## Cost

None.
