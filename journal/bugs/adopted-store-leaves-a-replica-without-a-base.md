# A replica went on adding deltas to a base that the store had lost

Found by an independent tester (a model), following the manual's remedy for a lost store.

## How it showed

With two replicas, an empty store was adopted and one worker restarted. Backups then failed, while the status showed nothing wrong.

## Cause

Nothing looked at a base again once it was saved.

## Fix

Each worker looks for its base after saving a delta, and the leader lists its newest checkpoint once a minute (`checkpoint/inventory.rs`). If anything is missing, the next barrier has a base.

## Test

The scenarios `lost-bases` and `full-witnesses`.

## Cost

One more request for each delta, and a listing a minute for each replica.
