# An active coordinator without the store stopped all collection

Found by an independent tester (a model), harming a cluster on S3.

## How it showed

The store went from 8 bases to 74 in 100 s, and no alert could fire.

## Cause

Only the active coordinator collects, and it kept its role whatever its checks of the store said.

## Fix

Those checks count towards [its fitness](one-full-coordinator-fills-the-others.md), so a standby that reaches the store takes over. `CollectionFailing` is a new alert. A store that refuses only one machine's listings or deletions raises the alert, and causes no takeover.

## Test

The scenario `spared-witnesses`.

## Cost

None.
