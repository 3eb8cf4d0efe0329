# A frozen endpoint's late put brought an old manifest back, and no backup was left

## How it showed

An independent tester (a model) found it, harming an S3 store. Three backups exited 0. When the endpoint thawed, the manifest named objects that had been deleted.

## Cause

Every manifest was put under one name.

## Fix

Each has a name of its own, `manifests/NUMBER-RUN/manifest`, and the highest counts. The old backup is deleted only once the new manifest has been read back. A run whose manifest may yet arrive keeps its objects. Going back to an older checkpoint takes a new folder, since a late delete could hit a name that was written again. The one `manifest` of earlier releases is still read, and counts if its superstep is the later. At first it always ranked lowest, and a second tester lost a backup that a release had written after going back.

## What was weighed

A conditional put would keep the one name, but not every S3 server honours it.

## Test

`overwrites::no_put_of_an_earlier_backup_spoils_a_later_one_by_arriving_late`

## Cost

Earlier releases do not find a new backup's manifest. Backing up to S3 and restoring need leave to list the prefix.
