# Five mismatches with S3

A reading of the store's code against S3's documents found five places where they seemed to differ. Each was checked against the source of `object_store` 0.14.3, and on a mock (`tests/storage/s3_protocol.rs` and `s3_faults.rs`). Nothing was run against Amazon's own S3.

| Claim | Did it hold? | Now |
|---|---|---|
| An answer to HEAD has no body, so a missing bucket passes for a missing object | Yes. `contains` said "no" where `get` said "unavailable" | A miss is confirmed by a GET, whose answer has the code. A miss costs two requests |
| Replication keeps an object's time and tag, so a copy has the original's seal | Yes, though it cost only time: with both stores sealed, a tie between them was never broken | The fingerprint includes the bucket's name |
| `object_store` repeats a PUT, and the code assumes that none is repeated | Only half. It does repeat one, but nothing relied on the opposite | The comment was wrong, and is corrected |
| One limit of 5 s covers a run of empty pages | Yes. The library's stream hides pages, and yields only objects | The listing goes page by page, each with its own limit |
| The prefix is escaped | Yes, for `~`, `%`, `#`, `*`, brackets and all that is not ASCII | Keys go where the operator named them, and the escaped place is read too |

## Why repeated writes stay

The first attempt may be carried out after the second has succeeded. But the store's own code already goes to the next endpoint after a silence, and every caller repeats a failed put. So turning the library's retries off would move the repeat, and make each `SlowDown` an error.
What makes it safe is that a key is never given two contents. [Backups' manifests](bugs/thawed-endpoint-ruins-the-backup.md) were the exception, and are numbered for that reason. A late write can still bring back an object that was deleted meanwhile.

## The escaped prefix

| Option | Outcome |
|---|---|
| Choose one place when the store is opened, by which has objects | One object in the other place, such as a backup under the same prefix, would change the choice under a running cluster |
| Move the objects | S3 has no rename, and a store may be large or read-only |
| **Write to the named place, and read, list and delete in both** | Chosen. It keeps no state, and costs nothing for a prefix that needs no escaping |

A policy that allows only the named prefix answers 403 for the escaped one. That counts as empty, or such a bucket could still not be used.

## What is left

A copy in a bucket of the same name on another server, which keeps times and tags, still has the seal. Endpoints cannot be part of the fingerprint, since nodes may reach one store by different ones. A tie with such a copy pauses checkpoints and imports, and loses nothing.
Seals of earlier releases no longer match. Each node makes a new one with the first object that it saves.
